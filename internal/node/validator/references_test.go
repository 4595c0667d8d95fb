package validator_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// chunk is one of the operator's, as a sequencer uploads it.
type chunk struct {
	ledger.Label
	data *ledger.Data
}

func (w *world) split(raw []byte) chunk {
	label, d := must(w.state.Decode(raw)).Split()
	return chunk{label, d}
}

func (w *world) upload(c chunk, nodes ...int) {
	w.t.Helper()
	for _, i := range nodes {
		w.eventually("a node takes the chunk", func() bool {
			answer, _ := w.up.Upload(w.t.Context(), i, c.Label, c.data)
			return answer.Code == ledgerclient.Held || answer.Code == ledger.Code(ledger.ErrStale)
		})
	}
}

// awaitChunk returns the block that takes that number, with no more help from the operator.
func (w *world) awaitChunk(number uint64) (block ledgerclient.Block) {
	w.t.Helper()
	w.followUntil("a chunk", func(b ledgerclient.Block, _ *ledger.Effects) bool {
		block = b
		return w.state.Cursor().Number >= number
	})
	return block
}

// serves checks that each of these nodes gives the block, with all its data.
func (w *world) serves(want ledgerclient.Block, nodes ...int) {
	w.t.Helper()
	require.NotEmpty(w.t, want.Data)
	for _, i := range nodes {
		code, body := w.get(i, fmt.Sprint("/v1/blocks/", want.Height))
		require.Equal(w.t, http.StatusOK, code)
		got, err := ledgerclient.ReadBlock(signed.NewValidators(w.Genesis), bytes.NewReader([]byte(body)), int64(len(body)), want.Height)
		require.NoError(w.t, err)
		require.Equal(w.t, want.Txs, got.Txs)
	}
}

// cannotFetch keeps these nodes from their peers' client ports.
func (w *world) cannotFetch(nodes ...int) {
	for _, i := range nodes {
		for j := range w.Nodes[i].Config.Peers {
			w.Nodes[i].Config.Peers[j].API = must(serve.FreeAddress())
		}
	}
}

func (w *world) chunkFiles(i int) []string {
	return must(filepath.Glob(filepath.Join(w.Data(i), "blocks/chunks/0/*")))
}

func TestAChunkThatOneValidatorGotIsPostedAndOutlastsAllButOneDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.StartAll()
	c := chunker{id: w.state.ID()}
	w.upload(w.split(c.next(300_000)), 2)
	block := w.awaitChunk(1)
	require.Less(t, len(block.Record.Body), 2000, "the bytes are not in consensus")
	w.agree(0, 1, 2, 3)
	w.serves(block, 0, 1, 2, 3)

	w.stopAllWithNothingMissingAt(0)
	for _, i := range []int{1, 2, 3} {
		w.Wipe(i)
	}
	w.StartAll()
	w.serves(block, 0, 1, 2, 3)
}

func TestAWithheldChunkHoldsUpNoMoveAndIsDropped(t *testing.T) { // assumption A2
	t.Parallel()
	w := newWorld(t, 4, func(g *genesis.Genesis) { g.BlockMillis = 300 })
	w.cannotFetch(2, 3)
	w.StartAll()
	c := chunker{id: w.state.ID()}
	batch := w.sealBatch(&c)
	w.upload(w.split(c.next(100_000)), 0, 1) // one short of a quorum
	w.land(w.back(0, batch, merkle.Hash{2}))
	w.followUntil("the chunk is dropped", func(b ledgerclient.Block, _ *ledger.Effects) bool {
		require.Empty(t, b.Data)
		return len(w.chunkFiles(0)) == 1 && len(w.chunkFiles(1)) == 1
	})
	for i := range w.Nodes {
		require.NotContains(t, w.Log(i), "refused a proposed block")
	}
}

func TestANodeThatLacksANamedChunkVotesForTheBlockAndShowsItOnlyWithTheBytes(t *testing.T) { // assumption A2
	t.Parallel()
	w := newWorld(t, 4)
	w.cannotFetch(3)
	voted := make(chan int64, 1<<16)
	w.Nodes[3].Hooks.Signed = func(height int64, _ int32, _ int) { voted <- height }
	var holdBack atomic.Bool
	for _, n := range w.Nodes[:3] {
		n.Hooks.Censor = func(tx *ledger.Tx) bool { return tx.Body.Kind() == ledger.KindChunk && holdBack.Load() }
	}
	holdBack.Store(true)
	w.StartAll()
	c := w.split((&chunker{id: w.state.ID()}).next(100_000))
	w.upload(c, 0, 1, 2)
	w.advance(3) // in which the receipts go round
	w.Stop(2)
	holdBack.Store(false)

	block := w.awaitChunk(1) // which needs the vote of node 3
	w.eventually("node 3 says what it waits for", func() bool { return strings.Contains(w.Log(3), "names chunks that are not here") })
	require.Equal(t, block.Height-1, w.status(3).Height)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := w.Client(3).Block(ctx, block.Height)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	for range len(voted) {
		require.LessOrEqual(t, <-voted, int64(block.Height))
	}

	w.Restart(3) // it decides the block again from its log, and must take the bytes meanwhile
	w.upload(c, 3)
	w.agree(0, 1, 3)
	w.serves(block, 3)
}

