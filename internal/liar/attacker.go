package liar

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/game"
	"github.com/tidewell/quayside/internal/liar/cast"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/player"
	"github.com/tidewell/quayside/internal/uplink"
)

// reportedClaims bounds Report.Claims.
const reportedClaims = 8

// The attacker runs on the goroutine that follows the ledger. Only computing
// moves and sending happen beside it.
type attacker struct {
	Config
	*world
	up        *uplink.Client
	key       game.Key
	thief     thief
	truth     cast.Story
	startedAt uint64 // the first block after the attack began

	gang    *cast.Gang // once a batch has been chosen
	parts   []*part    // by liar
	forgery *forgery
	theft   *chain.Payout
	outbox

	running sync.WaitGroup
	mu      sync.Mutex // guards what sending writes to the report
	report  Report
}

// A part is one liar's story, which is blank until its batch has been replayed.
type part struct{ cast.Story }

func (p *part) Claim(batch uint64) (game.Entry, bool) {
	if p.Story == nil {
		return game.Entry{}, false
	}
	return p.Story.Claim(batch)
}

func newAttacker(cfg Config, up *uplink.Client, w *world, money func(uint8, uint64) string) *attacker {
	public, _ := cfg.Key.Public().(ed25519.PublicKey)
	return &attacker{
		Config: cfg, world: w, up: up, key: game.Key(public), thief: thief{[32]byte(public), money},
		truth:  cast.Truth{Trace: w.trace, Roots: w.engine.Root},
		outbox: newOutbox(), report: Report{Refusals: map[string]int{}},
	}
}

func (a *attacker) block(ctx context.Context, effects *chain.Effects) error {
	a.observe(effects)
	sealed, err := a.apply(effects)
	if err != nil {
		return err
	}
	if sealed != nil {
		if err := a.makeUp(sealed); err != nil {
			return fmt.Errorf("making up a lie about batch %d: %w", sealed.number, err)
		}
	}
	if effects.Height < a.startedAt {
		return nil // catching up: the key may not even have its funds yet
	}
	if has, needs := a.ledger.Balance(chain.Address(a.key), 0), a.Funds(); effects.Height == a.startedAt && has < needs {
		return fmt.Errorf("key %s has %s on the ledger, and its stakes need %s", a.key, a.thief.money(0, has), a.thief.money(0, needs))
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

// fits reports whether the attack may begin at a batch that has just been replayed.
func (a *attacker) fits(b *batch) bool {
	if a.Batch != 0 {
		return b.number == a.Batch
	}
	return a.ledger.Height()+a.Genesis.Game.Window/2 > a.startedAt
}

// makeUp prepares the lies about a batch.
func (a *attacker) makeUp(b *batch) error {
	if a.gang == nil && a.fits(b) {
		if err := a.begin(b); err != nil {
			return err
		}
	}
	switch {
	case a.gang == nil || b.number > a.gang.LastBatch():
	case a.forgery == nil && (a.Spread || b.number == a.Batch):
		return a.diverge(b)
	case a.forgery != nil && b.number > a.Batch:
		a.forgery.extend(b)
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
	a.Batch, a.parts = b.number, make([]*part, a.Count)
	for i := range a.parts {
		if a.parts[i] = new(part); a.forgery != nil {
			a.parts[i].Story = a.forgery
		}
	}
	a.gang = cast.NewGang(a.ledger.Game(), a.key, a.Attack, a.truth, func(i int) cast.Story { return a.parts[i] })
	return nil
}

// diverge gives a story to each liar whose first batch is b.
func (a *attacker) diverge(b *batch) error {
	places, err := a.placesIn(b)
	if err != nil {
		return err
	}
	var starting []*part
	for i, p := range a.parts {
		if first, _ := a.Span(i); first == b.number {
			starting = append(starting, p)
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

// observe counts what a block did to the attack. It runs before the block is replayed.
func (a *attacker) observe(effects *chain.Effects) {
	r := &a.report
	isTrue := func(batch uint64, root merkle.Hash) bool {
		own, known := a.engine.Root(batch)
		return !known || own == root
	}
	for _, event := range effects.Game {
		switch e := event.(type) {
		case game.Backed:
			r.Admitted += count(e.Owner == a.key && !isTrue(e.Batch, e.Root))
		case game.Removed:
			r.Removed += count(e.Owner == a.key)
		case game.Finalized:
			r.Final += count(!isTrue(e.Batch, e.Root))
			if a.gang != nil && e.Batch >= a.Batch {
				a.Log.Info("a batch is final", "batch", e.Batch, "root", e.Root.Short(), "true", isTrue(e.Batch, e.Root))
			}
		case game.Out:
			if e.Stake.Owner == a.key && a.Count <= reportedClaims {
				a.Log.Info("a liar is out", "stake", e.Stake.ID, "by", e.Stake.Out.String(), "block", effects.Height)
			}
		case game.Split:
			r.Moves += count(e.Duel.Splitter().Owner == a.key)
		case game.Stepped:
			r.Moves += count(e.Duel.Mover().Owner == a.key)
		case game.Forfeited:
			if e.Stake.Owner == a.key {
				r.Lost += e.Stake.Amount
			}
		}
	}
	for _, p := range effects.Payments {
		r.PayoutsPaid += count(!p.Void && a.theft != nil && p.Cell() == a.theft.Cells[0])
	}
	for _, tx := range effects.Txs {
		if _, ok := tx.Body.(*chain.Play); ok && a.gang != nil {
			r.IllegalTaken += count(a.landed(tx.Raw))
		}
	}
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
