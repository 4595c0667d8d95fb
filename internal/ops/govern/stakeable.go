package govern

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ops/health"
	"github.com/tidewell/quayside/internal/user/amount"
)

// Never is a block that no chain reaches: 63 years of 2 s blocks.
const Never = 1_000_000_000

// CheckStakeable refuses a change of the game after which none of the cluster's verifiers could lock a bond,
// since any false root would then become final. The ledger cannot refuse it: it does not know whose stakes are honest.
func (l Ledger) CheckStakeable(ctx context.Context, state *ledger.State, o Order) error {
	if o.Action != Amend || o.Terms.Game == state.Game().Params() {
		return nil
	}
	bond, causes := o.Terms.Game.MinBond, ""
	for _, verifier := range l.Verifiers(ctx) {
		cause := unstakeable(state, bond, verifier)
		if cause == "" {
			return nil
		}
		causes += fmt.Sprintf("\n  %s: %s", verifier.Name, cause)
	}
	return fmt.Errorf("no verifier is known to be able to lock the new bond of %s, so a false root could become final; "+
		"mend at least one, and try again:%s", amount.Of(l.Genesis.Assets).Format(genesis.BondAsset, bond), causes)
}

// unstakeable says what keeps a verifier from locking bond after the switch, if anything does.
func unstakeable(state *ledger.State, bond uint64, verifier *health.Answer) string {
	if verifier.Err != nil {
		return verifier.Err.Error()
	}
	challenger := verifier.Verifier.GetChallenger()
	owner, err := genesis.ParseAddress(challenger.GetAddress())
	if err != nil {
		return "it names no key: it only watches, or has just started. The cluster's own folder lists its challengers"
	}
	var steps []string
	assets := amount.Of(state.Genesis().Assets)
	if has := state.AfterSwitch(owner); has < bond {
		steps = append(steps, fmt.Sprintf("send %s to %s, whose stake and balance come to %s",
			assets.Format(genesis.BondAsset, bond-has), owner.Checksummed(), assets.Format(genesis.BondAsset, has)))
	}
	if limit := challenger.StakeLimit; limit != 0 && limit < bond {
		steps = append(steps, fmt.Sprintf("raise `stake` in its node.toml from %d to %d, and restart it", limit, bond))
	}
	return strings.Join(steps, "; ")
}
