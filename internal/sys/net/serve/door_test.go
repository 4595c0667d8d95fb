package serve

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// caller is the address 10.0.0.host, and when it called.
type caller struct {
	net.Addr
	host byte
	came time.Time
}

type callerConn struct {
	net.Conn
	caller caller
}

func (c callerConn) RemoteAddr() net.Addr { return c.caller }

func openDoor(t *testing.T) (d *door, call func(host byte), next func() caller) {
	room, err := New([20]byte{}, func() error { return nil }).newBudget(Config{})
	require.NoError(t, err)
	port := make(pipes)
	d = newDoor(room.Listener(port), 1)
	t.Cleanup(func() { _ = d.Close() })
	call = func(host byte) {
		_, far := net.Pipe()
		port <- callerConn{far, caller{&net.TCPAddr{IP: net.IPv4(10, 0, 0, host)}, host, time.Now()}}
		synctest.Wait()
	}
	return d, call, func() caller {
		conn, err := d.Accept()
		require.NoError(t, err)
		d.update(func() { d.inside-- })
		return conn.RemoteAddr().(caller)
	}
}

func TestOneAddressesCrowdHoldsUpNobodyElseAtTheDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, call, next := openDoor(t)
		for range 500 {
			call(1)
		}
		call(2)
		ahead := 0
		for next().host != 2 {
			ahead++
			call(1)
		}
		require.LessOrEqual(t, ahead, 2*fewPlaces+1)
	})
}

func TestAFullDoorMostlyLetsInThoseWithTimeLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, call, next := openDoor(t)
		const calls, callsPerTurn = 3000, 10
		prompt := 0
		for i := range calls {
			time.Sleep(time.Millisecond)
			if call(byte(i)); i%callsPerTurn == 0 && time.Since(next().came) < handshakeWait/2 {
				prompt++
			}
		}
		require.Greater(t, prompt, calls/callsPerTurn*2/3)
		require.LessOrEqual(t, d.waiting(), int(handshakeWait/time.Millisecond)+1)
	})
}
