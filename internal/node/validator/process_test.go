package validator_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

const (
	childVariable = "LEDGER_TEST_NODE"
	dataMetric    = `quayside_ledger_transaction_bytes_total{lane="data"}`
)

// child tells the test binary to be a node, so that a test can kill or pause it.
type child struct {
	Home         string
	Config       validator.Config
	MaxFileBytes uint64 // past this, writes fail as on a full disk
}

func TestMain(m *testing.M) {
	text, isChild := os.LookupEnv(childVariable)
	if !isChild {
		os.Exit(m.Run())
	}
	var c child
	check(json.Unmarshal([]byte(text), &c))
	if c.MaxFileBytes > 0 {
		check(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: c.MaxFileBytes, Max: c.MaxFileBytes}))
	}
	go func() {
		_, _ = os.Stdin.Read(make([]byte, 1)) // returns when the test has gone
		os.Exit(2)
	}()
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	if err := validator.Run(ctx, c.Home, c.Config, slog.New(slog.NewTextHandler(os.Stderr, nil))); err != nil || ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type process struct {
	*os.Process
	exited chan struct{}
	err    error // once it has exited
}

func (w *world) spawn(i int, maxFileBytes uint64) *process {
	n := w.Nodes[i]
	log := must(os.OpenFile(filepath.Join(n.Home, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	cmd := exec.Command(must(os.Executable()))
	cmd.Env = append(os.Environ(), childVariable+"="+string(must(json.Marshal(child{n.Home, n.Config, maxFileBytes}))))
	cmd.Stderr = log
	must(cmd.StdinPipe())
	check(cmd.Start())
	p := &process{Process: cmd.Process, exited: make(chan struct{})}
	go func() {
		p.err = cmd.Wait()
		close(p.exited)
	}()
	w.t.Cleanup(p.kill)
	return p
}

func (p *process) kill() {
	_ = p.Kill() // it may have ended already
	<-p.exited
}

// stop reports whether the node was running, and ended with no error when it was asked to.
func (p *process) stop() bool {
	if p.Signal(syscall.SIGTERM) != nil {
		return false
	}
	select {
	case <-p.exited:
		return p.err == nil
	case <-time.After(validatortest.Patience):
		return false
	}
}

func (w *world) spawnAll() []*process {
	var all []*process
	for i := range w.Nodes {
		all = append(all, w.spawn(i, 0))
	}
	for i := range w.Nodes {
		w.AwaitReady(i)
	}
	return all
}

func TestAPausedNodeSaysSoAndRecovers(t *testing.T) { // fault C1
	w := newWorld(t, 4, func(g *genesis.Genesis) { g.BlockMillis = 200 })
	nodes := w.spawnAll()
	finish := w.post(2, 200_000)
	w.up = w.Client(0, 1)
	for i := range 2 { // one of them is the node that the reader is on
		w.advance(2)
		check(nodes[i].Signal(syscall.SIGSTOP))
		for paused := time.Now(); time.Since(paused) < time.Duration(3+5*i)*time.Second; {
			goal := w.state.Height() + 5
			w.followUntil("blocks from the other node", func(b ledgerclient.Block, _ *ledger.Effects) bool { return b.Height == goal })
		}
		floor := w.state.Height()
		check(nodes[i].Signal(syscall.SIGCONT))
		w.eventually("the node is current", func() bool {
			s := w.status(i)
			answers := s.GetCondition() >= api.LedgerCondition_LEDGER_CONDITION_STALLED
			if answers && s.Height+1 < floor {
				t.Fatalf("the node would answer from block %d, with the ledger past %d", s.Height, floor)
			}
			return answers
		})
	}
	finish()
	w.agree(0, 1, 2, 3)
}

// tear does what a power loss may do to writes that were not synced.
func (w *world) tear(i int, random *rand.Rand) {
	junk := make([]byte, 1+random.IntN(300))
	for j := range junk {
		junk[j] = byte(random.Uint32())
	}
	wal := must(os.OpenFile(filepath.Join(w.Data(i), "consensus", "wal"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer wal.Close()
	must(wal.Write(junk))
	for _, name := range []string{"checkpoint.tmp", "consensus/signed.tmp", fmt.Sprintf("blocks/0/%d.tmp", w.state.Height()+1)} {
		check(os.WriteFile(filepath.Join(w.Data(i), name), junk, 0o600))
	}
}

func TestKillsAtAnyMomentLoseNothing(t *testing.T) { // faults R1 and R2
	random := rand.New(rand.NewPCG(1, 2))
	w := newWorld(t, 4, func(g *genesis.Genesis) { g.BlockMillis = 10 }) // so that a node is nearly always writing
	nodes := w.spawnAll()
	finish := w.post(2, 40_000)
	for turn := range 12 {
		w.advance(uint64(1 + random.IntN(25)))
		time.Sleep(time.Duration(random.IntN(40_000)) * time.Microsecond)
		victims := random.Perm(len(nodes))[:[]int{1, 2, 4}[turn%3]]
		for _, i := range victims {
			check(nodes[i].Kill())
		}
		for _, i := range victims {
			nodes[i].kill()
			w.tear(i, random)
			nodes[i] = w.spawn(i, 0)
		}
		w.agree(victims...)
	}
	finish()
	w.agree(0, 1, 2, 3)
}

func TestAFullDiskStopsTheNode(t *testing.T) {
	w := newWorld(t, 4)
	for i := 1; i < len(w.Nodes); i++ {
		w.Restart(i)
	}
	c := chunker{id: w.state.ID()}
	fills := func(p *process) {
		t.Helper()
		w.eventually("the node has stopped", func() bool {
			select {
			case <-p.exited:
				return true
			default:
				return false
			}
		})
		lines := strings.Split(strings.TrimSpace(w.Log(0)), "\n")
		if last := lines[len(lines)-1]; !strings.HasPrefix(last, "the disk is full") {
			t.Errorf("its last words are %q", last)
		}
	}
	// First its consensus log is what fills, and then a block that it fetches.
	p := w.spawn(0, 400_000)
	w.AwaitReady(0)
	w.land(c.next(500_000))
	fills(p)
	w.advance(5)
	fills(w.spawn(0, 400_000))
	w.spawn(0, 0)
	w.agree(0)
}

// BenchmarkLedger runs each validator as a process, for b.N blocks. Use -benchtime=15x.
func BenchmarkLedger(b *testing.B) {
	for _, c := range []struct{ nodes, dead, millis, chunks, chunkBytes, readers int }{
		{5, 0, 100, 1, 20_000, 3},
		{7, 0, 2000, 9, 500_000, 3},
		{7, 2, 2000, 9, 500_000, 3},
		{7, 0, 2000, 9, 500_000, 50},
		{7, 0, 2000, 48, 500_000, 3},
		{7, 1, 2000, 48, 500_000, 3},
		{7, 0, 2000, 48, 500_000, 50},
	} {
		name := fmt.Sprintf("nodes=%d/dead=%d/ms=%d/KB=%d/readers=%d", c.nodes, c.dead, c.millis, c.chunks*c.chunkBytes/1000, c.readers)
		b.Run(name, func(b *testing.B) {
			w := newWorld(b, c.nodes, func(g *genesis.Genesis) { g.BlockMillis = c.millis })
			nodes := w.spawnAll()
			for _, p := range nodes[c.nodes-c.dead:] {
				p.kill()
			}
			w.post(c.chunks, c.chunkBytes)
			w.advance(3)
			measure(b, w, nodes[0], c.readers)
		})
	}
}

func measure(b *testing.B, w *world, node *process, readers int) {
	ctx, cancel := context.WithCancel(b.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	var mu sync.Mutex
	arrivals := map[uint64][]time.Time{}
	first := w.state.Height() + 1
	for range readers {
		up := w.Client()
		tasks.Go(func() {
			_ = up.Follow(ctx, first, func(block ledgerclient.Block) error { // until the context ends
				mu.Lock()
				defer mu.Unlock()
				arrivals[block.Height] = append(arrivals[block.Height], time.Now())
				return nil
			})
		})
	}
	must(w.up.Block(ctx, first))
	const cpu = "process_cpu_seconds_total"
	cpuBefore, dataBefore, writtenBefore, began := w.metric(0, cpu), w.metric(0, dataMetric), node.written(), time.Now()
	var gaps []time.Duration
	var rounds int32
	for last := began; b.Loop(); last = time.Now() {
		rounds += must(w.up.Block(ctx, first+uint64(len(gaps))+1)).Record.Commit.Round
		gaps = append(gaps, time.Since(last))
	}
	blocks, posted := float64(len(gaps)), w.metric(0, dataMetric)-dataBefore
	b.ReportMetric(slices.Max(gaps).Seconds(), "longest-s")
	b.ReportMetric(float64(rounds), "extra-rounds")
	b.ReportMetric(posted/blocks/1e6, "MB/block")
	b.ReportMetric((w.metric(0, cpu)-cpuBefore)/time.Since(began).Seconds(), "cores/node")
	b.ReportMetric((node.written()-writtenBefore)/posted, "written/byte")
	b.ReportMetric(w.metric(0, "process_resident_memory_bytes")/1e6, "MB-resident")
	mu.Lock()
	defer mu.Unlock()
	var spread time.Duration
	for height, times := range arrivals {
		if height > first {
			spread = max(spread, times[len(times)-1].Sub(times[0]))
		}
	}
	b.ReportMetric(spread.Seconds(), "reader-spread-s")
}

// BenchmarkRecovery times how soon a node of seven is ready again, under 4.5 MB
// blocks. It takes two minutes; use -benchtime=1x.
func BenchmarkRecovery(b *testing.B) {
	w := newWorld(b, 7, func(g *genesis.Genesis) { g.BlockMillis = 2000 })
	nodes := w.spawnAll()
	w.post(9, 500_000)
	timed := func(unit string, recovery func()) {
		began := time.Now()
		recovery()
		b.ReportMetric(time.Since(began).Seconds(), unit)
	}
	current := func() {
		w.eventually("node 0 is current", func() bool { return w.status(0).GetCondition() == api.LedgerCondition_LEDGER_CONDITION_CURRENT })
	}
	for b.Loop() {
		check(nodes[0].Signal(syscall.SIGSTOP))
		time.Sleep(time.Minute - httpClient.Timeout)
		if w.status(0) != nil {
			b.Fatal("something woke the node")
		}
		check(nodes[0].Signal(syscall.SIGCONT))
		timed("paused-s", current)

		nodes[0].kill()
		nodes[0] = w.spawn(0, 0)
		timed("killed-s", current)
		timed("then-voting-s", func() { w.AwaitReady(0) })

		nodes[0].kill()
		w.Wipe(0)
		nodes[0] = w.spawn(0, 0)
		timed("wiped-s", current)
		b.ReportMetric(w.metric(0, dataMetric)/1e6, "wiped-MB")

		for _, p := range nodes {
			p.kill()
		}
		for i := range nodes {
			nodes[i] = w.spawn(i, 0)
		}
		timed("all-killed-s", func() {
			current()
			w.advance(1)
		})
	}
}

// written returns the bytes that the process has sent to disk, where the system tells.
func (p *process) written() float64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", p.Pid)) // only Linux has it
	if match := regexp.MustCompile(`\nwrite_bytes: (\d+)`).FindSubmatch(text); match != nil {
		return must(strconv.ParseFloat(string(match[1]), 64))
	}
	return 0
}
