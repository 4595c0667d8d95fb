package bench

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/lab/siege"
)

const (
	// To pass, the verifier must keep within drillMaxLag blocks and its memory, and leave a third of each clock.
	drillMaxLag = 100
	// Once the liars are out it must come within drillInStep blocks, or take at most drillMaxPace of a block time for each.
	drillInStep, drillMaxPace = 3, 0.95
	// The drill itself must reach drillMinFill of the caps, and of the work and the moves that it meant to cause.
	drillMinFill = 0.9
	// drillValidators is the fewest whose censors are allowed for.
	drillValidators = 7
)

// DrillResult is what [Drill] measured, from the first full block until the verifier had caught up after the last liar.
// It does not wait for every window, so a false root counts as removed once all its backers are out.
type DrillResult struct {
	Seed   uint64         `json:"seed"`
	Attack hostile.Attack `json:"attack"`
	Tricks hostile.Tricks `json:"tricks"`
	Caps   genesis.Floor  `json:"caps"`
	Floor  genesis.Floor  `json:"floor"`
	Cells  uint64         `json:"opening_cells"`
	// Eased lists the ways in which this was less than the whole drill.
	Eased []string `json:"eased"`
	*DisputeFigures
	// CensoredClockBlocks is the fullest clock, had censors and a full lane held each move for as long as they can.
	CensoredClockBlocks uint64         `json:"censored_clock_max_blocks"`
	Waves               []*WaveFigures `json:"waves"`
	Overtime            *Overtime      `json:"overtime,omitempty"`

	Blocks     int `json:"blocks"`
	HighBlocks int `json:"high_blocks"`
	// The mean shares that blocks took of the caps that they had.
	WorkFill      float64 `json:"work_fill"`
	SignatureFill float64 `json:"signature_fill"`
	Fill          float64 `json:"fill"`          // of whichever cap each block came nearest
	WorkUsed      float64 `json:"work_used"`     // the share of the declared work that the rules did
	RootsChecked  int     `json:"roots_checked"` // of the verifier's, against the liars' own replay

	Brakes       int    `json:"brakes"`
	BrakedBlocks uint64 `json:"braked_blocks"`
	Debt         uint64 `json:"debt"`
	// LagMaxBlocks is the most that replay was behind the ledger. A verifier that is down stays where it was.
	LagMaxBlocks uint64 `json:"lag_max_blocks"`
	LagEndBlocks uint64 `json:"lag_end_blocks"`
	// Pace is the block times that it took for each block, after the last liar. One that is in step has 1.
	Pace           float64 `json:"pace"`
	Restarts       int     `json:"verifier_restarts"`
	VerifierCores  int     `json:"verifier_cores"`
	MemoryGB       int     `json:"verifier_memory_gb"` // that it may use
	VerifierRSSMB  int64   `json:"verifier_peak_rss_mb"`
	UnreachedMB    int64   `json:"unreached_state_mb"` // that the largest possible state would add
	VerifierDiskMB int64   `json:"verifier_peak_disk_mb,omitempty"`
}

// WaveFigures is what one wave of liars cost the verifier.
type WaveFigures struct {
	Wave        siege.Wave `json:"wave"`
	From        uint64     `json:"from_block"`
	To          uint64     `json:"to_block"`
	Liars       int        `json:"liars"`
	Batches     int        `json:"batches"`
	OnTarget    int        `json:"duels_on_target"` // that reached the heavy frame that they were aimed at
	Moves       int        `json:"honest_moves"`
	MovesWanted int        `json:"honest_moves_wanted"`
	WaitBlocks  uint64     `json:"honest_wait_max_blocks"`
	ClockBlocks uint64     `json:"honest_clock_max_blocks"`
	LagBlocks   uint64     `json:"lag_max_blocks"`
}

func (f *WaveFigures) String() string {
	return fmt.Sprintf("%s, blocks %d to %d: %d liars in %d batches cost %d moves; the slowest took %d blocks, the fullest clock %d, and replay fell %d behind",
		f.Wave, f.From, f.To, f.Liars, f.Batches, f.Moves, f.WaitBlocks, f.ClockBlocks, f.LagBlocks)
}

