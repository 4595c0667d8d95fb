package liar

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

const (
	// resendBlocks is how long a liar waits for a transaction before it sends it
	// again. A gang can have thousands waiting, too many to send every block.
	resendBlocks = 10
	// replayed is how many transactions from old blocks are kept to send again.
	replayed = 32
	// cheaters is how many duels a block get illegal moves.
	cheaters = 4
	// A chain with no data for idleBatches gets a deposit of plantedUnits.
	idleBatches  = 2
	plantedUnits = 10_000
	sendTimeout  = 10 * time.Second
)

// The outbox remembers what has been sent lately.
type outbox struct {
	backings map[backingName]uint64 // when each was sent
	answers  map[turnName]*answer
	old      [replayed][]byte
	seen     int                  // transactions that have passed through old
	illegal  map[merkle.Hash]bool // a few for each block of the attack

	plantedAt, busyAt uint64 // when the liar last used the inbox, and when data last waited for a batch
}

type backingName struct {
	tag         uint32
	first, last uint64
}

type turnName struct {
	duel  game.DuelID
	depth int
}

type answer struct {
	signed atomic.Pointer[[]byte] // once it is computed
	sentAt uint64
	due    uint64 // the last block after which the duel was seen to wait for it
}

func newOutbox() outbox {
	return outbox{backings: map[backingName]uint64{}, answers: map[turnName]*answer{}, illegal: map[merkle.Hash]bool{}}
}

// landed notes a game transaction in a block, and reports whether it was one that should have been refused.
func (o *outbox) landed(raw []byte) bool {
	o.old[o.seen%replayed] = bytes.Clone(raw)
	o.seen++
	return o.illegal[merkle.Leaf(raw)]
}

func (a *attacker) sign(body ledger.Body) []byte {
	return ledger.Sign(a.Key, a.ledger.SigningID(), body)
}

// send does not wait: only a block is success, and the next one shows that.
func (a *attacker) send(ctx context.Context, refused func(*ledgerclient.RefusedError), txs ...[]byte) {
	if len(txs) == 0 {
		return
	}
	a.running.Go(func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sendTimeout)
		defer cancel()
		results := a.up.SubmitEach(ctx, txs...)
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, err := range results {
			if refusal, ok := errors.AsType[*ledgerclient.RefusedError](err); ok && refused != nil {
				refused(refusal)
			}
		}
	})
}

// act sends all that is due after a block.
func (a *attacker) act(ctx context.Context, s *game.State) {
	if a.gang == nil || a.ledger.Sealed() < a.gang.LastBatch() {
		a.plant(ctx)
	}
	if a.gang == nil || a.Together && s.Sealed() < a.gang.LastBatch() || s.Height() < a.fromAt {
		return
	}
	now := s.Height()
	var txs [][]byte
	maps.DeleteFunc(a.backings, func(_ backingName, sentAt uint64) bool { return now >= sentAt+resendBlocks })
	for _, back := range a.gang.Backings(s) {
		name := backingName{back.Tag, back.Entries[0].Batch, back.Entries[len(back.Entries)-1].Batch}
		if _, sent := a.backings[name]; !sent {
			a.backings[name], txs = now, append(txs, a.sign(&ledger.Play{Tx: back}))
		}
	}
	if s.Final().Batch >= a.gang.LastBatch() {
		for _, release := range player.Retire(s, a.key) {
			txs = append(txs, a.sign(&ledger.Play{Tx: release}))
		}
	}
	a.send(ctx, nil, append(txs, a.moves(ctx, s)...)...)
	a.cheat(ctx, s)
	if a.report.Admitted > 0 && (a.report.PayoutsTried == 0 || now%(5*resendBlocks) == 0) {
		a.tryTheft(ctx)
	}
}

// moves starts computing each move that will be due, and returns those to send now.
func (a *attacker) moves(ctx context.Context, s *game.State) (txs [][]byte) {
	now, p, records := s.Height(), s.Params(), a.records
	for _, turn := range a.gang.Turns(s) {
		name := turnName{turn.ID, turn.Depth}
		ans := a.answers[name]
		if ans == nil {
			ans = &answer{}
			a.answers[name] = ans
			if turn.Now {
				ans.sentAt = now // as soon as it is computed
			}
			a.running.Go(func() { a.compute(ctx, p, records, turn, ans) })
		}
		ans.due = now
		if signed := ans.signed.Load(); signed != nil && turn.Now && (ans.sentAt == 0 || now >= ans.sentAt+resendBlocks) {
			ans.sentAt, txs = now, append(txs, *signed)
		}
	}
	maps.DeleteFunc(a.answers, func(_ turnName, ans *answer) bool { return ans.due != now })
	return txs
}

