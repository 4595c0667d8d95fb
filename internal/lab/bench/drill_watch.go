package bench

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

const (
	// To pass, the verifier must keep within drillMaxLag blocks, and the blocks must be drillMinFill full.
	// It must also leave a third of each clock.
	drillMaxLag, drillMinFill = 100, 0.9
	drillReportBlocks         = 15
)

var (
	heightMetric  = regexp.MustCompile(`(?m)^quayside_verifier_height (\S+)$`)
	startedMetric = regexp.MustCompile(`(?m)^process_start_time_seconds (\S+)$`)
	rssMetric     = regexp.MustCompile(`(?m)^process_resident_memory_bytes (\S+)$`)
)

// DrillResult is what [Drill] measured, from the first full block until the attack was decided.
type DrillResult struct {
	Seed   uint64         `json:"seed"`
	Attack hostile.Attack `json:"attack"`
	Caps   genesis.Floor  `json:"caps"`
	Floor  genesis.Floor  `json:"floor"`
	*DisputeFigures
	Overtime *Overtime `json:"overtime,omitempty"`

	Blocks     int `json:"blocks"`
	HighBlocks int `json:"high_blocks"`
	// The mean shares that blocks took of the caps that they had.
	WorkFill      float64 `json:"work_fill"`
	SignatureFill float64 `json:"signature_fill"`
	Fill          float64 `json:"fill"` // of whichever cap each block came nearest

	Brakes       int    `json:"brakes"`
	BrakedBlocks uint64 `json:"braked_blocks"`
	Debt         uint64 `json:"debt"`
	// LagMaxBlocks is the most that replay was behind the ledger. A verifier that is down stays where it was.
	LagMaxBlocks   uint64 `json:"lag_max_blocks"`
	Restarts       int    `json:"verifier_restarts"`
	VerifierRSSMB  int64  `json:"verifier_peak_rss_mb"`
	VerifierDiskMB int64  `json:"verifier_peak_disk_mb,omitempty"`
}

// Overtime is how much was undecided.
type Overtime struct {
	Backlog uint64 `json:"backlog"` // its weight, when the first false root came
	Full    uint64 `json:"full"`    // and when the ledger would take no more, or no more batches could be backed
}

func (r *DrillResult) String() string {
	return fmt.Sprintf("%v\n%d blocks of %s, %.0f%% full; %d were above the floor, and the verifier braked for %d, owing %d\n"+
		"it was restarted %d times, fell at most %d blocks behind, and took %d MB of memory and %d MB of disk",
		r.DisputeFigures, r.Blocks, r.Attack, 100*r.Fill, r.HighBlocks, r.BrakedBlocks, r.Debt,
		r.Restarts, r.LagMaxBlocks, r.VerifierRSSMB, r.VerifierDiskMB)
}

func (r *DrillResult) err(clock uint64) error {
	var failures []error
	if most := clock * 2 / 3; r.DisputeFigures != nil && r.HonestClockMaxBlocks > most {
		failures = append(failures, fmt.Errorf("the verifier used %d blocks of a clock of %d, and may use %d", r.HonestClockMaxBlocks, clock, most))
	}
	if r.LagMaxBlocks > drillMaxLag {
		failures = append(failures, fmt.Errorf("the verifier fell %d blocks behind, and must keep within %d", r.LagMaxBlocks, drillMaxLag))
	}
	if r.Fill < drillMinFill {
		failures = append(failures, fmt.Errorf("the drill proves nothing, since blocks were only %.0f%% full: give the operator and the ledger more cores", 100*r.Fill))
	}
	if o := r.Overtime; o != nil && (o.Full == 0 || float64(o.Backlog) < drillMinFill*float64(o.Full)) {
		failures = append(failures, errors.New("the drill proves nothing, since the liars came before the backlog was full: raise --batches"))
	}
	if r.Restarts == 0 {
		failures = append(failures, errors.New("the drill proves nothing, since the verifier was not restarted"))
	}
	return errors.Join(failures...)
}

// drillWatch acts after each block that the referee has seen, and leaves all waiting to tasks.
type drillWatch struct {
	ctx      context.Context
	tasks    *errgroup.Group
	cluster  *devnet.Cluster // with no nodes, if they are not the drill's own
	operator *drillOperator
	delay    uint64 // of the liars
	rest     func() // stops the operator, so that overtime can end
	progress func(format string, args ...any)

	killed  bool
	elapsed uint64     // blocks since the first full one
	mu      sync.Mutex // guards the rest
	height  uint64     // the verifier's, when it last answered
	started float64
	excess  uint64 // the ledger's
	DrillResult
}

