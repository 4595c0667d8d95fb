package act

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/validator"
)

// ErrNotAgreed means that the draft does something that this validator's owner has not asked for.
var ErrNotAgreed = errors.New("nothing was signed")

// validators returns the set as the owner wants it changed.
func (o Options) validators(before era.Set) (era.Set, error) {
	set := slices.Clone(before)
	for old, fresh := range o.Replace {
		if !before.Has(old) {
			return nil, fmt.Errorf("%s cannot be replaced, since it is not a validator; they are %v", old, before)
		}
		set[before.Index(old)] = fresh
	}
	if unknown := era.Set(o.Remove).Without(set); len(unknown) > 0 {
		return nil, fmt.Errorf("%s cannot be removed, since it is not a validator; they are %v", unknown[0], set)
	}
	return append(set.Without(o.Remove), o.Add...), nil
}

// A demand is something in a draft that the owner has yet to agree to, by typing the answer or else with the flag.
type demand struct{ question, answer, flag string }

// consent says what an act does, and returns nil if the owner wants just that.
//
// A drafter that could name keys unchecked could take the seats of absent validators. So each
// owner types every key that changes, as its holder has given it, and is shown only how it begins.
func (s *signer) consent(c validator.Checked, o Options) error {
	s.describe(c, o)
	demands, err := s.demands(c, o)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotAgreed, err)
	}
	if o.Ask == nil && len(demands) > 0 {
		var flags []string
		for _, d := range demands {
			flags = append(flags, d.flag)
		}
		return fmt.Errorf("%w: to agree to this act, add %s", ErrNotAgreed, strings.Join(flags, " "))
	} else if o.Ask == nil {
		return nil
	}
	for _, d := range append(demands, demand{question: "The node will never vote in an earlier era again. Type yes to sign", answer: "yes"}) {
		typed, err := o.Ask(d.question)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrNotAgreed, err)
		} else if !strings.EqualFold(strings.TrimSpace(typed), d.answer) {
			return fmt.Errorf("%w: that answer does not match the draft", ErrNotAgreed)
		}
	}
	return nil
}

func (s *signer) demands(c validator.Checked, o Options) (demands []demand, _ error) {
	a := c.Act()
	wanted, err := o.validators(c.Signers.Validators)
	if err != nil {
		return nil, err
	}
	if missed := slices.Concat(wanted.Without(c.Signers.Validators).Without(a.Validators), c.Signers.Validators.Without(wanted).Within(a.Validators)); len(missed) > 0 {
		return nil, fmt.Errorf("the draft does not make the change to validator %s that the flags ask for", missed[0])
	}
	key := func(k genesis.Address, what, flag string) {
		demands = append(demands, demand{fmt.Sprintf("Type %s, %s…, as its owner gave it to you and not from the draft", what, k.Short()), k.String(), flag + " " + k.Short() + "…"})
	}
	for _, k := range wanted.Without(a.Validators) {
		key(k, "the key that is no longer a validator", "--remove")
	}
	for _, k := range a.Validators.Without(wanted) {
		key(k, "the new validator's key", "--add")
	}
	// A node that has not reached the cut cannot tell which key posted there. A newcomer leaves that to the validators, of whom a quorum must sign.
	if o.PostingKey != (genesis.Address{}) && o.PostingKey != a.Operator {
		return nil, fmt.Errorf("the draft's posting key is %s, not %s", a.Operator, o.PostingKey)
	} else if o.PostingKey != a.Operator && s.State().Operator() != a.Operator && c.Signers.Validators.Has(s.Key()) {
		key(a.Operator, "the posting key", "--posting-key")
	}
	if len(a.Move) > 0 {
		move, err := ledger.DecodeMove(a.Move)
		if err == nil {
			err = o.Move.check(s.State(), move)
		}
		if err != nil {
			return nil, err
		}
	}
	if a.Kind != era.Restore {
		return demands, nil
	}
	if err := errors.Join(s.checkPostingKey(a, o), s.checkClock(c.Acts)); err != nil {
		return nil, err
	}
	demands = append(demands, s.rightsDemands(c.Acts, o)...)
	if last := s.BackedUp(); last > a.Cut.Height && !o.GiveUpBackup {
		demands = append(demands, demand{
			fmt.Sprintf("A backup was made that has the blocks up to %d. Restore that instead. If it is lost, type lost", last), "lost",
			fmt.Sprintf("--give-up-backup (a backup was made that has the blocks up to %d; if you have it, give that as --backup instead)", last),
		})
	}
	if s.KeepsNothing(a.Cut) && !o.FromGenesis {
		const all = "It gives up the whole chain, since the disks have been emptied. Restore a backup instead, if there is one. Otherwise type genesis"
		demands = append(demands, demand{all, "genesis", "--from-genesis (it gives up the whole chain, since the disks have been emptied; if there is a backup, give --backup instead)"})
	}
	if !o.lossy() {
		demands = append(demands, demand{"Any later blocks are lost for good. Type the number of the last that is kept", fmt.Sprint(a.Cut.Height), "--lossy"})
	}
	return demands, nil
}

func (s *signer) describe(c validator.Checked, o Options) {
	a, kept := c.Act(), "no block"
	if a.Cut.Height > 0 {
		kept = fmt.Sprintf("the blocks up to %d, of %s", a.Cut.Height, date(c.Kept.Time))
	}
	o.say("\nAct %d keeps %s.", a.Number, kept)
	if a.Kind == era.Resume {
		o.say("  It loses nothing. What users have signed stays good.")
	} else {
		o.say("  It gives up any later blocks, with their trades, payments, deposits, payouts, new accounts, revocations and decrees.")
		if len(a.Revoked) > 0 {
			o.say("  But it ends the rights of %d keys that a verifier saw revoked or limited, of at most %d.", len(a.Revoked), era.MaxRevoked)
		}
		if len(a.Vacated) > 0 {
			o.say("  A verifier saw the admin (0) or the issuers of these assets replaced: %v. Nobody holds those offices until a new decree.", a.Vacated)
		}
		o.say("  No disk or backup that has those blocks can be used afterwards.")
		o.say("  Nothing that was signed before it counts again. New accounts get numbers that no lost block can have reached.")
		o.say("  Those follow from the signers' clocks. This machine's says %s.", date(s.Now()))
		o.say("  Undecided roots must be backed again, so their withdrawals wait one more window.")
	}
	for _, k := range c.Signers.Validators.Without(a.Validators) {
		o.say("  %s… is no longer a validator.", k.Short())
	}
	for _, k := range a.Validators.Without(c.Signers.Validators) {
		o.say("  %s… becomes a validator, and must sign too.", k.Short())
	}
	o.say("  It has %d validators. The posting key is %s….", len(a.Validators), a.Operator.Short())
	if own := s.State().Operator(); own != a.Operator {
		o.say("  This node's blocks name another, %s….", own.Short())
	}
	if seen := s.furthest(a.Cut.Height); seen.Height > a.Cut.Height && seen.PostingKey != a.Operator {
		o.say("  A verifier saw another in use at block %d, %s….", seen.Height, seen.PostingKey.Short())
	}
	move, err := ledger.DecodeMove(a.Move)
	if err == nil {
		describeMove(s.State(), move, o)
	}
	if stop := tradeStop(s.State(), a.Kind, move.BooksFit); stop != "" {
		o.say("  %s", stop)
	}
	o.say("")
}
