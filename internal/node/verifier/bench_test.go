package verifier

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/gctune"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

var (
	benchAccounts = flag.Int("accounts", 3_000_000, "accounts in BenchmarkServing")
	benchRate     = flag.Int("rate", 40_000, "transactions posted a second")
	benchReads    = flag.Int("reads", 20_000, "account reads a second")
	benchFeeds    = flag.Int("feeds", 100, "open feeds")
	benchBlocks   = flag.Int("blocks", 20, "blocks of 2 s to post")
	benchCPUs     = flag.String("cpus", "", "CPUs for the verifier, as taskset lists them; all if empty")
)

const slowRead = 20 * time.Millisecond

// samples collects waits from many goroutines.
type samples struct {
	mu    sync.Mutex
	waits []time.Duration
	// slow counts the waits over slowRead, by the tenth of a second in which they began.
	slow map[time.Time]int
}

func (s *samples) add(wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waits = append(s.waits, wait)
	if wait > slowRead && s.slow != nil {
		s.slow[time.Now().Add(-wait).Truncate(100*time.Millisecond)]++
	}
}

func (s *samples) ms(quantile float64) float64 {
	if slices.Sort(s.waits); len(s.waits) == 0 {
		return 0
	}
	return s.waits[int(quantile*float64(len(s.waits)-1))].Seconds() * 1000
}

// BenchmarkServing reads from one verifier while it replays real 2 s blocks.
// Run it with -benchtime 1x. A read's wait runs from when it was due, and a
// feed's from when its block was committed. The verifier has a process of its
// own, or the readers' garbage and goroutines would be counted against it.
func BenchmarkServing(b *testing.B) {
	w := newWorld(b, setup{accounts: *benchAccounts, genesis: func(g *genesis.Genesis) {
		g.BlockMillis, g.Game.MinBond = 2000, 1<<48 // the bond must cover so many accounts' money
		g.Limits.BlockWork *= 8                     // a generator's frames declare far more work than they use
	}})
	blocks := w.signBlocks(*benchBlocks, 2**benchRate)
	p := w.watcher()
	p.startApart()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()

	reads, feeds := samples{slow: map[time.Time]int{}}, samples{}
	var committed sync.Map // height to time
	var readers, followers sync.WaitGroup
	total := uint64(*benchBlocks * 2 * *benchRate)
	for i := range *benchFeeds {
		followers.Go(func() {
			last := uint64(0)
			err := benchFeed(ctx, p.config.Listen, i, func(next, height uint64) bool {
				if at, ok := committed.Load(height); ok && height > last {
					feeds.add(time.Since(at.(time.Time)))
				}
				last = height
				return next < total
			})
			if err != nil {
				b.Errorf("feed %d: %v", i, err)
			}
		})
	}
	const connections = 64
	for range connections * min(*benchReads, 1) {
		readers.Go(func() { benchRead(ctx, b, p.config.Listen, time.Second*connections/time.Duration(*benchReads), &reads) })
	}
	began, height := time.Now(), w.tip()
	for _, chunks := range blocks {
		check(b, w.up.Submit(ctx, chunks...))
		height++
		must(w.up.Block(ctx, height))
		committed.Store(height, time.Now())
	}
	followers.Wait()
	elapsed := time.Since(began).Seconds()
	cancel()
	readers.Wait()
	var slow []string
	for _, at := range slices.SortedFunc(maps.Keys(reads.slow), time.Time.Compare) {
		slow = append(slow, fmt.Sprintf("%.1f:%d", at.Sub(began).Seconds(), reads.slow[at]))
	}
	b.Logf("from block %d, seconds and reads over %v: %v", height-uint64(len(blocks)), slowRead, slow)
	p.stop()
	began = time.Now()
	p.startApart()

	b.ReportMetric(time.Since(began).Seconds(), "restart-s")
	b.ReportMetric(float64(total)/elapsed, "tx/s")
	b.ReportMetric(float64(len(reads.waits))/elapsed, "reads/s")
	b.ReportMetric(reads.ms(0.5), "read-p50-ms")
	b.ReportMetric(reads.ms(0.99), "read-p99-ms")
	b.ReportMetric(reads.ms(0.999), "read-p99.9-ms")
	b.ReportMetric(feeds.ms(0.5), "feed-p50-ms")
	b.ReportMetric(feeds.ms(1), "feed-max-ms")
}

// apartVariable makes the test binary a verifier. It holds a home, a listen address and the ledger's addresses, a line each.
const apartVariable = "QUAYSIDE_TEST_VERIFIER"

