package bench

import (
	"cmp"
	"context"
	"math"
	"regexp"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/lab/siege"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

const (
	drillReportBlocks = 15
	// After the last liar the verifier is watched for drillAfterBlocks, and for twice that if it is still behind.
	drillAfterBlocks = 15
	// The whole drill has this many accounts and this block time.
	drillAccounts, drillBlockTime = 3_000_000, 2 * time.Second
)

var (
	heightMetric  = regexp.MustCompile(`(?m)^quayside_verifier_height (\S+)$`)
	startedMetric = regexp.MustCompile(`(?m)^process_start_time_seconds (\S+)$`)
	rssMetric     = regexp.MustCompile(`(?m)^process_resident_memory_bytes (\S+)$`)
	coresMetric   = regexp.MustCompile(`(?m)^go_sched_gomaxprocs_threads (\S+)$`)
)

// drillWatch acts after each block that the referee has seen, and leaves all waiting to tasks.
type drillWatch struct {
	*DrillConfig
	cluster  *devnet.Cluster // with no nodes, if they are not the drill's own
	files    string          // the verifier's, if it is the drill's own
	spill    *spill          // nil unless the disk is too small for them
	opening  *state.Store
	operator *drillOperator

	ctx   context.Context
	stop  context.CancelCauseFunc
	tasks *errgroup.Group
	up    *ledgerclient.Client

	mu       sync.Mutex // guards the rest
	gang     *siege.Gang
	wave     *WaveFigures          // that is under way
	backed   map[uint64]game.Entry // by the verifier
	works    [][]int               // of each batch's frames
	beaten   int                   // false roots of undecided batches whose backers are all out
	height   uint64                // the verifier's, when it last answered
	loaded   bool                  // it had a state at the last sample
	rssMB    int64
	shadowed uint64 // the last batch that the liars have replayed
	started  float64
	excess   uint64 // the ledger's
	// The ledger's height and the verifier's when the last liar went out.
	overAt, overHeight uint64
	result             DrillResult
}

func (w *drillWatch) describe() {
	g, r := w.cluster.Genesis, &w.result
	r.Seed, r.Attack, r.Tricks = w.Seed, w.Hostile.Attack, w.Hostile.Tricks
	r.Caps, r.Floor, r.Cells = g.Limits.AtCaps(), g.Limits.AtFloor(), hostile.Cells(w.opening)
	r.MemoryGB = cmp.Or(w.MemoryGB, g.Limits.Size().MemoryGB)
	w.backed, w.works = map[uint64]game.Entry{}, [][]int{nil}
}

func (w *drillWatch) block(r *referee, v *ledgerView) {
	had, now := w.operator.next.Load(), v.effects.Height
	w.operator.observe(v.State, v.effects.Lanes[ledger.GameLane].Bytes+v.effects.Lanes[ledger.OrdinaryLane].Bytes)
	w.tasks.Go(w.sample)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.result.Blocks == 0 && len(v.effects.Frames) == 0 {
		return
	}
	if !had.backlogged {
		w.measure(v, had)
	}
	lag := now - min(now, w.height)
	w.result.LagMaxBlocks, w.result.LagEndBlocks = max(w.result.LagMaxBlocks, lag), lag
	if now%drillReportBlocks == 0 {
		w.Progress("Block %d: blocks are %.0f%% full. The verifier is %d behind, holds %d MB, has braked through %d, and has used %d of its clock. The liars have replayed %d batches.",
			now, 100*w.result.Fill, lag, w.rssMB, v.Game().BrakedThrough(), r.HonestClockMaxBlocks, w.shadowed)
	}
	w.checkRoots(r, v)
	over := w.lie(r, v, lag)
	if w.Overtime {
		w.measureOvertime(v)
	}
	if over && w.hasSettled(now, lag) || len(r.Broken) > 0 {
		w.countBeaten(r, v.Game())
		w.stop(errJudged)
	}
}

// hasSettled times the verifier once it has only blocks to replay. A bounded lag would not show one that is slowly losing ground.
func (w *drillWatch) hasSettled(now, lag uint64) bool {
	if w.overAt == 0 {
		// A restarted verifier can win before it has loaded, and its last height is then from before the kill.
		if !w.loaded && lag <= drillMaxLag {
			return false
		}
		w.overAt, w.overHeight = now, w.height
	}
	blocks := now - w.overAt
	w.result.Pace = float64(blocks) / max(float64(w.height)-float64(w.overHeight), 1)
	return blocks >= 2*drillAfterBlocks || blocks >= drillAfterBlocks && lag <= drillInStep
}

func (w *drillWatch) measure(v *ledgerView, had *nextBlock) {
	var load ledger.Load
	for _, f := range v.effects.Frames {
		load = load.Plus(ledger.LoadOf(f.Kind, f.Bytes))
	}
	r := &w.result
	r.Blocks++
	mean := func(of *float64, share float64) { *of += (share - *of) / float64(r.Blocks) }
	work, signatures := float64(load.Work)/float64(had.caps.Work), float64(load.Signatures)/float64(had.caps.Signatures)
	mean(&r.WorkFill, work)
	mean(&r.SignatureFill, signatures)
	mean(&r.Fill, max(work, signatures, float64(v.effects.Lanes[ledger.DataLane].Bytes)/float64(had.bytes)))
	if v.Excess() > w.excess {
		r.HighBlocks, w.excess = r.HighBlocks+1, v.Excess()
	}
	for _, event := range v.effects.Game {
		if braked, ok := event.(game.Braked); ok {
			r.Brakes, r.BrakedBlocks, r.Debt = r.Brakes+1, r.BrakedBlocks+braked.Blocks, braked.Stake.Debt
		}
	}
}

func (w *drillWatch) measureOvertime(v *ledgerView) {
	weight, _ := v.Backlog()
	o := w.result.Overtime
	if o.Backlog == 0 && w.wave != nil && w.wave.Wave == siege.Crowd {
		o.Backlog = weight
	}
	if o.Full == 0 && (v.Backlogged() || v.Game().Sealed() >= uint64(v.Game().Params().Open)) {
		o.Full = weight
		w.Progress("Block %d: the backlog is full, at a weight of %d.", v.effects.Height, weight)
	}
}

func (w *drillWatch) restart(node *devnet.Node) error {
	back := time.Now().Add(downBlocks * w.cluster.Genesis.BlockTime())
	node.Kill()
	if waitUntil(w.ctx, back) != nil {
		return nil // the drill is over
	}
	return node.Start()
}

// sample also chills the verifier's files, so that it reads from the disk all that it has not kept in its own memory.
func (w *drillWatch) sample() error {
	text, _ := metricsOf(w.ctx, w.cluster.Verifiers[0]) // the verifier may have been killed
	w.read(text)
	if w.files == "" {
		return nil
	}
	w.mu.Lock()
	every := w.cluster.Genesis.Limits.BatchBlocks
	needed := min(w.shadowed*every, w.height-min(w.height, 3*every)) // by the liars, or after a restart
	w.mu.Unlock()
	spilled, err := w.spill.tend(needed, w.operator.next.Load().height)
	if err != nil {
		return err
	}
	chill(w.files)
	disk := (bytesUnder(w.files) + spilled) >> 20
	w.mu.Lock()
	defer w.mu.Unlock()
	w.result.VerifierDiskMB = max(w.result.VerifierDiskMB, disk)
	return nil
}

func (w *drillWatch) read(metrics string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := &w.result
	w.loaded = false
	for _, height := range numbersIn(metrics, heightMetric) {
		w.height, w.loaded = uint64(height[0]), true
	}
	for _, rss := range numbersIn(metrics, rssMetric) {
		w.rssMB = int64(rss[0]) >> 20
		r.VerifierRSSMB = max(r.VerifierRSSMB, w.rssMB)
	}
	for _, cores := range numbersIn(metrics, coresMetric) {
		r.VerifierCores = int(cores[0])
	}
	for _, started := range numbersIn(metrics, startedMetric) {
		if w.started != 0 && started[0] > w.started && r.Blocks > 0 {
			r.Restarts++
		}
		w.started = max(w.started, started[0])
	}
}

func (w *drillWatch) finish(referee *referee) {
	g, r := w.cluster.Genesis, &w.result
	r.DisputeFigures = &referee.DisputeFigures
	r.FalseRootsRemoved += w.beaten
	r.CensoredClockBlocks = r.HonestClockMaxBlocks + censorsDelay(g.Game, len(g.Validators))
	for _, node := range w.cluster.Of(deploy.Verifier) {
		r.VerifierRSSMB = max(r.VerifierRSSMB, node.PeakRSS()>>20)
	}
	edition, width := g.Setup().Edition, uint32(math.Ceil(w.gain())) // a width is drilled with turns and without
	operator, liars := WholeDrill(edition, width)
	for _, other := range slowest(edition, width) {
		if other.Attack == w.Hostile.Attack {
			operator = other
		}
	}
	r.Eased = []string{}
	ease := func(when bool, how string) {
		if when {
			r.Eased = append(r.Eased, how)
		}
	}
	ease(w.Hostile.Attack != operator.Attack || w.Hostile.Tricks != operator.Tricks, "the attack was not the slowest known")
	ease(w.Hostile.Swell < operator.Swell || g.Opening.Accounts < drillAccounts || r.Cells < g.WorstCells(g.Room)/2, "the state was smaller")
	ease(w.Liars.Mob < liars.Mob || w.Liars.Apart < liars.Apart || w.Liars.Crowd < liars.Crowd, "there were fewer liars")
	ease(w.Liars.Batches < liars.Batches || w.Liars.Delay < liars.Delay, "the liars did not span a window")
	ease(g.BlockTime() > drillBlockTime, "blocks came more slowly")
	ease(w.files == "" || !canChill(w.files), "the verifier's files stayed in memory")
	size := g.Limits.Size()
	ease(r.VerifierCores > size.Cores || r.MemoryGB > size.MemoryGB, "the verifier had more cores or memory than its caps are stated for")
}
