package chaos

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	mostLiars = 6
	// The leaver's one order rests where nothing trades.
	leaverPrice, leaverOrder = 1, 7
)

// fund gives money on the ledger to the inbox's user, and to each attack that the run can make.
func (r *run) fund(ctx context.Context, attacks int) error {
	keys := []ed25519.PrivateKey{r.derive("forcer", 0)}
	for i := range attacks {
		keys = append(keys, r.derive("liar", i))
	}
	send := func(ctx context.Context, to client.Address, units uint64) error {
		return r.client.LedgerSend(ctx, r.cluster.Faucet, to, genesis.BondAsset, units)
	}
	if r.UpgradeFrom != "" {
		send = r.sendByEarlier
	}
	for _, key := range keys {
		if err := send(ctx, client.AddressOf(key), 4*mostLiars*r.cluster.Genesis.Game.MinBond); err != nil {
			return fmt.Errorf("funding a key: %w", err)
		}
	}
	return nil
}

// attack starts a gang of liars, in the given styles or in random ones.
func (r *run) attack(random *rand.Rand, styles ...cast.Style) {
	g := r.cluster.Genesis
	config := liar.Config{
		Genesis: g, Ledgers: r.cluster.Ledger, Key: r.derive("liar", int(r.attacks.Add(1)-1)), Dir: r.cluster.Dir,
		Lie: liar.Mixed, Seed: random.Uint64(),
		Count: 1 + random.IntN(mostLiars), Styles: styles,
	}
	config.Richer = 1 + random.IntN(config.Count)
	if len(styles) == 0 {
		all := []cast.Style{cast.Prompt, cast.Silent, cast.Slow, cast.Stall, cast.Jam, cast.Copy, cast.Wild, cast.Cheat, cast.Replay}
		config.Styles = []cast.Style{all[random.IntN(len(all))], all[random.IntN(len(all))], cast.Slow}
		config.Lie = liar.Lies()[random.IntN(len(liar.Lies()))]
		config.Arrival = []cast.Arrival{cast.First, cast.Challenge}[random.IntN(2)]
	}
	r.background.Go(func() {
		report, err := liar.Run(r.ctx, config)
		if err != nil && r.ctx.Err() == nil {
			r.problem("the liar who tells %s failed: %v", config.Lie, err)
		} else if report.IllegalTaken > 0 {
			r.problem("the ledger took %d illegal moves", report.IllegalTaken)
		}
	})
}

// leave destroys every sequencer, and has a user cancel an order and withdraw
// the money that it held.
func (r *run) leave(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.settleLimit())
	defer cancel()
	user := r.newSigner(leaver)
	user.sign(client.Place(client.Order{ID: leaverOrder, Side: client.Buy, Price: leaverPrice, Lots: 1000}))
	for ctx.Err() == nil && user.offer(ctx, user.waiting, true) == 0 {
		clock.Sleep(ctx, poll)
	}
	if _, err := r.drained(ctx); err != nil {
		return err
	}
	for _, node := range r.cluster.Of(deploy.Sequencer) {
		if err := node.Wipe(); err != nil {
			return err
		}
	}
	r.Progress("%4.0f s: every sequencer is gone for good.", r.record.Now().Seconds())

	entry, address := &api.Key{Index: leaver, Account: leaver, PublicKey: client.AddressOf(user.private).String()}, client.AddressOf(r.derive("leaver", 0))
	var account *api.GetAccountResponse
	err := await(ctx, recoveryLimit, "the order to be posted", func(ctx context.Context) bool {
		account, _ = r.client.Account(ctx, leaver)
		return account.GetOpenOrders() == 1
	})
	if err != nil {
		return err
	}
	var operator *censor
	if r.Censor {
		if operator, err = r.startCensor(ctx); err != nil {
			return err
		}
		defer operator.stop()
	}
	// The amount is more than is available, so it needs the cancel.
	amount := account.Balances[0].Available + account.Balances[0].Held - r.cluster.Genesis.Fees.Withdrawal
	sent, err := r.client.Force(ctx, r.cluster.Faucet, user.private, entry, client.Cancel(0, leaverOrder), client.Withdraw(address, 0, amount))
	if err != nil {
		return err
	}
	tx, err := sent.Outcome(ctx)
	if err != nil {
		return err
	} else if err := client.Failure(tx); err != nil {
		return err
	}
	if err := r.client.SinceRead().WaitPaid(ctx, tx.Operations[1].Withdrawal.GetNumber(), nil); err != nil {
		return err
	}
	paid, err := r.client.LedgerAccount(ctx, address)
	if err == nil && paid.Balances[0] != amount {
		err = fmt.Errorf("the user withdrew %d and has %d on the ledger", amount, paid.Balances[0])
	}
	if err == nil && operator != nil {
		err = operator.check()
	}
	return err
}

// settleLimit allows for the longest dispute of a few stakes, in blocks that come at a third of their pace.
func (r *run) settleLimit() time.Duration {
	g := r.cluster.Genesis
	return recoveryLimit + 3*time.Duration(g.Game.Window+g.Game.Grace())*g.BlockTime()
}

// drained waits until the sequencers have posted all that they accepted.
func (r *run) drained(ctx context.Context) (height uint64, err error) {
	random := rand.New(rand.NewPCG(r.Seed, 0))
	err = await(ctx, recoveryLimit, "all that was accepted to be posted", func(ctx context.Context) bool {
		status, _ := sequencerAt(r.http, r.anySequencer(random)).Status(ctx, &api.SequencerStatusRequest{})
		height = status.GetPosted().GetHeight()
		return status.GetRole() == "leader" && status.GetReady() && status.GetAcceptedTicket() == status.GetPosted().GetTicket()
	})
	return height, err
}

// postedSoFar waits until the sequencers have posted what they have accepted by now, though others may go on sending.
func (r *run) postedSoFar(ctx context.Context) error {
	random, accepted := rand.New(rand.NewPCG(r.Seed, 0)), uint64(math.MaxUint64)
	return await(ctx, recoveryLimit, "what was accepted to be posted", func(ctx context.Context) bool {
		status, _ := sequencerAt(r.http, r.anySequencer(random)).Status(ctx, &api.SequencerStatusRequest{})
		if status.GetRole() == "leader" && status.GetReady() {
			accepted = min(accepted, status.GetAcceptedTicket())
		}
		return status.GetPosted().GetTicket() >= accepted
	})
}

// settle waits until everything posted by a block is final, and its withdrawals are paid.
func (r *run) settle(ctx context.Context, height uint64) error {
	up, err := ledgerclient.New(r.cluster.Genesis, r.cluster.Ledger)
	if err != nil {
		return err
	}
	defer up.Close()
	return errors.Join(
		await(ctx, r.settleLimit(), "the last batch to be final", func(ctx context.Context) bool {
			final, err := up.FinalRoot(ctx)
			return err == nil && final.SealedAt >= height
		}),
		await(ctx, recoveryLimit, "the final withdrawals to be paid", func(ctx context.Context) bool {
			escrow, err := r.client.Escrow(ctx)
			return err == nil && !escrow.Freshness.GetStale() && escrow.WithdrawalsPaid == escrow.WithdrawalsFinal
		}))
}
