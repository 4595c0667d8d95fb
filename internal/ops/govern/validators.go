package govern

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/user/devkeys"
)

var nobody genesis.Address

func (o Order) describeChange() string {
	switch {
	case o.Remove == nobody:
		return "add validator " + o.Add.Checksummed()
	case o.Add == nobody:
		return "remove validator " + o.Remove.Checksummed()
	}
	return fmt.Sprintf("replace validator %s with %s", o.Remove.Checksummed(), o.Add.Checksummed())
}

// change returns what an order to [ChangeValidators] does to an era. A replacement takes the place of the one that leaves.
func (o Order) change(g *genesis.Genesis, now era.Era) (ledger.Change, error) {
	next, leaving := slices.Clone(now.Validators), now.Validators.Index(o.Remove)
	switch {
	case o.Add == nobody && o.Remove == nobody:
		return ledger.Change{}, errors.New("name a validator to add, one to remove, or both")
	case o.Remove != nobody && leaving < 0:
		return ledger.Change{}, fmt.Errorf("%s is not a validator", o.Remove.Checksummed())
	case next.Has(o.Add):
		return ledger.Change{}, fmt.Errorf("%s is a validator already", o.Add.Checksummed())
	case o.Add == nobody:
		next = slices.Delete(next, leaving, leaving+1)
	case leaving < 0:
		next = append(next, o.Add)
	default:
		next[leaving] = o.Add
	}
	return ledger.Change{Chain: now.Chain, Number: now.Number + 1, Parent: now.ID, Validators: next}, devkeys.Check(g, o.Add)
}

// Needs says whose votes a motion takes.
func (m *Motion) Needs() string {
	set := m.era.Validators
	if m.Action != ChangeValidators {
		return fmt.Sprintf("%d votes", set.Quorum())
	}
	size, newcomer := len(set), ""
	if m.Remove != nobody {
		size--
	}
	if m.Add != nobody {
		size, newcomer = size+1, ", and the newcomer's"
	}
	stay := make(era.Set, size).Quorum()
	if stay < set.Quorum() {
		return fmt.Sprintf("%d votes, %d of them from validators who stay%s", set.Quorum(), stay, newcomer)
	}
	return fmt.Sprintf("%d votes from validators who stay%s", stay, newcomer)
}

// checkVotes says whose votes the motion's decree lacks.
func (m *Motion) checkVotes(d *ledger.Decree) error {
	set := m.era.Validators
	if m.Action == ChangeValidators {
		act := d.Act(m.era.SigningID)
		if err := act.Lacks(m.era, act.Voters()); err != nil {
			return fmt.Errorf("the decree needs %s: %w", m.Needs(), err)
		}
	} else if len(d.Votes) < set.Quorum() {
		return fmt.Errorf("the decree has %d votes, and needs %d of the %d validators'", len(d.Votes), set.Quorum(), len(set))
	}
	return nil
}

// checkEra refuses a motion that an act has overtaken. The ledger would only say that its votes are false.
func (m *Motion) checkEra(at *api.LedgerGetCursorsResponse) error {
	signingID, err := frame.ReadSigningID(at.SigningId, m.era.Chain)
	if err == nil && signingID != m.era.SigningID {
		return errors.New("the decree was drafted before the ledger was restored, so its votes are void; draft it again")
	}
	return err
}

// showsChange reports whether the ledger's validators are as an order to [ChangeValidators] leaves them.
func (o Order) showsChange(at *api.LedgerGetCursorsResponse) bool {
	has := func(key genesis.Address) bool {
		return slices.ContainsFunc(at.Validators, func(member []byte) bool { return bytes.Equal(member, key[:]) })
	}
	return (o.Add == nobody || has(o.Add)) && !has(o.Remove)
}

// Handovers returns those that lead to a state's era. After a change of validators it takes a block until there is one.
func (l Ledger) Handovers(ctx context.Context, state *ledger.State) ([]era.Handover, error) {
	err := l.awaitEra(ctx, state.Era().Number)
	return l.Client.Eras.List().Handovers(), err
}

// awaitEra returns once the era of that number, or a later one, has a block.
func (l Ledger) awaitEra(ctx context.Context, number uint64) error {
	for l.Client.Eras.List().Newest().Number < number {
		if !clock.Sleep(ctx, l.Genesis.BlockTime()) {
			return fmt.Errorf("the validators have changed, and the new ones have made no block yet: %w", ctx.Err())
		}
		l.Client.Client.Tip(ctx)
	}
	return nil
}

// awaitChange returns once the next block can take a change of validators.
func (l Ledger) awaitChange(ctx context.Context) error {
	state, err := l.State(ctx)
	if err != nil || state.Height()+1 >= state.NextChange() {
		return err
	}
	if l.Tell != nil {
		l.Tell("The validators can next change in block %d, and the ledger is at %d. Waiting.", state.NextChange(), state.Height())
	}
	for {
		at, err := l.Cursors(ctx)
		if err != nil {
			return fmt.Errorf("the validators can next change in block %d. Nothing was sent, so send it again then: %w", state.NextChange(), err)
		} else if at.Height+1 >= state.NextChange() {
			return nil
		}
		clock.Sleep(ctx, l.Genesis.BlockTime())
	}
}

// newcomerLag is how many blocks a newcomer may be behind when it votes.
const newcomerLag = 2

// CheckNewcomer returns nil if the client's first node has that key, and every block that is not yet decided. Otherwise changes
// in a row could leave those blocks with nobody, since the validators who signed for their data would all have gone.
func (l Ledger) CheckNewcomer(ctx context.Context, key genesis.Address) error {
	final, err := l.Client.FinalRoot(ctx)
	if err != nil {
		return err
	}
	tip := max(l.Client.Client.Tip(ctx), final.Height)
	own := l.Client.Statuses(ctx)[0]
	switch s := own.Status; {
	case own.Err != nil:
		return fmt.Errorf("its node does not answer at %s; start it, or name its address with --own: %w", own.Address, own.Err)
	case !bytes.Equal(s.Validator, key[:]):
		return fmt.Errorf("the node at %s has another key; name the newcomer's address with --own", own.Address)
	case s.Height+newcomerLag < tip:
		return fmt.Errorf("it is at block %d of %d; vote once it has caught up", s.Height, tip)
	case s.OldestHeight > final.SealedAt+1:
		return fmt.Errorf("it lacks the blocks from %d to %d; vote once it has fetched them", final.SealedAt+1, s.OldestHeight-1)
	}
	return nil
}
