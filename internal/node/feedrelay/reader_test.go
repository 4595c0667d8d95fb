package feedrelay

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/net/budget"
)

type hijackable struct {
	http.ResponseWriter
	conn net.Conn
}

func (h hijackable) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return h.conn, bufio.NewReadWriter(bufio.NewReader(h.conn), bufio.NewWriter(h.conn)), nil
}

func withOneWriter() *node {
	n := &node{writers: writers{most: 1}}
	n.metrics = n.newMetrics(prometheus.NewRegistry())
	return n
}

// piped returns both ends of a connection that buffers nothing.
func piped(t *testing.T, client string) (*reader, *visitor) {
	t.Helper()
	near, far := net.Pipe()
	r, v := joined(t, withOneWriter(), near, far)
	r.client = client
	return r, v
}

func joined(t *testing.T, n *node, near, far net.Conn) (*reader, *visitor) {
	t.Helper()
	t.Cleanup(func() { near.Close(); far.Close() })
	upgraded := make(chan *reader)
	go func() {
		request, _ := http.ReadRequest(bufio.NewReader(near))
		r, _ := n.upgrade(hijackable{httptest.NewRecorder(), near}, request)
		upgraded <- r
	}()
	dialer := websocket.Dialer{NetDialContext: func(context.Context, string, string) (net.Conn, error) { return far, nil }}
	ws, response, err := dialer.Dial("ws://relay"+Path, nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.NoError(t, ws.SetReadDeadline(time.Now().Add(patience)))
	return <-upgraded, &visitor{t, ws}
}

func TestASlowReaderGetsAPrefixOfItsMessagesAndThenTheCause(t *testing.T) {
	t.Parallel()
	for cause, overwhelm := range map[string]func(*reader){
		"waited 10s": func(r *reader) { r.add(nil, time.Now().Add(budget.ReaderPatience+time.Second)) },
		fmt.Sprint(maxQueued, " messages"): func(r *reader) {
			for range maxQueued {
				r.add(nil, time.Time{})
			}
		},
	} {
		r, v := piped(t, "")
		taken := r.drained.Next()
		r.send([]byte(`{"type": "update", "height": 1}`))
		<-taken
		r.send([]byte(`{"type": "update", "height": 2}`))
		require.NoError(t, r.life.Err())
		overwhelm(r)
		r.send([]byte(`{"type": "update", "height": 3}`))
		v.expect(`{"type": "update", "height": 1}`)
		require.Contains(t, v.next().Reason, cause)
	}
}

func TestOneAddressCannotKeepOthersOutOfAFullRelay(t *testing.T) {
	t.Parallel()
	const limit = 20
	all := readers{ofClient: map[string]int{}}
	enter := func(client string) *refused {
		r, _ := piped(t, client)
		return all.enter(r, limit)
	}
	for range limit {
		require.Nil(t, enter("greedy"))
	}
	require.Equal(t, full, enter("greedy").code)
	for enter("other") == nil {
		require.Equal(t, limit, all.count())
	}
	require.GreaterOrEqual(t, all.ofClient["other"], 3)
	require.GreaterOrEqual(t, all.ofClient["greedy"], limit/2)
}

func TestABookThatHasJustArrivedIsNotCalledStalled(t *testing.T) {
	t.Parallel()
	r, v := piped(t, "")
	p, first := &withOneWriter().newHub().provisional, ask(7, 20, 5)
	first.StartOver = true
	require.NoError(t, p.take(first, true))
	p.subscribe(r, channel{kind: book, pace: instant, depth: 10, number: 1}, "provisional/book/1/10/instant")
	require.Equal(t, "snapshot", v.next().Type)
}
