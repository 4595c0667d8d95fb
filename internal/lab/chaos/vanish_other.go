//go:build !linux

package chaos

import (
	"errors"
	"net"
)

func ignorePackets(net.Conn) error { return errors.New("the vanish fault needs Linux") }
