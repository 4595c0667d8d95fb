//go:build !linux

package tcp

import (
	"errors"
	"net"
)

func ignoreCallers(*net.TCPListener) error { return errors.ErrUnsupported }

func waiting(*net.TCPListener) int { return 0 }
