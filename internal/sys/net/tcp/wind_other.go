//go:build !linux

package tcp

import (
	"errors"
	"net"
)

func ignoreCallers(*net.TCPListener) error { return errors.ErrUnsupported }
