package feedrelay

import (
	"fmt"
	"net"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
)

// socketed returns a reader on a real socket with small buffers, and the far end.
func socketed(t *testing.T, n *node) (*reader, *visitor) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	near, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, far.(*net.TCPConn).SetReadBuffer(socketBytes))
	r, v := joined(t, n, near, far)
	r.socket.Conn = diverted{near, r.adopt(near).Write}
	return r, v
}

type diverted struct {
	net.Conn
	write func([]byte) (int, error)
}

func (d diverted) Write(p []byte) (int, error) { return d.write(p) }

// overflowing is more than both ends of a socket hold.
var overflowing = make([]byte, 16*socketBytes)

func (v *visitor) expectText(want []byte) {
	v.t.Helper()
	_, got, err := v.ReadMessage()
	require.NoError(v.t, err)
	require.Equal(v.t, want, got)
}

func TestAFullSocketHoldsUpNoOtherReaderAndLosesNothing(t *testing.T) {
	t.Parallel()
	for cause, fill := range map[string]func(*reader){
		"its messages": func(r *reader) {
			taken := r.drained.Next()
			r.send(overflowing)
			<-taken
		},
		"the library's writes": func(r *reader) {
			go func() { _ = r.ws.WriteMessage(websocket.TextMessage, overflowing) }() // the far end checks it
			require.Eventually(t, func() bool {
				r.mu.Lock()
				defer r.mu.Unlock()
				return !r.flowing
			}, patience, patience/10_000)
		},
	} {
		n := withOneWriter()
		slow, slowEnd := socketed(t, n)
		other, otherEnd := socketed(t, n)
		fill(slow)
		for i := range 3 {
			slow.send(fmt.Append(nil, cause, i))
			other.send(fmt.Append(nil, cause, i))
			otherEnd.expectText(fmt.Append(nil, cause, i))
		}
		slowEnd.expectText(overflowing)
		for i := range 3 {
			slowEnd.expectText(fmt.Append(nil, cause, i))
		}
	}
}

func TestAnInstantBookWaitsForOneWriteOfACrowd(t *testing.T) {
	t.Parallel()
	w, crowd, maker := new(writers), []*reader{{}, {}, {}}, new(reader)
	w.wake(ordinary, crowd...)
	w.wake(ordinary, crowd...)
	w.wake(express, maker)
	var order []*reader
	for r, _ := w.next(); r != nil; r, _ = w.next() {
		order = append(order, r)
	}
	require.Len(t, order, 1+len(crowd))
	require.True(t, order[0] == maker || order[1] == maker)
}

func TestEachCohortIsSentEveryChangeOfAPacedBook(t *testing.T) {
	t.Parallel()
	const name = "provisional/book/1/10/100ms"
	about, s := `{"channel": "`+name+`", "provisional": true, `, newSource(t)
	r := s.startRelay(t, 0)
	subscribe := func() *visitor {
		v := r.visit(`{"subscribe": ["` + name + `"]}`)
		v.expect(about+`"type": "snapshot", "sequence": 1, "reason": "subscribed"}`, about+`"type": "subscribed"}`)
		return v
	}
	first := subscribe()
	for range cohortRun {
		require.NoError(t, r.visit().Close())
	}
	second := subscribe()
	for i := range uint64(3) {
		s.match(ask(1+i, 20, 5+i))
		for _, v := range []*visitor{first, second} {
			v.expect(about + fmt.Sprintf(`"type": "update", "sequence": %d, "ticket": %d, "asks": [{"price": 20, "lots": %d}]}`, 2+i, 1+i, 5+i))
		}
	}
	second.ask(`{"unsubscribe": ["` + name + `"], "subscribe": ["` + name + `"]}`)
	require.Equal(t, []string{"unsubscribed", "snapshot"}, []string{second.next().Type, second.next().Type})
}
