package validator_test

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

func TestAPaymentIsPostedAndRead(t *testing.T) {
	w := newWorld(t, 4)
	w.StartAll()
	ctx, payee := t.Context(), genesis.Address(keyfile.Public(validatortest.Key("payee")))
	c := chunker{id: w.state.ID()}
	w.land(w.sign(rich, &ledger.Send{To: payee, Amount: 75}), c.next(1000))
	w.advance(3)
	w.agree(0, 1, 2, 3)

	if account := must(w.up.Account(ctx, payee)); !slices.Equal(account.Balances, []uint64{75}) {
		t.Errorf("the payee has %v, want 75", account.Balances)
	}
	if account := must(w.up.Account(ctx, keyfile.Public(rich))); account.NextSequence != 1 {
		t.Errorf("the payer's next sequence is %d, want 1", account.NextSequence)
	}
	if cursors := must(w.up.Cursors(ctx)); cursors.NextChunk != 2 || merkle.Hash(cursors.LastChunkHash) != c.prev {
		t.Errorf("cursors = %v, want chunk 2 after %s", cursors, c.prev)
	}
	if root := must(w.up.FinalRoot(ctx)); root.Root != w.Genesis.Opening.Root || root.Height == 0 {
		t.Errorf("the final root is %+v, want the opening root", root)
	}
	if got := must(w.up.Opening(ctx)); !bytes.Equal(got, validatortest.Opening) {
		t.Errorf("the opening file is %q", got)
	}
	if got := must(ledgerclient.FetchGenesis(ctx, w.Addresses[1])); got.ID() != w.state.ID() {
		t.Error("the genesis that is served is another chain's")
	}
	if code, body := w.get(0, "/quayside.v1.LedgerService/GetCursors?encoding=json&message={}"); code != http.StatusOK || !strings.Contains(body, `"nextChunk":"2"`) {
		t.Errorf("a plain GET gave %d %s", code, body)
	}
	want := 1000 - ledger.ChunkOverhead + len(ledger.Label{}.Reference(make([]ledger.Receipt, 3)))
	if got := w.metric(2, dataMetric); got != float64(want) {
		t.Errorf("the metric counts %v bytes of data, want %d", got, want)
	}
}

