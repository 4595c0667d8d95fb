package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

const (
	depositsPerBlock = 4
	// Of each of three kinds: the first accounts, depositors' and recent signers'.
	sampledAccounts = 100
)

// books follows the ledger and runs the exchange's rules on what is posted. So
// the load knows every balance without asking a node. It takes the sequencers'
// signatures as good: if a verifier does not, the tally reports that.
type books struct {
	*run
	mu    sync.Mutex
	state *ledger.State
	rules *execute.Executor
	view  exchange.View

	running    bool
	found      Result // violations, deposits and the figures of blocks
	times      []time.Time
	frameBytes int
	signatures int
	deposited  []uint64
	signers    []uint64 // keys
}

func (r *run) openBooks() (*books, error) {
	s, err := ledger.New(r.Genesis)
	if err != nil {
		return nil, err
	}
	store := state.New()
	if _, err := exchange.Open(store, r.Genesis.Setup(), r.Population.Opening()); err != nil {
		return nil, fmt.Errorf("open the load's own books: %w", err)
	}
	// A copy is hashed, so that the books do not keep the hashes.
	hashed := store.Clone()
	root := hashed.Root()
	hashed.Release() // or the books would copy every page
	if root != r.Genesis.Opening.Root {
		return nil, errors.New("the chain did not open with these accounts: give the seed and the number of accounts that made it")
	}
	return &books{run: r, state: s, rules: execute.NewUnrecorded(store), view: exchange.NewView(store)}, nil
}

// catchUp waits until the books have the blocks that came before the load, so
// that none of those is measured. The first one bears the time of the genesis.
func (b *books) catchUp(ctx context.Context) error {
	b.ledger.Statuses(ctx)
	tip := max(b.ledger.Tip().Height, 1)
	return insist(ctx, patience, func(context.Context) error {
		b.mu.Lock()
		defer b.mu.Unlock()
		if height := b.state.Height(); height < tip {
			return fmt.Errorf("the load has read %d of the ledger's %d blocks", height, tip)
		}
		return nil
	})
}

func (b *books) begin() { b.setRunning(true) }
func (b *books) end()   { b.setRunning(false) }

func (b *books) setRunning(running bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.running = running
}

func (b *books) follow(ctx context.Context) {
	var submits sync.WaitGroup
	defer submits.Wait()
	err := b.ledger.Follow(ctx, 1, func(block ledgerclient.Block) error {
		b.mu.Lock()
		defer b.mu.Unlock()
		effects, err := block.Apply(b.state)
		if err != nil {
			return err
		}
		b.execute(effects)
		if !b.running {
			return nil
		}
		b.measure(block, effects)
		if b.Depositor != nil && b.now() < b.Duration {
			tx := b.deposit()
			submits.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, b.Genesis.BlockTime())
				defer cancel()
				_ = b.ledger.Submit(ctx, tx) // the next block sends it again, unless it is in
			})
		}
		return nil
	})
	b.fail(fmt.Errorf("follow the ledger: %w", err))
}

func (b *books) execute(e *ledger.Effects) {
	authentic := make([]bool, len(e.Frames))
	for i, placed := range e.Frames {
		authentic[i] = placed.Kind != frame.Forced || b.authentic(placed.Bytes)
		if b.Forged != nil && b.Forged(placed.Bytes) {
			authentic[i] = false
		}
	}
	b.rules.Run(e.Frames, authentic, nil)
	for _, payment := range e.Payments {
		if payment.Void {
			b.found.violate("escrow did not cover withdrawal %d in block %d", payment.Number, e.Height)
		}
	}
}

func (b *books) authentic(forced []byte) bool {
	tx, err := frame.ParseTx(forced)
	if err != nil || tx.Key >= b.view.KeyCount() {
		return false
	}
	return sig.Verify(b.view.PublicKey(tx.Key)[:], frame.AppendMessage(nil, b.signingID, frame.DomainForced, tx.Body), tx.Signature[:])
}

func (b *books) measure(block ledgerclient.Block, e *ledger.Effects) {
	b.times = append(b.times, block.Time)
	b.found.BlockTxsMax = max(b.found.BlockTxsMax, len(block.Txs))
	for _, tx := range e.Txs {
		switch body := tx.Body.(type) {
		case *ledger.Chunk:
			b.frameBytes += tx.Size()
		case *ledger.Inbox:
			if b.Depositor != nil && tx.Signer == keyfile.Public(b.Depositor) {
				b.found.Deposits += int64(len(body.Deposits))
				b.deposited = keepLast(b.deposited, body.Deposits[0].Account)
			}
		}
	}
	for _, placed := range e.Frames {
		if placed.Kind == frame.Sequenced {
			b.signatures += ledger.LoadOf(placed.Kind, placed.Bytes).Signatures
			reader := frame.NewReader(placed.Kind, placed.Bytes)
			if first := (frame.Entry{}); reader.Next(&first) {
				b.signers = keepLast(b.signers, first.Key)
			}
		}
	}
}

