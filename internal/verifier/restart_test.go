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
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/replay"
	"github.com/tidewell/quayside/internal/serve"
	"github.com/tidewell/quayside/internal/state"
)

// requireSame checks that p, once it has reached a position, answers as the reference does.
func requireSame(t *testing.T, reference, p *peer, at *api.Position) {
	t.Helper()
	from := p.until("it is there", func(s *status) bool { return s.NotReady == "" && s.HistoryTo.GetHeight() >= at.Height }).HistoryFrom
	var answers [2][]proto.Message
	for i, p := range []*peer{reference, p} {
		for account := range uint64(20) {
			statement := must(p.GetStatement(t.Context(), &api.GetStatementRequest{Account: account, From: &from.Transactions, Limit: 50_000}))
			statement.Position, statement.Freshness = nil, nil
			answers[i] = append(answers[i], statement)
		}
		answers[i] = append(answers[i], must(p.ListBatches(t.Context(), &api.ListBatchesRequest{Limit: 1})).Batches[0])
	}
	if !equal(answers[0], answers[1]) {
		t.Errorf("the reference answers %v\nand the other %v", answers[0], answers[1])
	}
}

// Fault R1: the node dies between each two of its writes.
func TestCrashAtEachStageLosesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	reference, p := w.challenger().start(), w.watcher()
	crash := errors.New("crash")
	for _, stage := range []string{"follow", "replay", "record", "save", "checkpoint written", "engine saved"} {
		p.adjust = func(n *node) {
			n.hold = func(at string, _ uint64) {
				if at == stage && n.head.get().truth.Last() > n.engine.Resumed().Batch {
					n.stop(crash)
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
		n.hold = func(stage string, batch uint64) {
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
	saved := must((&node{data: filepath.Join(p.home, "data")}).readCheckpoint(1))
	if height := must(chain.Unmarshal(w.g, saved.Chain)).Height(); height < at.Height+quietBlocks {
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
	server, address := serve.New(func() error { return nil }), must(serve.FreeAddress())
	server.Service(apiconnect.NewVerifierServiceHandler(forger{snapshot: snapshot}))
	go func() { _ = server.Run(w.t.Context(), serve.Config{Listen: address}) }()
	client := apiconnect.NewVerifierServiceClient(serve.NewClient(), serve.URL(address))
	w.until("the forger is up", func() bool {
		return connect.CodeOf(second(client.GetChain(w.t.Context(), &api.GetChainRequest{}))) == connect.CodeUnimplemented
	})
	return address
}

// forge returns a snapshot that is sound in itself, after change has been at it.
func forge(t *testing.T, g *genesis.Genesis, honest []byte, change func(*replay.Checkpoint, *state.Store, []voucher)) []byte {
	line, export, _ := bytes.Cut(honest, []byte("\n"))
	var vouchers []voucher
	check(t, json.Unmarshal(line, &vouchers))
	source := must(replay.Import(replay.Config{Dir: t.TempDir(), Chain: g.ID()}, bytes.NewReader(export), func(replay.Checkpoint) error { return nil }))
	defer source.Close()
	var out bytes.Buffer
	check(t, source.ReadFinal(func(at replay.Checkpoint, final *state.Store) {
		store := final.Clone()
		change(&at, store, vouchers)
		forged := must(replay.Create(replay.Config{Dir: t.TempDir(), Chain: g.ID()}, store, at))
		check(t, errors.Join(json.NewEncoder(&out).Encode(vouchers), forged.Export(&out), forged.Close()))
	}))
	return out.Bytes()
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

	enrich := func(at *replay.Checkpoint, store *state.Store, _ []voucher) {
		cell := *store.Get(state.At(2, 1))
		cell[16]++
		store.Set(state.At(2, 1), &cell)
		at.Root = store.Root()
	}
	flipped := bytes.Clone(honest)
	flipped[len(flipped)-300] ^= 1
	p := w.watcher()
	for _, snapshot := range [][]byte{
		nil, honest[:len(honest)/2], flipped,
		forge(t, w.g, honest, enrich),
		forge(t, w.g, honest, func(at *replay.Checkpoint, store *state.Store, vouchers []voucher) {
			enrich(at, store, nil)
			vouchers[len(vouchers)-1].Proof.Root = at.Root
		}),
		forge(t, w.g, honest, func(at *replay.Checkpoint, _ *state.Store, _ []voucher) { at.Blob = must(chain.New(w.g)).Marshal() }),
	} {
		p.config.Snapshot = append(p.config.Snapshot, w.serveSnapshot(snapshot))
	}
	p.config.Snapshot = append(p.config.Snapshot, source.config.Listen)
	p.start()
	if log := p.log(); strings.Count(log, "could not start from a snapshot") != 6 || !strings.Contains(log, `final root" source=`+source.config.Listen) {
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

func TestDamagedFileStopsTheNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	p, sound := w.challenger(), t.TempDir()
	p.config.HistoryMiB = 8
	end := p.start().settle(w.trade(30))
	p.stop()
	data := filepath.Join(p.home, "data")
	check(t, os.CopyFS(sound, os.DirFS(data)))

	for _, pattern := range []string{"checkpoint-*", "history/00000000.meta", "history/00000000.log", "history/00000000.index", "replay/snapshot*"} {
		check(t, errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(sound))))
		paths := must(filepath.Glob(filepath.Join(data, pattern)))
		if len(paths) == 0 {
			t.Fatalf("there is no %s to damage", pattern)
		}
		for _, path := range paths {
			content := must(os.ReadFile(path))
			content[len(content)/2] ^= 1
			check(t, os.WriteFile(path, content, 0o600))
		}
		p.launch()
		number := uint64(0)
		w.until("it notices the damage to "+pattern, func() bool {
			for ; len(p.exited) == 0 && number < end.Transactions; number++ {
				got, err := p.GetTransaction(t.Context(), byNumber(number))
				if err == nil {
					err = second(p.GetTransaction(t.Context(), &api.GetTransactionRequest{By: &api.GetTransactionRequest_Id{Id: got.Transaction.Id}}))
				}
				if err == nil {
					err = second(p.GetStatement(t.Context(), &api.GetStatementRequest{Account: number % 200, Limit: 1}))
				}
				if err == nil {
					by := &api.GetTransactionRequest_KeySequence{KeySequence: &api.KeySequence{Key: got.Transaction.Key, Sequence: got.Transaction.Sequence}}
					err = second(p.GetTransaction(t.Context(), &api.GetTransactionRequest{By: by}))
				}
				if connect.CodeOf(err) == connect.CodeNotFound {
					t.Fatalf("with %s damaged: %v", pattern, err)
				} else if err != nil {
					break
				}
			}
			return len(p.exited) > 0
		})
		if err := p.exit(); !errors.Is(err, durable.ErrDamaged) || !strings.Contains(err.Error(), "delete "+data) {
			t.Errorf("with %s damaged: %v", pattern, err)
		}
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
	w := newWorld(t, setup{genesis: func(g *genesis.Genesis) { g.Opening.Totals[0]++ }})
	p := w.watcher()
	run := func(want string) {
		t.Helper()
		if err := Run(t.Context(), p.home, p.config, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	run("the genesis is false")

	unlock := must(durable.LockDir(filepath.Join(p.home, "data")))
	run("in use by another node")
	unlock()

	other := *w.g
	other.Image = merkle.Hash{9}
	check(t, os.WriteFile(filepath.Join(p.home, genesis.FileName), must(other.Marshal()), 0o600))
	run(chain.ErrUnknownImage.Error())
}