func (a *attacker) compute(ctx context.Context, p game.Params, records ledger.Records, turn cast.Turn, ans *answer) {
	move, err := a.gang.Answer(p, turn)
	if err == nil {
		err = records.Complete(p, turn.Duel, move)
	}
	if err != nil {
		a.Log.Debug("a liar has no move", "duel", turn.ID, "depth", turn.Depth, "cause", err)
		return
	}
	signed := a.sign(&ledger.Play{Tx: move})
	ans.signed.Store(&signed)
	if turn.Now && ctx.Err() == nil {
		a.send(ctx, nil, signed)
	}
}

// cheat sends illegal transactions, and ones that have landed before.
func (a *attacker) cheat(ctx context.Context, s *game.State) {
	var txs [][]byte
	for _, tx := range a.gang.Cheats(s, cheaters) {
		txs = append(txs, a.sign(&ledger.Play{Tx: tx}))
	}
	if a.gang.Has(cast.Replay) {
		txs = append(txs, a.old[:min(a.seen, replayed)]...)
	}
	for _, tx := range txs {
		a.illegal[merkle.Leaf(tx)] = true
	}
	a.report.IllegalSent += len(txs)
	a.send(ctx, func(r *ledgerclient.RefusedError) { a.report.Refusals[r.Code]++ }, txs...)
}

// planTheft proves the invented withdrawal against the false root.
func (a *attacker) planTheft() {
	if a.Lie != InventedWithdrawal {
		return
	}
	store := a.forgery.shadow.State
	_, count := exchange.NewView(store).Outbox()
	if a.theft != nil { // a later batch has joined the lie's period
		count = a.theft.First + 1
	}
	at := state.Outbox + state.Index(count-1)
	a.theft = &ledger.Payout{Root: store.Root(), First: count - 1, Cells: []state.Cell{*store.Get(at)}, Proof: store.ProveRange(at, 1)}
}

// tryTheft asks for the invented withdrawal under the false root, and under the final one (fault B3).
func (a *attacker) tryTheft(ctx context.Context) {
	if a.theft == nil {
		return
	}
	disguised := *a.theft
	disguised.Root = a.ledger.Final().Root
	a.report.PayoutsTried += 2
	a.send(ctx, func(r *ledgerclient.RefusedError) {
		if a.report.PayoutRefusal == "" {
			a.report.PayoutRefusal = r.Message
			a.Log.Info("the ledger refused to pay the invented withdrawal", "cause", r.Message)
		}
	}, a.sign(a.theft), a.sign(&disguised))
}

// plant gives the liar something to lie about, through the inbox: a transfer from
// someone's account with a stranger's signature if that is the lie, and otherwise,
// on a chain with no traffic, a deposit.
func (a *attacker) plant(ctx context.Context) {
	now, limits := a.ledger.Height(), a.ledger.Limits()
	if a.plantedAt != 0 && now < a.plantedAt+limits.InboxBlocks+2*limits.BatchBlocks {
		return
	}
	var key exchange.Key
	forge := a.Lie == ForgedSignature && a.gang == nil
	if forge {
		a.engine.Read(func(_ uint64, head *state.Store) { key, forge = victim(exchange.NewView(head)) })
	}
	inbox := &ledger.Inbox{Sequence: a.ledger.Sequence(ledger.Address(a.key))}
	switch {
	case forge:
		stranger := ed25519.NewKeyFromSeed(a.key[:]) // the victim may be the liar's own account
		inbox.Forced = [][]byte{frame.Sign(stranger, a.ledger.SigningID(), frame.DomainForced, key.Index, key.NextForced, []frame.Op{stolenCent})}
	case now < max(a.busyAt, a.startedAt)+idleBatches*limits.BatchBlocks:
		return
	case a.Lie == WrongFill && a.gang == nil:
		a.Log.Info("waiting for a trade that could have gone to another order")
		inbox = nil
	default:
		a.Log.Info("the chain is idle, so the liar makes a deposit to have a batch to lie about")
		inbox.Deposits = []ledger.Deposit{{Account: frame.NewAccount, PublicKey: a.key, Amount: plantedUnits}}
	}
	a.plantedAt = now
	if inbox != nil {
		a.send(ctx, func(r *ledgerclient.RefusedError) { a.Log.Warn("the inbox refused the liar", "cause", r.Message) }, a.sign(inbox))
	}
}
