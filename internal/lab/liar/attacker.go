package liar

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

// The attacker runs on the goroutine that follows the ledger. Only computing
// moves and sending happen beside it.
type attacker struct {
	Config
	*world
	up        *ledgerclient.Client
	key       game.Key
	thief     thief
	truth     cast.Story
	startedAt uint64 // the first block after the attack began

	gang    *cast.Gang // once a batch has been chosen
	parts   []*part    // by stake: one for each liar, and then the richer ones' second
	fromAt  uint64     // the first block after which the gang plays
	forgery *forgery
	theft   *ledger.Payout
	outbox

	running sync.WaitGroup
	mu      sync.Mutex // guards what sending writes to the report
	report  Report
	tally   *tally
}

// A part is one liar's story, which is blank until its batch has been replayed.
type part struct{ cast.Story }

func (p *part) Claim(batch uint64) (game.Entry, bool) {
	if p.Story == nil {
		return game.Entry{}, false
	}
	return p.Story.Claim(batch)
}

func newAttacker(cfg Config, up *ledgerclient.Client, w *world, money func(uint16, uint64) string) *attacker {
	public, _ := cfg.Key.Public().(ed25519.PublicKey)
	a := &attacker{
		Config: cfg, world: w, up: up, key: game.Key(public), thief: thief{[32]byte(public), money},
		truth:  cast.Truth{Trace: &memo{trace: w.trace}, Roots: w.engine.Root},
		outbox: newOutbox(), report: Report{Refusals: map[string]int{}},
	}
	a.tally = newTally(a.key, a.isTrue)
	return a
}

func (a *attacker) block(ctx context.Context, effects *ledger.Effects) error {
	a.observe(effects)
	if a.ledger.OpenFrames()+len(a.ledger.InboxWaiting()) > 0 { // also in blocks that it is too late to act on
		a.busyAt = effects.Height
	}
	var sealed *batch
	if !a.hasReplayedEnough() {
		var err error
		if sealed, err = a.apply(effects); err != nil {
			return err
		}
	}
	if sealed != nil {
		if root, _ := a.engine.Root(sealed.number); a.OnRoot != nil {
			a.OnRoot(sealed.number, root)
		}
		if err := a.makeUp(sealed); err != nil {
			return fmt.Errorf("making up a lie about batch %d: %w", sealed.number, err)
		}
	}
	if effects.Height < a.startedAt {
		return nil // catching up: the key may not even have its funds yet
	}
	if effects.Height == a.startedAt {
		if err := a.checkFunds(); err != nil {
			return err
		}
	}
	s := a.ledger.Game()
	if a.gang != nil && s.Final().Batch >= a.gang.LastBatch() && len(player.Retire(s, a.key)) == 0 {
		a.tryTheft(ctx)
		return errFinished
	}
	if effects.Height+a.Lead >= a.up.Tip().Height || effects.Height%resendBlocks == 0 && a.gang != nil {
		a.act(ctx, s)
	}
	return nil
}

func (a *attacker) hasReplayedEnough() bool {
	return a.Frugal && a.gang != nil && a.open.number > a.lastBatch()
}

// lastBatch returns the last batch, so far, of the last period that the gang backs.
func (a *attacker) lastBatch() uint64 {
	last, _ := a.ledger.LastOf(a.gang.LastBatch())
	return max(last.Number, a.gang.LastBatch())
}

func (a *attacker) checkFunds() error {
	p := a.ledger.Game().Params()
	gang, has := a.Config.gang(), a.ledger.Balance(ledger.Address(a.key), genesis.BondAsset)
	if has/p.MinBond < gang.Bonds() {
		return fmt.Errorf("key %s has %s on the ledger, which is too little for %d stakes when a bond is %s",
			a.key, a.thief.money(0, has), gang.Count, a.thief.money(0, p.MinBond))
	}
	return nil
}

// fits reports whether the attack may begin at a batch that has just been replayed.
func (a *attacker) fits(b *batch) bool {
	if a.Batch != 0 {
		return b.number == a.Batch
	}
	return a.ledger.Height()+a.ledger.Game().Params().PaceWindow()/2 > a.startedAt
}

