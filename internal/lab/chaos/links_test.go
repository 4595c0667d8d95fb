package chaos

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestACutHoldsOneWayAndLosesNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	l := newLinks(t.Context())
	defer l.close()
	a, err := net.Dial("tcp", l.via("a", "b", listener.Addr().String()))
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	b, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	hears := func(conn net.Conn, wait time.Duration) bool {
		_ = conn.SetReadDeadline(time.Now().Add(wait))
		_, err := io.ReadFull(conn, make([]byte, 1))
		return err == nil
	}

	heal := l.impose(harm{cut: true}, func(from, _ string) bool { return from == "a" })
	_, _ = a.Write([]byte{1})
	_, _ = b.Write([]byte{2})
	if !hears(a, time.Minute) || hears(b, 100*time.Millisecond) {
		t.Fatal("while a is mute, it must hear b and b must not hear it")
	}
	if heal(); !hears(b, time.Minute) {
		t.Error("the held byte did not arrive after the cut healed")
	}
}
