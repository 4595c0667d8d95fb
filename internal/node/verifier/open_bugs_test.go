package verifier

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestUnderALongWindowALendersFalseStateIsRefused(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "ER251", Symptom: "it took a false balance"}, func(t *testing.T) {
		w := newWeek(t, shortDay)
		honest := w.challenger("honest").start()
		w.runTo(1)
		w.stateAfter(honest, 0)
		var recent []byte
		for stream := must(honest.DownloadSnapshot(t.Context(), &api.DownloadSnapshotRequest{Recent: true})); stream.Receive(); {
			recent = append(recent, stream.Msg().Data...)
		}
		lender := w.serveSnapshot(forge(t, w.g, recent, enrich))
		_, err := follow.OwnVerifiers(w.g, w.up, []string{lender})[0].Snapshot(t.Context(), 0)
		require.Error(t, err, "it took a false balance")
	})
}

func TestPruningDoesNotBeginWhileAVerifierHasNoRoomForItsHistory(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "ER203", Symptom: "the blocks that it lacks are gone", Race: true}, func(t *testing.T) {
		w := newWorld(t, setup{genesis: quick})
		source, p := w.challenger().start(), w.watcher()
		source.settle(w.trade(1))
		w.startWithNoRoom(p, source.config.Listen)
		p.start().until("it has given up its oldest history", func(s *status) bool { return strings.Contains(s.HistoryNote, "there is no room") })
		source.settle(w.trade(1))
		w.pruneBehind(source.config.Listen, p.config.Listen)
		w.passCheckpoints()
		require.False(t, w.up.Pruning(t.Context(), 1).ByAny, "the blocks that it lacks are gone")
	})
}

func TestAStoppingVerifierAnswersARequestThatCrossesItsClose(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "PC13", Symptom: "the request got no answer"}, func(t *testing.T) {
		p := newWorld(t, setup{genesis: quick}).watcher().start()
		conn := must(net.Dial("tcp", p.config.Listen))
		defer conn.Close()
		answers := bufio.NewReader(conn)
		call := func() error {
			_, _ = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
			response, err := http.ReadResponse(answers, nil)
			if err != nil {
				return err
			}
			return response.Body.Close()
		}
		require.NoError(t, call())
		p.stop()
		_, _ = answers.Peek(1) // the link holds the next request until the node is done with the connection
		require.NoError(t, call(), "the request got no answer")
	})
}

func TestEveryOpeningAccountHasAStatementBeforeAGap(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "VE61", Symptom: "it refused blocks that it has"}, func(t *testing.T) {
		w := newWorld(t, setup{genesis: shortWindow})
		whole, p := w.challenger().start(), w.watcher()
		small, kept := w.unarchived(p)
		small.Leave(replica.ReserveBytes / 2)
		p.untilItRecordsNoMore()
		p.reach(whole.settle(w.trade(1)))
		middle := must(whole.GetTransaction(t.Context(), byNumber(kept.Transactions/2))).Transaction
		early := must(whole.ListBlocks(t.Context(), &api.ListBlocksRequest{From: middle.Height, Limit: 1})).Blocks[0].TimeMs
		for account := range uint64(200) {
			_, err := p.GetStatement(t.Context(), &api.GetStatementRequest{Account: account, ToTimeMs: early})
			require.NoError(t, err, "it refused blocks that it has")
		}
	})
}
