package validator

import (
	"context"
	"sync"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

// A rich attacker's keys must not delay a defender's moves. Equal turns would not do: among 8,000
// stakers who each send a thousand signatures to check, a defender would wait minutes.
// So a staker goes ahead of strangers only with what costs little, or what the game needs:
//
//   - Moves. One that is not due, or is waiting already, is answered without a check of its
//     signature. Each duel has one that passes. After one that fails, the request loses its place.
//   - A few other transactions of the game in each block.
//
// Nothing is counted by key alone, since a faulty validator can show a defender's pass, and would use it up.

// spareTxs are a backing and perhaps a brake, a release or a payout, or a standby's copies.
const spareTxs = 4

// allowances count the transactions other than moves that each pass has sent since the last block.
type allowances struct {
	mu     sync.Mutex
	height uint64
	used   map[budget.Pass]int
}

// spend reports whether a pass may still send so many transactions after the block at height.
func (a *allowances) spend(height uint64, pass budget.Pass, txs int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.used == nil || a.height != height {
		a.height, a.used = height, map[budget.Pass]int{}
	}
	if a.used[pass]+txs > spareTxs {
		return false
	}
	a.used[pass] += txs
	return true
}

// submitInTurn offers transactions to the pool when their sender's turn comes, and returns a result for each.
func (s *service) submitInTurn(ctx context.Context, txs [][]byte) (results []error, _ error) {
	pass, standing := budget.Identity(ctx)
	if standing == budget.Staker {
		if s.isAllowed(pass, txs) {
			done, err := s.submits.Take(ctx)
			if err != nil {
				return nil, err
			}
			results = s.app.submitUntilBadMove(txs)
			done()
		}
		standing, txs = budget.Stranger, txs[len(results):]
		s.metrics.demoted.Add(float64(len(txs)))
	}
	if len(txs) == 0 {
		return results, nil
	}
	done, err := s.submits.TakeAs(ctx, standing)
	if err != nil {
		return nil, err
	}
	defer done()
	return append(results, s.app.submit(txs)...), nil
}

// isAllowed asks for the key's standing again, since one bond could be passed from key to key.
func (s *service) isAllowed(pass budget.Pass, txs [][]byte) bool {
	others := 0
	for _, tx := range txs {
		if len(tx) == 0 || ledger.Kind(tx[0]) != ledger.KindPlay && ledger.Kind(tx[0]) != ledger.KindPayout {
			return false
		}
		if !ledger.IsMove(tx) {
			others++
		}
	}
	s.app.mu.RLock()
	defer s.app.mu.RUnlock()
	state := s.app.state
	return size(txs) <= ledgerclient.SureBytes && ledgerclient.StandingOf(state, pass.Key) != budget.Stranger &&
		s.allowances.spend(state.Height(), pass, others)
}

// submitUntilBadMove returns the results of txs, up to the first move that was due and failed its checks.
func (a *app) submitUntilBadMove(txs [][]byte) (results []error) {
	for _, tx := range txs {
		answered, err := a.screen(tx)
		if !answered {
			err = a.submit([][]byte{tx})[0]
		}
		results = append(results, err)
		if answered || err == nil || !ledger.IsMove(tx) {
			continue
		}
		if overtaken, _ := a.screen(tx); !overtaken { // by a block, or by a standby's copy
			break
		}
	}
	return results
}

func (a *app) screen(tx []byte) (answered bool, err error) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.pool.Screen(tx)
}