func keepLast(accounts []uint64, account uint64) []uint64 {
	return append(accounts[max(0, len(accounts)+1-sampledAccounts):], account)
}

// deposit returns the depositor's next transaction, the same until it is in a block.
func (b *books) deposit() []byte {
	inbox := &ledger.Inbox{Sequence: b.state.Sequence(keyfile.Public(b.Depositor))}
	random := rand.New(rand.NewPCG(inbox.Sequence, 0))
	for range depositsPerBlock {
		inbox.Deposits = append(inbox.Deposits, ledger.Deposit{Account: random.Uint64N(uint64(b.Population.Size())), Amount: 1 + random.Uint64N(50_000)})
	}
	return ledger.Sign(b.Depositor, b.signingID, inbox)
}

// check adds the ledger's figures to r, and checks the money and a sample of balances.
func (b *books) check(ctx context.Context, v *verifiers, r *Result) {
	b.mu.Lock()
	sample := slices.Clone(b.deposited)
	for _, index := range b.signers {
		// Only a key of the opening state has its account's number.
		if key, exists := b.view.Key(index); exists {
			sample = append(sample, key.Account)
		}
	}
	b.mu.Unlock()
	for account := range uint64(min(sampledAccounts, b.Population.Size())) {
		sample = append(sample, account)
	}
	slices.Sort(sample)
	for _, account := range slices.Compact(sample) {
		if err := b.compare(ctx, v, account, r); err != nil {
			r.Unchecked = append(r.Unchecked, fmt.Sprintf("the balances of account %d: %v", account, err))
			break
		}
		r.AccountsCompared++
	}

	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.checkMoney(); err != nil {
		r.violate("after block %d, %v", b.state.Height(), err)
	}
	r.Violations, r.Examples = r.Violations+b.found.Violations, append(r.Examples, b.found.Examples...)
	r.Deposits, r.BlockTxsMax = b.found.Deposits, b.found.BlockTxsMax
	r.BytesPerTx = float64(b.frameBytes) / float64(max(b.signatures, 1))
	for i := 1; i < len(b.times); i++ {
		interval := b.times[i].Sub(b.times[i-1]).Seconds() * 1000
		r.BlockIntervalMeanMs += interval / float64(len(b.times)-1)
		r.BlockIntervalMaxMs = max(r.BlockIntervalMaxMs, interval)
	}
}

// compare checks an account on every verifier, at the position of the books.
func (b *books) compare(ctx context.Context, v *verifiers, account uint64, r *Result) error {
	for node, client := range v.clients {
		err := insist(ctx, patience, func(ctx context.Context) error {
			b.mu.Lock()
			want, _ := b.view.Account(account)
			at := &api.Position{Height: b.state.Height(), Transactions: b.state.Posted()}
			b.mu.Unlock()
			got, err := client.GetAccount(ctx, &api.GetAccountRequest{Account: account, AtLeast: at})
			if err != nil {
				return err
			}
			if position := got.GetPosition().GetTransactions(); position > at.GetTransactions() {
				return fmt.Errorf("it is at transaction %d, and the load at %d", position, at.GetTransactions())
			}
			same := slices.EqualFunc(got.GetBalances(), want.Balances, func(g *api.Balance, w exchange.Balance) bool {
				return g.GetAsset() == uint32(w.Asset) && g.GetAvailable() == w.Available && g.GetHeld() == w.Held
			})
			if !same || got.GetOpenOrders()+got.GetEndedOrders() != uint64(want.OpenOrders) || got.GetPosition().GetTransactions() < at.GetTransactions() {
				r.violate("verifier %d gives account %d as %v, and the posted data as %+v at %v", node, account, got, want, at)
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("verifier %d: %w", node, err)
		}
	}
	return nil
}

// checkMoney holds that escrow is exactly what the exchange owes: its accounts'
// balances, withdrawals not yet paid, and deposits not yet credited.
func (b *books) checkMoney() error {
	listed := b.state.Catalog().Assets // the rules may have yet to hear of the last
	owed := make([]uint64, len(listed))
	copy(owed, b.view.Totals())
	_, count := b.view.Outbox()
	for number := b.state.Paid(); number < count; number++ {
		w, _ := b.view.Withdrawal(number)
		owed[w.Asset] += w.Amount
	}
	for _, item := range b.state.InboxWaiting() {
		if deposit := (frame.DepositItem{}); item.Kind == frame.Deposit && deposit.Decode(item.Bytes) {
			owed[deposit.Asset] += deposit.Amount
		}
	}
	for asset, escrow := range b.state.Escrows() {
		if escrow.Held != owed[asset] {
			return fmt.Errorf("escrow holds %d units of %s, and the exchange owes %d", escrow.Held, listed[asset].Symbol, owed[asset])
		}
	}
	return b.state.CheckMoney()
}
