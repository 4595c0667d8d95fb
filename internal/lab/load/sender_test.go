package load

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

func TestASenderCanLeaveANodeThatReadsNothing(t *testing.T) {
	thaw, sending := make(chan struct{}), make(chan struct{})
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", r.Header.Get("Content-Type"))
		_ = http.NewResponseController(w).Flush()
		_, _ = io.CopyN(io.Discard, r.Body, 1<<10)
		close(sending)
		<-thaw
	}))
	node.Config.Protocols = new(http.Protocols)
	node.Config.Protocols.SetUnencryptedHTTP2(true)
	node.Config.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 16}
	node.Start()
	defer node.Close()
	defer close(thaw)

	s := &sender{run: &run{takers: []string{node.URL}}, http: call.NewClient()}
	s.turnTo(0)
	requests, _, hangUp := s.connect(t.Context())
	for range 3 {
		requests <- &api.SubmitRequest{Transactions: [][]byte{make([]byte, maxBatchBytes)}}
	}
	<-sending // the first, which is larger than the stream's window
	left := make(chan struct{})
	go func() {
		hangUp()
		close(left)
	}()
	select {
	case <-left:
	case <-time.After(answerTimeout):
		t.Error("the sender still waits for the node")
	}
}

func TestASenderTriesASequencerOnlyWhenEveryGatewayHasFailed(t *testing.T) {
	s := &sender{run: &run{Sequencers: make([]string, 3), Gateways: make([]string, 2)}, turn: 1, order: gatewayOrder(2, 1)}
	for _, want := range []int{4, 3, 1, 4, 3, 2, 4, 3, 0} {
		if got := s.nextNode(); got != want {
			t.Errorf("after %d failures it went to node %d, want %d", s.failed, got, want)
		}
		s.turn, s.failed = s.turn+1, s.failed+1
	}
}

func TestTheSendersOfAFailedGatewaySpreadOverTheRest(t *testing.T) {
	const gateways, senders = 4, 120
	var went [gateways]int
	for turn := 0; turn < gateways*senders; turn += gateways {
		order := gatewayOrder(gateways, turn)
		if order[0] != 0 {
			t.Fatalf("the sender with turn %d begins at gateway %d", turn, order[0])
		}
		went[order[1]]++
	}
	if slices.Min(went[1:]) < senders/4 {
		t.Errorf("the %d senders of gateway 0 went to %v", senders, went)
	}
}
