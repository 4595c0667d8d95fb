package verifier

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// requireSame checks that p, once it has reached a position, answers as the reference does.
func requireSame(t *testing.T, reference, p *peer, at *api.Position) {
	t.Helper()
	reference.reach(at)
	from := p.until("it is there", func(s *status) bool { return s.NotReady == "" && s.HistoryTo.GetHeight() >= at.Height }).HistoryFrom
	var answers [2][]proto.Message
	batches := batchesAtOneHeight(t, reference, p, &api.ListBatchesRequest{Limit: 1})
	for i, p := range []*peer{reference, p} {
		for account := range uint64(20) {
			statement := must(p.GetStatement(t.Context(), &api.GetStatementRequest{Account: account, From: &from.Transactions, Limit: 50_000}))
			statement.Position, statement.Freshness = nil, nil
			answers[i] = append(answers[i], statement)
		}
		answers[i] = append(answers[i], batches[i][0])
	}
	if !equal(answers[0], answers[1]) {
		t.Errorf("the reference answers %v\nand the other %v", answers[0], answers[1])
	}
}

// A restored ledger makes no block until it sees a challenger.
func TestARestartedChallengerSaysThatItIsOneBeforeAnyBlockComes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	p := w.challenger().start()
	w.stopAfterSealing(p, 1)
	w.ledger.Stop(0)
	s := p.launch().until("it has loaded its state", func(s *status) bool { return s.Position != nil })
	require.NotEmpty(t, s.GetChallenger().GetAddress())
	require.True(t, s.Challenger.CanStake || s.Challenger.Staked > 0)
}

// Fault R1: the node dies between each two of its writes.
func TestCrashAtEachStageLosesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	reference, p := w.challenger().start(), w.watcher()
	crash := errors.New("crash")
	for _, stage := range []string{"follow", "replay", "record", "save", "checkpoint written", "engine saved"} {
		p.adjust = func(n *node) {
			n.Hold = func(at string, _ uint64) {
				if at == stage && n.Head.Get().Truth.Last() > n.Engine.Resumed().Batch {
					n.Stop(crash)
					runtime.Goexit()
				}
			}
		}
		p.launch()
		w.until("it crashes at "+stage, func() bool { w.trade(1); return len(p.exited) > 0 })
		if err := p.exit(); !errors.Is(err, crash) {
			t.Fatalf("at %s: %v", stage, err)
		}
	}
	p.adjust = nil
	end := reference.settle(w.trade(1))
	requireSame(t, reference, p.start(), end)
	if from := p.status().HistoryFrom; from.Height != 0 {
		t.Errorf("history starts at %v", from)
	}
}

func TestOldDiskCatchesUpBeforeItAnswers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	p, old := w.challenger().start(), t.TempDir()
	data := filepath.Join(p.home, "data")
	p.reach(w.trade(6))
	p.stop()
	check(t, os.CopyFS(old, os.DirFS(data)))
	answered := p.start().reach(w.trade(6))
	p.stop()
	check(t, errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(old))))

	replay := p.gateAt("replay")
	replay.shut(t)
	p.launch().until("it is catching up", func(s *status) bool { return strings.Contains(s.NotReady, "catching up") })
	requireCode(t, "unavailable", second(p.GetAccount(t.Context(), &api.GetAccountRequest{})))
	replay.open()
	p.reach(answered)
}

func TestQuietChainRestartsFromARecentBlock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: func(g *genesis.Genesis) { shortWindow(g); g.BlockMillis = 20 }})
	p := w.challenger()
	var saves atomic.Int32
	p.adjust = func(n *node) {
		n.Hold = func(stage string, batch uint64) {
			if stage == "save" && batch == 1 {
				saves.Add(1)
			}
		}
	}
	p.start()
	at := w.trade(1)
	// Checkpoints are saved in turn, so once the second renewal begins, the first is on disk.
	w.until("the checkpoint has been renewed", func() bool { return saves.Load() >= 3 })
	p.stop()
	stopped := &replica.Replica{Data: filepath.Join(p.home, "data"), ID: w.g.ID()}
	engine := must(replay.Open(stopped.EngineConfig(t.Context())))
	saved := must(stopped.ReadCheckpoint(engine.Resumed()))
	check(t, engine.Close())
	if height := must(ledger.Unmarshal(w.g, saved.Chain)).Height(); height < at.Height+min(replica.QuietBlocks, w.g.Game.Window) {
		t.Errorf("the checkpoint is of block %d", height)
	}
	p.start().settle(w.trade(1))
	requireWon(t, p.dispute(1), 0)
	requireWon(t, p.dispute(2), 0)
}

// forger serves a snapshot that it was given.
type forger struct {
	apiconnect.UnimplementedVerifierServiceHandler
	snapshot []byte
}

func (f forger) DownloadSnapshot(_ context.Context, _ *api.DownloadSnapshotRequest, stream *connect.ServerStream[api.DownloadSnapshotResponse]) error {
	return stream.Send(&api.DownloadSnapshotResponse{Data: f.snapshot})
}

func (w *world) serveSnapshot(snapshot []byte) string {
	server, address := serve.New(w.g.ID(), func() error { return nil }), must(serve.FreeAddress())
	server.Service(apiconnect.NewVerifierServiceHandler(forger{snapshot: snapshot}))
	go func() { _ = server.Run(w.t.Context(), serve.Config{Listen: address}) }()
	client := apiconnect.NewVerifierServiceClient(serve.NewClient(), serve.URL(address))
	w.until("the forger is up", func() bool {
		return connect.CodeOf(second(client.GetChain(w.t.Context(), &api.GetChainRequest{}))) == connect.CodeUnimplemented
	})
	return address
}

