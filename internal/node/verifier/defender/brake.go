package defender

import (
	"cmp"
	"context"
	"time"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// minBrakeLook keeps the watch on replay's lag cheap when blocks are short, and minPacePatience lets nodes answer then.
const minBrakeLook, minPacePatience = 10 * time.Millisecond, 200 * time.Millisecond

// brakeman holds the ledger to its floor while replay is behind. It runs from the node's
// start and waits for no other stage, since it is needed just when they are slow.
type brakeman struct {
	*Defender
	braker player.Braker
	// start stands for replay's place until the node has loaded its state.
	start *player.Pace
	// spoke is the tip at this node's last heartbeat, or at its start. Only a later heartbeat is sure to be another machine's.
	spoke uint64
	heard uint64 // the latest that was
	// reached says that enough validators answered the last swap.
	reached bool
}

func (d *Defender) brake(ctx context.Context) error {
	b := &brakeman{Defender: d}
	for clock.Sleep(ctx, max(d.Genesis.BlockTime()/2, minBrakeLook)) {
		b.look(ctx)
		d.Braking.Store(b.braker.Braking)
	}
	return ctx.Err()
}

func (b *brakeman) look(ctx context.Context) {
	if view := b.Ledger.Get(); view != nil && view.LacksImage { // no brake would let its replay catch up
		b.braker.Braking = false
		return
	}
	pace, known := b.pace(ctx)
	params, tag, able := b.means(pace.Bond)
	if !known {
		return
	}
	b.swapHeartbeats(ctx, params, pace)
	pace.Standby = b.heard
	if !able {
		return
	}
	brake := b.braker.Step(params, pace)
	if brake == nil || pace.Sure && brake.Through <= pace.BrakedThrough {
		return
	}
	brake.Tag, brake.Most = tag, b.most()
	ctx, cancel := b.patience(ctx)
	defer cancel()
	if err := b.Up.Submit(ctx, ledger.Sign(b.cfg.Key, b.Up.Eras.List().Newest().SigningID, &ledger.Play{Tx: brake})); err != nil {
		b.Log.Debug("the ledger did not take a brake", "through", brake.Through, "error", err)
	}
}

// most returns the key's limit, once the chain is known to take a brake that names one.
func (b *brakeman) most() uint64 {
	if view := b.Ledger.Get(); retired.Edition(b.Genesis.Image) >= 3 || view != nil && view.Edition3 {
		return b.cfg.Stake
	}
	return 0
}

// swapHeartbeats says that this node keeps up, if it does. Otherwise it asks when a standby last said so.
func (b *brakeman) swapHeartbeats(ctx context.Context, params game.Params, pace player.Pace) {
	ctx, cancel := b.patience(ctx)
	defer cancel()
	beat := ledgerclient.Heartbeat{Chain: b.ID, Key: keyfile.Public(b.cfg.Key)}
	keepsUp := pace.KeepsUp(params)
	if keepsUp && pace.Tip < b.spoke+player.HeartbeatLife(params)/3 {
		return
	}
	// If its moves reached only faulty validators, its word would keep the others from braking and defend nothing.
	if keepsUp && b.reached && b.canDefend() {
		beat = beat.Signed(b.cfg.Key, pace.Tip)
	}
	if keepsUp || b.spoke == 0 {
		b.spoke = pace.Tip
	}
	heard, reached := b.Up.SwapHeartbeat(ctx, beat)
	b.reached = reached
	if heard > b.spoke {
		b.heard = max(b.heard, heard)
	}
}

func (b *brakeman) canDefend() bool {
	h, view, c := b.Head.Get(), b.Ledger.Get(), b.Standing()
	if h == nil || h.Diverged() || c == nil || b.Engine.Unsurveyed(view.Final.Batch) > 0 {
		return false
	}
	return cmp.Or(c.Trouble, c.Shortage, c.Delay) == ""
}

func (b *brakeman) patience(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, max(b.Genesis.BlockTime()/2, b.PacePatience))
}

// pace asks the ledger only while replay is behind.
func (b *brakeman) pace(ctx context.Context) (player.Pace, bool) {
	h := b.Head.Get()
	if h != nil && b.start != nil { // only now does it know how far behind it has started
		b.start, b.braker = nil, player.Braker{Braking: b.braker.Braking}
	}
	if h == nil { // nothing else keeps the tip fresh yet
		asking, cancel := b.patience(ctx)
		b.Up.Statuses(asking)
		cancel()
	} else if pace := (player.Pace{Tip: b.Up.Tip().Height, Replayed: h.Height}); pace.InStep() {
		return pace, b.Contact.Called.Load() // until then the tip may be only the blocks that it has fetched
	}
	ctx, cancel := b.patience(ctx)
	defer cancel()
	told, answered := b.Up.Pace(ctx)
	pace := player.Pace{Tip: b.Up.Tip().Height, Excess: told.Excess, BrakedThrough: told.BrakedThrough, Bond: told.Bond, Sure: told.Sure}
	switch {
	case h != nil: // if a flood keeps the nodes from answering, the blocks followed must do
		pace.Excess, pace.Replayed, pace.ExcessReplayed = max(pace.Excess, b.Ledger.Get().Excess), h.Height, h.Excess
	case !answered || pace.Tip == 0:
		return pace, false
	case b.start != nil:
		pace.Replayed, pace.ExcessReplayed = b.start.Tip, b.start.Excess
	default:
		b.start = &pace
		return pace, false
	}
	return pace, true
}

// means returns what a brake is made from, and whether the node may send one. A brake
// can lock a stake, so a node that knows that it must not lock one sends none.
func (b *brakeman) means(bond uint64) (params game.Params, tag uint32, able bool) {
	params, view := b.Genesis.Game, b.Ledger.Get()
	if view != nil {
		params = view.Params
	}
	if params.Ranked() { // the chain may have moved since, and the ledger refuses a brake if it has not
		window := params.Window
		params = game.DefaultParams()
		params.Window, params.MinBond = window, 0
	}
	able = b.cfg.Stake == 0 || b.cfg.Stake >= cmp.Or(bond, params.MinBond) // a decree may have changed it since the node's last block
	c := b.Standing()
	if view == nil || c == nil {
		return params, 0, able
	}
	if view.Height+replica.StaleBlocks >= b.Up.Tip().Height {
		able = c.Staked > 0 || c.CanStake
	}
	b.braker.Braking = b.braker.Braking && able
	return params, c.NextTag, able
}
