package serve

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// Ports for local clusters lie below the ranges from which systems draw
// the ports of outgoing connections. Otherwise a node that is down for a moment
// could find its port taken by one of its own peers' dials.
// They lie above 10080, which browsers and Node's fetch refuse to call.
const (
	firstLocalPort = 10100
	localPorts     = 6200
)

// reserved holds a UDP socket for each port given out. It tells other processes
// that the TCP port is spoken for while its node is starting or down.
var reserved struct {
	sync.Mutex
	sockets []net.PacketConn
}

// FreeAddress returns a loopback address that nothing listens on, and that no
// other caller on this machine is given while this process lives.
func FreeAddress() (string, error) {
	for range 1000 {
		address := fmt.Sprintf("127.0.0.1:%d", firstLocalPort+rand.IntN(localPorts))
		claim, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			_ = claim.Close()
			continue
		}
		reserved.Lock()
		reserved.sockets = append(reserved.sockets, claim)
		reserved.Unlock()
		return address, listener.Close()
	}
	return "", errors.New("found no free port on 127.0.0.1")
}