func TestRivalChunksEndInOneOrder(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.StartAll()
	for range 5 {
		cursor := w.state.Cursor()
		a, b := chunker{w.state.ID(), cursor.Number, cursor.Hash}, chunker{w.state.ID(), cursor.Number, cursor.Hash}
		rivals := []chunk{w.split(a.next(1000)), w.split(b.next(2000))}
		for i := range w.Nodes {
			_, _ = w.up.Upload(t.Context(), i, rivals[i%2].Label, rivals[i%2].data) // refused once the other is taken
		}
		w.awaitChunk(cursor.Number + 1)
	}
	w.agree(0, 1, 2, 3)
	for i := range w.Nodes {
		w.eventually("the losers are gone", func() bool { return len(w.chunkFiles(i)) == 5 })
	}
}

func TestFalseReceiptsGetNothingNamedAndStopNothing(t *testing.T) {
	t.Parallel()
	for name, tamper := range map[string]func(*data.Note){
		"a false signature": func(n *data.Note) { n.Receipt.Signature[3]++ },
		"false totals":      func(n *data.Note) { n.Label.Work++ },
		"another's name":    func(n *data.Note) { n.Receipt.Validator = 3 },
		"a later height":    func(n *data.Note) { n.Receipt.Height += 5 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			w.cannotFetch(3)
			w.Nodes[0].Hooks = validator.Hooks{Tamper: tamper, Censor: func(*ledger.Tx) bool { return true }}
			w.StartAll()
			c := w.split((&chunker{id: w.state.ID()}).next(1000))
			w.upload(c, 0, 1, 2)
			w.advance(6)
			require.Zero(t, w.state.Cursor().Number)
			w.upload(c, 3)
			w.awaitChunk(1)
			require.NotContains(t, w.Log(1)+w.Log(2)+w.Log(3), "refused a proposed block")
		})
	}
}

func TestAChunkOutlastsARestartOfAllBetweenReceiptAndBlock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	for _, n := range w.Nodes {
		n.Hooks.Censor = func(*ledger.Tx) bool { return true }
	}
	w.StartAll()
	w.upload(w.split((&chunker{id: w.state.ID()}).next(100_000)), 0, 1, 2)
	w.StopAll()
	for _, n := range w.Nodes {
		n.Hooks.Censor = nil
	}
	w.StartAll()
	block := w.awaitChunk(1)
	w.agree(0, 1, 2, 3)
	w.serves(block, 0, 1, 2, 3)
}

func TestPruningTakesChunksWithTheirBlocksAndNoOthers(t *testing.T) {
	t.Parallel()
	const keep = 25
	w := newWorld(t, 1, shortWindow, func(g *genesis.Genesis) { g.BlockMillis = 20 })
	w.Nodes[0].Config.KeepBlocks = keep
	w.StartAll()
	c := chunker{id: w.state.ID()}
	var blocks []ledgerclient.Block
	for batch := range uint64(3) {
		w.upload(w.split(c.next(1000)), 0)
		blocks = append(blocks, w.awaitChunk(batch+1))
		w.followUntil("a batch", func(ledgerclient.Block, *ledger.Effects) bool { return w.state.Sealed() > batch })
		if batch < 2 { // the last stays undecided
			w.land(w.back(0, batch+1, merkle.Hash{2}))
			w.followUntil("a final root", func(ledgerclient.Block, *ledger.Effects) bool { return w.state.Final().Batch > batch })
			w.advance(keep)
		}
	}
	w.eventually("the first chunk is gone", func() bool { return len(w.chunkFiles(0)) == 2 })
	w.Restart(0)
	w.agree(0)
	w.serves(blocks[1], 0)
	w.serves(blocks[2], 0)
	_, err := w.up.Block(t.Context(), blocks[0].Height)
	require.ErrorIs(t, err, ledgerclient.ErrPruned)
}

func TestADamagedChunkIsNeverServed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, func(g *genesis.Genesis) { g.BlockMillis = 10 })
	w.StartAll()
	w.upload(w.split((&chunker{id: w.state.ID()}).next(1000)), 0)
	block := w.awaitChunk(1)
	w.advance(130) // past a checkpoint
	restore := w.copyDisk(0)
	for _, spoil := range []func(string){flipByte, func(path string) { check(os.Remove(path)) }} {
		w.StartAll()
		spoil(w.chunkFiles(0)[0])
		_, body := w.get(0, fmt.Sprint("/v1/blocks/", block.Height))
		require.Less(t, len(body), len(block.Encode()))
		wantError(t, w.AwaitExit(0), "chunks/0/1-", "damaged")
		restore()
	}
}

