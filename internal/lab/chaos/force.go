package chaos

import (
	"context"
	"math/rand/v2"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// forceEvery is the blocks between two inbox transactions.
const forceEvery = 3

// force sends odd things through the inbox, where they overtake accepted
// transactions. It signs with any key that the users have added or revoked.
func (r *run) force(ctx context.Context, stop <-chan struct{}) error {
	g, payer := r.cluster.Genesis, r.derive("forcer", 0)
	up, err := ledgerclient.New(g, r.cluster.Ledger)
	if err != nil {
		return err
	}
	defer up.Close()
	random := rand.New(rand.NewPCG(r.Seed, reserved))
	for clock.Sleep(ctx, forceEvery*g.BlockTime()) {
		select {
		case <-stop:
			return nil
		default:
		}
		user := &signer{run: r, random: random, key: random.Uint64N(users)}
		user.private = r.population.PrivateKey(user.key)
		call, cancel := context.WithTimeout(ctx, submitTimeout)
		account, _ := r.client.Account(call, user.key)
		if wallet, err := up.Account(call, keyfile.Public(payer)); err == nil && account != nil {
			key := account.Keys[random.IntN(len(account.Keys))]
			domain := [...]frame.Domain{frame.DomainSequenced, frame.DomainForced}[min(random.IntN(10), 1)]
			deposit := ledger.Deposit{Account: user.edge(user.key), Amount: 1 + random.Uint64N(1000)}
			if deposit.Account == frame.NewAccount {
				deposit.PublicKey = user.oddOp().PublicKey
			}
			// Whether it lands does not matter: the audit follows the blocks.
			_ = up.Submit(call, ledger.Sign(payer, r.chain, &ledger.Inbox{
				Sequence: wallet.NextSequence, Deposits: []ledger.Deposit{deposit},
				Forced: [][]byte{frame.Sign(user.private, r.chain, domain, key.Index, user.edge(key.NextForcedSequence), user.oddOps())},
			}))
		}
		cancel()
	}
	return nil
}