// forge returns a snapshot that is sound in itself, after change has been at it.
func forge(t *testing.T, g *genesis.Genesis, honest []byte, change func(*replay.Checkpoint, *state.Store, []follow.Voucher)) []byte {
	line, export, _ := bytes.Cut(honest, []byte("\n"))
	var vouchers []follow.Voucher
	check(t, json.Unmarshal(line, &vouchers))
	store, at, err := replay.ReadExport(bytes.NewReader(export), g.ID(), func(replay.Checkpoint) error { return nil })
	check(t, err)
	change(&at, store, vouchers)
	var out bytes.Buffer
	forged := must(replay.Create(replay.Config{Dir: t.TempDir(), Chain: g.ID()}, store, at))
	check(t, errors.Join(json.NewEncoder(&out).Encode(vouchers), forged.Export(&out), forged.Close()))
	return out.Bytes()
}

func enrich(at *replay.Checkpoint, store *state.Store, _ []follow.Voucher) {
	cell := *store.Get(state.At(2, 1))
	cell[16]++
	store.Set(state.At(2, 1), &cell)
	at.Root = store.Root()
}

// Fault V2: only a snapshot that matches a final root is used.
func TestStartFromASnapshot(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	source := w.challenger().start()
	final := source.settle(w.trade(8))
	must(source.ProveBalance(t.Context(), &api.ProveBalanceRequest{}))
	var honest []byte
	for stream := must(source.DownloadSnapshot(t.Context(), &api.DownloadSnapshotRequest{})); stream.Receive(); {
		honest = append(honest, stream.Msg().Data...)
	}
	w.trade(8)

	flipped := bytes.Clone(honest)
	flipped[len(flipped)-300] ^= 1
	p := w.watcher()
	for _, snapshot := range [][]byte{
		nil, honest[:len(honest)/2], flipped,
		forge(t, w.g, honest, enrich),
		forge(t, w.g, honest, func(at *replay.Checkpoint, store *state.Store, vouchers []follow.Voucher) {
			enrich(at, store, nil)
			vouchers[len(vouchers)-1].Proof.Root = at.Root
		}),
		forge(t, w.g, honest, func(at *replay.Checkpoint, _ *state.Store, _ []follow.Voucher) {
			at.Blob = must(ledger.New(w.g)).Marshal()
		}),
	} {
		p.config.Snapshot = append(p.config.Snapshot, w.serveSnapshot(snapshot))
	}
	p.config.Snapshot = append(p.config.Snapshot, source.config.Listen)
	refill := p.gateAt("refill")
	refill.shut(t)
	p.start()
	if log := p.log(); strings.Count(log, "could not start from a snapshot") != 6 || !strings.Contains(log, `"started from a snapshot" source=`+source.config.Listen) {
		t.Fatal("want six snapshots refused, and the seventh taken")
	}
	end := source.settle(w.trade(3))
	requireSame(t, source, p, end)
	if from := p.status().HistoryFrom; from.Transactions < final.Transactions {
		t.Errorf("history starts at %v, before the snapshot", from)
	}
	first := must(source.GetTransaction(t.Context(), byNumber(0))).Transaction
	used := &api.GetTransactionRequest_KeySequence{KeySequence: &api.KeySequence{Key: first.Key}}
	requireCode(t, "out_of_range", second(p.GetTransaction(t.Context(), &api.GetTransactionRequest{By: used})))
	refill.open()
	p.stop()
	requireSame(t, source, p.start(), end)
}

// Fault C1: the ledger node that a verifier reads from freezes.
func TestFrozenLedgerNodeIsLeft(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{validators: 4, genesis: func(g *genesis.Genesis) { g.BlockMillis = 100 }})
	p := w.watcher()
	p.config.Ledger = nil
	var links []*link
	for _, address := range w.ledger.Addresses {
		links = append(links, w.link(address))
		p.config.Ledger = append(p.config.Ledger, links[len(links)-1].address)
	}
	p.start()
	for _, l := range links { // one of them is its favourite
		l.shut(t)
		p.reach(w.trade(3))
		l.open()
	}
	if tx := must(p.GetTransaction(t.Context(), byNumber(12*301-1))); tx.State != api.PostedState_POSTED_STATE_POSTED || tx.BlocksToFinal < w.g.Game.Window {
		t.Errorf("with no root yet, the last transaction is %v", tx)
	}
}

func TestFullDiskStopsTheNodeAndLosesNothing(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("needs /dev/full")
	}
	w := newWorld(t, setup{genesis: shortWindow})
	reference, p := w.challenger().start(), w.watcher().start()
	check(t, os.Symlink("/dev/full", filepath.Join(p.home, "data", "checkpoint-2.tmp")))
	at := w.trade(12)
	if err := p.exit(); err == nil || !strings.Contains(err.Error(), "the disk is full") {
		t.Fatal(err)
	}
	requireSame(t, reference, p.start(), reference.settle(at))
}

func TestRefusesToStart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{opening: func(o *genesis.Opening) { o.Totals[0]++ }})
	p := w.watcher()
	run := func(want string) {
		t.Helper()
		if err := Run(t.Context(), p.home, p.config, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	run("the genesis is false")

	unlock := must(disk.LockDir(filepath.Join(p.home, "data")))
	run("in use by another node")
	unlock()

	other := *w.g
	other.Image = merkle.Hash{9}
	check(t, os.WriteFile(filepath.Join(p.home, genesis.FileName), must(other.Marshal()), 0o600))
	run(ledger.ErrUnknownImage.Error())
}