func TestBadUploadsAreNamedAndKeepNothingOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.StartAll()
	c := w.split((&chunker{id: w.state.ID()}).next(20_000))
	frames := slices.Concat(c.data.Pieces()...)
	post := func(path string, body ...[]byte) string {
		response, err := httpClient.Post(serve.URL(w.Addresses[0])+path, "", bytes.NewReader(slices.Concat(body...)))
		require.NoError(t, err)
		defer response.Body.Close()
		return fmt.Sprint(response.StatusCode, " ", string(must(io.ReadAll(response.Body))))
	}
	lighter, huge, forged := c.Label, c.Label, c.Label
	lighter.Signatures--
	huge.Bytes = 1 << 30
	forged.Signature[0]++
	changed := slices.Clone(frames)
	changed[100]++
	for want, got := range map[string]string{
		`"too_large"`:             post("/v1/offers", huge.Append(nil)),
		`"not_operator"`:          post("/v1/chunks", c.Sign(rich, w.state.ID()).Append(nil), frames),
		`"bad_signature"`:         post("/v1/chunks", forged.Append(nil), frames),
		"passes the limit":        post("/v1/chunks", lighter.Append(nil), frames),
		"is said to have hash":    post("/v1/chunks", c.Append(nil), changed),
		"400 send a chunk's":      post("/v1/chunks", c.Append(nil), frames[1:]),
		"400 an offer is up to":   post("/v1/offers", c.Append(nil)[1:]),
		"128 labels of 196 bytes": post("/v1/offers", bytes.Repeat(c.Append(nil), ledgerclient.MaxOffered+1)),
	} {
		require.Contains(t, got, want)
	}
	for path, want := range map[string]int{"1/" + c.Hash.String(): http.StatusNotFound, "1/zz": http.StatusBadRequest, "x/y": http.StatusBadRequest} {
		code, _ := w.get(0, "/v1/chunks/"+path)
		require.Equal(t, want, code, path)
	}
	require.Empty(t, w.chunkFiles(0))
	require.Contains(t, post("/v1/chunks", c.Append(nil), frames), ledgerclient.Held)
	w.awaitChunk(1)
}

func TestAReaderDownloadsOnlyWhatItLacksAndTakesNoOtherBytes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.StartAll()
	c := chunker{id: w.state.ID()}
	held, lacked := w.split(c.next(400_000)), w.split(c.next(600))
	w.upload(lacked, 0)
	w.upload(held, 0)
	block := w.awaitChunk(2)

	const served = "quayside_ledger_served_bytes_total"
	up := w.Client()
	up.Reuse(func(of ledger.Summary) *ledger.Data {
		return map[ledger.Summary]*ledger.Data{held.Summary: held.data}[of]
	})
	before := w.metric(0, served)
	again := must(up.Block(t.Context(), block.Height))
	require.Less(t, w.metric(0, served)-before, 100_000.0)
	encoded := block.Encode()
	require.Equal(t, encoded, again.Encode())

	read := func(served []byte) error {
		_, err := ledgerclient.ReadBlock(signed.NewValidators(w.Genesis), bytes.NewReader(served), int64(len(served)), block.Height)
		return err
	}
	require.NoError(t, read(encoded))
	require.ErrorContains(t, read(signed.EncodeRecord(block.Record.Commit, block.Record.Parts())), "without the chunks")
	for i := len(encoded) - lacked.Bytes - 50; i < len(encoded); i++ {
		encoded[i]++
		require.Error(t, read(encoded), "byte %d", i)
		encoded[i]--
		require.Error(t, read(encoded[:i]))
	}
}

func TestANodeThatTakesItsTimeOverEachChunkHoldsUpABlockOnlyOnce(t *testing.T) { // assumption A2
	t.Parallel()
	const count = 200
	g := validatortest.Genesis(validatortest.Keys(4))
	g.BlockMillis = 600_000 // so that no other node is asked
	var asked atomic.Int32
	all := make(chan struct{})
	slow := &http.Server{Protocols: new(http.Protocols), ReadHeaderTimeout: time.Minute}
	slow.Protocols.SetUnencryptedHTTP2(true)
	slow.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) == count {
			close(all)
		}
		select {
		case <-all:
			w.Header().Set("Content-Length", "0")
		case <-r.Context().Done():
		}
	})
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = slow.Serve(listener) }() // until it is closed
	defer slow.Close()
	up := must(ledgerclient.New(g, []string{listener.Addr().String()}))
	defer up.Close()

	store := must(data.Open(data.NewFiles(t.TempDir()), must(ledger.New(g)), validatortest.Keys(1)[0], slog.New(slog.DiscardHandler)))
	var labels []ledger.Label
	for number := range uint64(count) {
		labels = append(labels, (&ledger.Chunk{Number: number + 1}).Data().Sign(operator, g.ID()))
	}
	ctx, cancel := context.WithTimeout(t.Context(), validatortest.Patience)
	defer cancel()
	require.NoError(t, store.Secure(ctx, labels, up.Chunk), "the node answers once it has been asked for all")
}