// Overtime is how much was undecided.
type Overtime struct {
	Backlog uint64 `json:"backlog"` // its weight, when the crowd came
	Full    uint64 `json:"full"`    // and when the ledger would take no more, or no more batches could be backed
}

// censorsDelay returns the most that faulty validators and the liars' own moves can add to a clock (GAME-2).
// The drill's ledger takes each move in the next block, so the sum is what the worst ledger would show.
func censorsDelay(p game.Params, validators int) uint64 {
	return uint64(p.MovesPerSide()) * (p.MaxWait(game.Ledger{Validators: max(validators, drillValidators)}) - 1)
}

func (r *DrillResult) String() string {
	lines := []string{fmt.Sprintf("%v, or %d with censors", r.DisputeFigures, r.CensoredClockBlocks)}
	for _, wave := range r.Waves {
		lines = append(lines, "  "+wave.String())
	}
	lines = append(lines,
		fmt.Sprintf("%d blocks of %s, %.0f%% full; %d were above the floor, and the verifier braked for %d, owing %d",
			r.Blocks, r.Attack, 100*r.Fill, r.HighBlocks, r.BrakedBlocks, r.Debt),
		fmt.Sprintf("it had %d cores, was restarted %d times, fell at most %d blocks behind, and took %d MB of memory and %d MB of disk",
			r.VerifierCores, r.Restarts, r.LagMaxBlocks, r.VerifierRSSMB, r.VerifierDiskMB))
	if len(r.Eased) > 0 {
		lines = append(lines, "this was not the whole drill, so it sets no cap: "+strings.Join(r.Eased, "; "))
	}
	return strings.Join(lines, "\n")
}

func (r *DrillResult) err(clock uint64) error {
	var failures []error
	fail := func(when bool, format string, args ...any) {
		if when {
			failures = append(failures, fmt.Errorf(format, args...))
		}
	}
	most := clock * 2 / 3
	fail(r.CensoredClockBlocks > most, "with censors the verifier would have used %d blocks of a clock of %d, and may use %d", r.CensoredClockBlocks, clock, most)
	fail(r.LagMaxBlocks > drillMaxLag, "the verifier fell %d blocks behind, and must keep within %d", r.LagMaxBlocks, drillMaxLag)
	fail(r.LagEndBlocks > drillInStep && r.Pace > drillMaxPace,
		"the verifier was not catching up: it took %.2f block times for each block, and may take %.2f", r.Pace, drillMaxPace)
	memoryGB := float64((r.VerifierRSSMB+r.UnreachedMB)<<20) / 1e9
	fail(memoryGB > float64(r.MemoryGB), "with the largest state the verifier would have taken %.1f GB of memory, and may use %d GB", memoryGB, r.MemoryGB)

	const void = "the drill proves nothing, since "
	fail(r.Fill < drillMinFill, void+"blocks were only %.0f%% full: give the operator and the ledger more cores", 100*r.Fill)
	fail(r.WorkUsed < drillMinFill && r.Attack != hostile.Young, void+"only %.0f%% of the work was done", 100*r.WorkUsed)
	for _, w := range r.Waves {
		fail(float64(w.Moves) < drillMinFill*float64(w.MovesWanted), void+"the wave %q ended after only %d of %d moves", w.Wave, w.Moves, w.MovesWanted)
		fail(float64(w.OnTarget) < drillMinFill*float64(w.Liars), void+"only %d of %d duels of the wave %q reached their frames", w.OnTarget, w.Liars, w.Wave)
	}
	o := r.Overtime
	fail(o != nil && (o.Full == 0 || float64(o.Backlog) < drillMinFill*float64(o.Full)), void+"the liars came before the backlog was full: raise --batches")
	fail(r.Restarts == 0, void+"the verifier was not restarted")
	return errors.Join(failures...)
}