func TestMain(m *testing.M) {
	args := strings.Split(os.Getenv(apartVariable), "\n")
	if len(args) < 3 {
		m.Run()
		return
	}
	ctx, stop := context.WithCancel(context.Background())
	gctune.Keep(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // it ends with the parent
		stop()
	}()
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	if err := Run(ctx, args[0], Config{Listen: args[1], Ledger: args[2:]}, log); err != nil {
		panic(err)
	}
}

// startApart starts the verifier in a process of its own, which collects garbage as a node does.
func (p *peer) startApart() {
	cmd := exec.Command(must(os.Executable()))
	if *benchCPUs != "" {
		cmd = exec.Command("taskset", "-c", *benchCPUs, cmd.Path)
	}
	args := append([]string{p.home, p.config.Listen}, p.config.Ledger...)
	cmd.Env, cmd.Stderr = append(os.Environ(), apartVariable+"="+strings.Join(args, "\n")), os.Stderr
	stdin, exited := must(cmd.StdinPipe()), make(chan error, 1)
	check(p.w.t, cmd.Start())
	p.cancel, p.exited = func() { _ = stdin.Close() }, exited
	go func() { exited <- cmd.Wait() }()
	p.until("it is ready", func(s *api.GetVerifierStatusResponse) bool { return s.NotReady == "" })
}

// signBlocks returns the chunks of that many blocks.
func (w *world) signBlocks(count, txs int) [][][]byte {
	const shards, perFrame, perChunk = 8, 100, 64
	var frames [shards][][]byte
	parallel.For(shards, func(shard int) {
		traffic := must(w.people.NewGenerator(workload.Config{Chain: w.g.ID(), Mix: workload.Exchange, Shard: shard, Shards: shards}))
		for range count * txs / shards / perFrame {
			frames[shard] = append(frames[shard], traffic.Frame(perFrame))
		}
	})
	var all [][]byte
	for i := range frames[0] {
		for shard := range shards {
			all = append(all, frames[shard][i])
		}
	}
	var blocks [][][]byte
	for block := range slices.Chunk(all, txs/perFrame) {
		var chunks [][]byte
		for run := range slices.Chunk(block, perChunk) {
			chunk := &ledger.Chunk{Number: w.chunks + 1, Prev: w.lastChunk, Frames: run}
			w.chunks, w.lastChunk = chunk.Number, chunk.Hash()
			chunks = append(chunks, ledger.Sign(validatortest.Key("operator"), w.g.ID(), chunk))
		}
		blocks = append(blocks, chunks)
	}
	return blocks
}

func benchRead(ctx context.Context, b *testing.B, address string, interval time.Duration, waits *samples) {
	client := apiconnect.NewVerifierServiceClient(serve.NewClient(), serve.URL(address))
	const inFlight = 32
	schedule := make(chan time.Time)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer close(schedule)
	for range inFlight {
		callers.Go(func() {
			for due := range schedule {
				account := rand.Uint64N(uint64(*benchAccounts))
				if got, err := client.GetAccount(ctx, &api.GetAccountRequest{Account: account}); err == nil && got.Keys[0].Account == account {
					waits.add(time.Since(due))
				} else if ctx.Err() == nil {
					b.Errorf("account %d: %v, %v", account, got, err)
				}
			}
		})
	}
	for due := time.Now(); ctx.Err() == nil; due = due.Add(interval) {
		time.Sleep(time.Until(due))
		schedule <- due
	}
}

// benchFeed follows the i'th of a mix of feeds: of each hundred, 40 books, 30
// markets' trades, 24 accounts, 5 of all outcomes, and 1 of all transactions in full.
func benchFeed(ctx context.Context, address string, i int, more func(next, height uint64) bool) error {
	client := apiconnect.NewVerifierServiceClient(serve.NewClient(), serve.URL(address))
	from, market := new(uint64(0)), uint32(i%len(workload.Markets()))
	switch i %= 100; {
	case i < 5:
		return drain(must(client.WatchOutcomes(ctx, &api.WatchOutcomesRequest{From: from, Ids: true})), more)
	case i < 6:
		return drain(must(client.WatchTransactions(ctx, &api.WatchTransactionsRequest{From: from})), more)
	case i < 30:
		return drain(must(client.WatchTransactions(ctx, &api.WatchTransactionsRequest{From: from, Account: new(uint64(i - 6))})), more)
	case i < 60:
		return drain(must(client.WatchTrades(ctx, &api.WatchTradesRequest{From: from, Market: &market})), more)
	}
	return drain(must(client.WatchBook(ctx, &api.WatchBookRequest{From: from, Market: market})), more)
}

func drain[T any, M interface {
	*T
	GetNext() uint64
	GetHeight() uint64
}](stream *connect.ServerStreamForClient[T], more func(next, height uint64) bool) error {
	for stream.Receive() && more(M(stream.Msg()).GetNext(), M(stream.Msg()).GetHeight()) {
		continue
	}
	return stream.Err()
}