func (w *drillWatch) block(r *referee, v *ledgerView) {
	had, now := w.operator.next.Load(), v.effects.Height
	w.operator.observe(v.State, v.effects.Lanes[ledger.GameLane].Bytes+v.effects.Lanes[ledger.OrdinaryLane].Bytes)
	if r.decided(v.Game()) {
		return
	}
	w.tasks.Go(w.sample)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.Blocks == 0 && len(v.effects.Frames) == 0 {
		return
	}
	if w.Overtime == nil || w.Overtime.Full == 0 {
		w.measure(v, had)
	}
	if w.Overtime != nil {
		w.measureOvertime(r, v)
	}
	w.elapsed++
	lag := now - min(now, w.height)
	w.LagMaxBlocks = max(w.LagMaxBlocks, lag)
	if now%drillReportBlocks == 0 {
		w.progress("Block %d: blocks are %.0f%% full, and %d were high. The verifier is %d behind, has braked through %d, and has used %d of its clock.",
			now, 100*w.Fill, w.HighBlocks, lag, v.Game().BrakedThrough(), r.HonestClockMaxBlocks)
	}
	if !w.killed && w.timeToKill(r.deepest, v.Game().Params()) {
		w.killed = true
		if nodes := w.cluster.Of(deploy.Verifier); len(nodes) > 0 {
			w.progress("Block %d: killing the verifier, %d moves into %d duels.", now, r.HonestMoves, r.HonestDuelsMax)
			w.tasks.Go(func() error { return w.restart(nodes[0]) })
		} else if w.Restarts == 0 {
			w.progress("Block %d: kill the verifier now, and start it again.", now)
		}
	}
}

// timeToKill waits until duels are inside their frames, so that the verifier must rebuild
// every witness. If the liars never go so deep, it waits for most of a window after they come.
func (w *drillWatch) timeToKill(deepest int, p game.Params) bool {
	return deepest >= p.Splits-1 || w.elapsed >= w.delay+p.Window*5/6
}

func (w *drillWatch) measure(v *ledgerView, had *nextBlock) {
	var load ledger.Load
	for _, f := range v.effects.Frames {
		load = load.Plus(ledger.LoadOf(f.Kind, f.Bytes))
	}
	w.Blocks++
	mean := func(of *float64, share float64) { *of += (share - *of) / float64(w.Blocks) }
	work, signatures := float64(load.Work)/float64(had.caps.Work), float64(load.Signatures)/float64(had.caps.Signatures)
	mean(&w.WorkFill, work)
	mean(&w.SignatureFill, signatures)
	mean(&w.Fill, max(work, signatures, float64(v.effects.Lanes[ledger.DataLane].Bytes)/float64(had.bytes)))
	if v.Excess() > w.excess {
		w.HighBlocks, w.excess = w.HighBlocks+1, v.Excess()
	}
	for _, event := range v.effects.Game {
		if braked, ok := event.(game.Braked); ok {
			w.Brakes, w.BrakedBlocks, w.Debt = w.Brakes+1, w.BrakedBlocks+braked.Blocks, braked.Stake.Debt
		}
	}
}

func (w *drillWatch) measureOvertime(r *referee, v *ledgerView) {
	weight, _ := v.Backlog()
	if w.Overtime.Backlog == 0 && r.FalseRootsAdmitted > 0 {
		w.Overtime.Backlog = weight
	}
	if w.Overtime.Full == 0 && (v.Backlogged() || v.Game().Sealed() >= uint64(v.Game().Params().Open)) {
		w.Overtime.Full = weight
		w.progress("Block %d: the backlog is full, at a weight of %d.", v.effects.Height, weight)
		w.rest()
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

func (w *drillWatch) sample() error {
	text, _ := metricsOf(w.ctx, w.cluster.Verifiers[0]) // the verifier may have been killed
	var disk int64
	for _, node := range w.cluster.Of(deploy.Verifier) {
		disk = bytesUnder(node.DataDir())
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.VerifierDiskMB = max(w.VerifierDiskMB, disk>>20)
	for _, height := range numbersIn(text, heightMetric) {
		w.height = uint64(height[0])
	}
	for _, rss := range numbersIn(text, rssMetric) {
		w.VerifierRSSMB = max(w.VerifierRSSMB, int64(rss[0])>>20)
	}
	for _, started := range numbersIn(text, startedMetric) {
		if w.started != 0 && started[0] > w.started && w.Blocks > 0 {
			w.Restarts++
		}
		w.started = max(w.started, started[0])
	}
	return nil
}
