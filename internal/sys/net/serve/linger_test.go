package serve_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// kept is an HTTP/1.1 connection that has made a call to a node, whose port has since closed.
type kept struct {
	net.Conn
	answers *bufio.Reader
}

func keptThroughAStop(t *testing.T, linger time.Duration) kept {
	n := start(t, func(s *serve.Server) { s.Drain, s.Linger = patience, linger })
	conn, err := net.Dial("tcp", n.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
	k := kept{conn, bufio.NewReader(conn)}
	last, err := k.call()
	require.NoError(t, err)
	require.False(t, last)
	n.stop()
	require.Eventually(t, func() bool { return n.get(t.Context(), "/healthz", "") == 0 }, patience, poll)
	return k
}

// call reports whether the answer says that it is the connection's last.
func (k kept) call() (last bool, _ error) {
	if _, err := io.WriteString(k, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n"); err != nil {
		return false, err
	}
	response, err := http.ReadResponse(k.answers, nil)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response.Close, err
}

func TestAnOpenConnectionGetsALastAnswerAfterThePortHasClosed(t *testing.T) { // POST-4
	last, err := keptThroughAStop(t, patience).call()
	require.NoError(t, err)
	require.True(t, last)
}

func TestARequestThatCrossesTheCloseOfItsConnectionIsAnswered(t *testing.T) { // POST-4
	const symptom = "the request got no answer"
	knownbug.Expect(t, knownbug.Bug{ID: "PC13", Symptom: symptom}, func(t *testing.T) {
		k := keptThroughAStop(t, poll)
		_, _ = k.answers.Peek(1) // the link holds the request until the node has closed its end
		_, err := k.call()
		require.NoError(t, err, symptom)
	})
}