func TestBadRequestsAreNamed(t *testing.T) {
	w := newWorld(t, 1)
	w.StartAll()
	ctx := t.Context()
	send := &ledger.Send{To: keyfile.Public(operator), Amount: 1}
	results := w.up.SubmitEach(ctx,
		nil, []byte("junk"), make([]byte, w.Genesis.Limits.TxBytes+1),
		ledger.Sign(rich, frame.ChainID{9}, send), // fault E3
		w.sign(rich, &ledger.Chunk{Number: 1}),
		w.sign(operator, send), w.sign(rich, send))
	for i, want := range []string{"malformed", "malformed", "too_large", "bad_signature", "not_operator", "insufficient_funds"} {
		if refusal, ok := errors.AsType[*ledgerclient.RefusedError](results[i]); !ok || refusal.Code != want || refusal.Index != i {
			t.Errorf("transaction %d: got %v, want %s", i, results[i], want)
		}
	}
	if err := results[6]; err != nil {
		t.Errorf("the good transaction among them: %v", err)
	}

	for want, txs := range map[connect.Code][][]byte{
		connect.CodeInvalidArgument:   make([][]byte, 1025),
		connect.CodeResourceExhausted: {make([]byte, 8<<20)},
	} {
		if _, err := w.api(0).Submit(ctx, &api.LedgerSubmitRequest{Transactions: txs}); connect.CodeOf(err) != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	_, err := w.api(0).GetAccount(ctx, &api.LedgerGetAccountRequest{Address: []byte{1}})
	wantError(t, err, "32 bytes")
	for path, want := range map[string]int{
		"/v1/blocks/0": http.StatusBadRequest, "/v1/blocks/x": http.StatusBadRequest, "/v1/blocks/99999999999999999999": http.StatusBadRequest,
		"/status": http.StatusNotFound, "/dial_peers": http.StatusNotFound, "/debug/pprof/": http.StatusNotFound,
	} {
		if got, _ := w.get(0, path); got != want {
			t.Errorf("GET %s = %d, want %d", path, got, want)
		}
	}
}

// sealBatch posts a chunk, and waits for its batch.
func (w *world) sealBatch(c *chunker) uint64 {
	w.t.Helper()
	want := w.state.Sealed() + 1
	w.land(c.next(1000))
	w.followUntil("a batch", func(ledgerclient.Block, *ledger.Effects) bool { return w.state.Sealed() == want })
	return want
}

// until returns a last block for a backing, which no test reaches.
func (w *world) until() uint64 { return w.state.Height() + 10_000 }

func (w *world) back(tag uint32, batch uint64, root merkle.Hash) []byte {
	entry := game.Entry{Batch: batch, Parent: w.state.Final().Root, Root: root}
	return w.sign(rich, &ledger.Play{Tx: &game.Back{Tag: tag, Amount: w.Genesis.Game.MinBond, Entries: []game.Entry{entry}, Until: w.until()}})
}

func TestAReaderThatLosesItsNodeMissesNoRoot(t *testing.T) { // fault C5
	w := newWorld(t, 4)
	w.StartAll()
	batch := w.sealBatch(&chunker{id: w.state.ID()})
	var backings [][]byte
	for tag := range uint32(200) {
		backings = append(backings, w.back(tag, batch, merkle.Hash{2, byte(tag)}))
	}
	check(w.up.Submit(t.Context(), backings...))
	roots, down := map[merkle.Hash]bool{}, 0
	w.followUntil("200 roots", func(_ ledgerclient.Block, e *ledger.Effects) bool {
		for _, event := range e.Game {
			if backed, ok := event.(game.Backed); ok {
				roots[backed.Root] = true
			}
		}
		if len(e.Game) > 0 && down < len(w.Nodes) {
			for ; down < len(w.Nodes); down++ { // whichever node it was reading from
				w.Restart(down)
			}
		}
		_ = w.up.Submit(t.Context(), backings...) // those that have landed are refused
		return len(roots) == len(backings)
	})
}

func TestACensorDelaysAMoveByOnlyItsOwnBlocks(t *testing.T) {
	w := newWorld(t, 4)
	for _, n := range w.Nodes[:3] {
		n.Hooks.Censor = func(tx *ledger.Tx) bool { return tx.Body.Kind() == ledger.KindPlay }
	}
	w.StartAll()
	batch := w.sealBatch(&chunker{id: w.state.ID()})
	for tag := range uint32(3) {
		w.land(w.back(tag, batch, merkle.Hash{2}))
		block := must(w.up.Block(t.Context(), w.state.Height())).Record.Block
		if fair := cometKey(validatortest.Keys(4)[3]).PubKey().Address(); !bytes.Equal(block.ProposerAddress, fair) {
			t.Errorf("the backing is in a block of %s, not of the one fair validator", block.ProposerAddress)
		}
	}
}

func TestSevenValidatorsCarryLargeBlocks(t *testing.T) { // fault C2; BenchmarkLedger times it
	w := newWorld(t, 7, func(g *genesis.Genesis) { g.BlockMillis = 1000 })
	nodes := w.spawnAll() // in one process, the race detector would need tens of seconds for each such block
	finish := w.post(9, 500_000)
	w.advance(6)
	if chunks := finish(); chunks < 27 {
		t.Errorf("only %d chunks were posted", chunks)
	}
	w.agree(0, 6)
	for i, p := range nodes {
		if !p.stop() {
			t.Errorf("node %d did not run to the end and stop cleanly", i)
		}
		if _, report, found := strings.Cut(w.Log(i), "WARNING: DATA RACE"); found {
			t.Errorf("node %d had a data race:%s", i, report)
		}
	}
}