// makeUp prepares the lies about a batch.
func (a *attacker) makeUp(b *batch) error {
	if a.gang == nil && a.fits(b) {
		if err := a.begin(b); err != nil {
			return err
		}
	}
	switch {
	case a.gang == nil || b.number > a.lastBatch():
	case a.forgery == nil && (a.Spread || b.number == a.Batch):
		return a.diverge(b)
	case a.forgery != nil && b.number > a.Batch:
		a.forgery.extend(b)
		if a.ledger.Game().PeriodOf(b.number).First <= a.Batch {
			a.planTheft()
		}
	}
	return nil
}

func (a *attacker) begin(b *batch) (err error) {
	if forge := forgers[a.Lie]; forge != nil {
		if p := forge(b, a.thief); p != nil {
			a.forgery, err = a.forge(b, p, a.truth)
		}
		if err == nil && a.forgery == nil && a.Batch != 0 {
			err = fmt.Errorf("it has nothing to tell the lie %q with", a.Lie)
		}
		if a.forgery == nil {
			return err
		}
		a.keepsState = false
		a.announce(a.forgery.claim)
		a.planTheft()
	}
	a.Batch, a.fromAt = b.number, a.ledger.Height()+a.Delay
	gang := a.Config.gang()
	a.parts = make([]*part, gang.Count)
	for i := range a.parts {
		a.parts[i] = new(part)
		if a.forgery != nil {
			a.parts[i].Story = a.forgery
		}
	}
	a.gang = cast.NewGang(a.ledger.Game(), a.key, gang, a.truth, func(i int) cast.Story { return a.parts[i] })
	return nil
}

// diverge gives a story to each liar whose first batch is b.
func (a *attacker) diverge(b *batch) error {
	places, err := a.placesIn(b)
	if err != nil {
		return err
	}
	var starting, seconds []*part
	for i, p := range a.parts {
		switch first, _ := a.Span(i); {
		case first != b.number:
		case i < a.Count || len(starting) == 0:
			starting = append(starting, p)
		default:
			seconds = append(seconds, p)
		}
	}
	r := rand.New(rand.NewPCG(a.Seed, b.number))
	r.Shuffle(len(starting), func(i, j int) { starting[i], starting[j] = starting[j], starting[i] })
	for nth, p := range starting {
		at, story := places.choose(a.Lie, nth, len(starting), r)
		lie := cast.Divergence{Story: a.truth, Steps: places.steps, At: at, Salt: r.Uint64()}
		if a.Chained {
			lie.Orphans = b.number + 1
		}
		p.Story = lie
		entry, _ := lie.Claim(b.number)
		a.announce(Claim{Batch: b.number, Root: entry.Root, Position: at, Story: story})
	}
	for nth, p := range seconds {
		p.Story = starting[nth%len(starting)].Story
	}
	return nil
}

func (a *attacker) announce(c Claim) {
	if len(a.report.Claims) < reportedClaims {
		a.report.Claims = append(a.report.Claims, c)
		a.Log.Info("made up a lie", "batch", c.Batch, "root", c.Root.Short(), "step", c.Position, "lie", c.Story)
	}
	if a.OnClaim != nil {
		a.OnClaim(c)
	}
}

func (a *attacker) isTrue(batch uint64, root merkle.Hash) bool {
	own, known := a.engine.Root(batch)
	return !known || own == root
}

// observe counts what a block did to the attack. It runs before the block is replayed.
func (a *attacker) observe(effects *ledger.Effects) {
	if effects.Height < a.startedAt {
		return
	}
	r := &a.report
	for _, event := range effects.Game {
		a.tally.add(r, event)
		switch e := event.(type) {
		case game.Finalized:
			if a.gang != nil && e.Batch >= a.Batch {
				a.Log.Info("a batch is final", "batch", e.Batch, "root", e.Root.Short(), "true", a.isTrue(e.Batch, e.Root))
			}
		case game.Out:
			if a.tally.stakes[e.Stake.ID] && a.Count <= reportedClaims {
				a.Log.Info("a liar is out", "stake", e.Stake.ID, "by", e.Stake.Out.String(), "block", effects.Height)
			}
		}
	}
	for _, p := range effects.Payments {
		r.PayoutsPaid += count(!p.Void && a.theft != nil && p.Cell() == a.theft.Cells[0])
	}
	for _, tx := range effects.Txs {
		if _, ok := tx.Body.(*ledger.Play); ok && a.gang != nil {
			r.IllegalTaken += count(a.landed(tx.Raw))
		}
	}
}
