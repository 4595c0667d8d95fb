package ledger

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Rotate replaces the operator's key from the next block on. The current key signs it.
type Rotate struct {
	Serial uint64 // [State.Rotations]
	Key    Address
}

// Kind implements [Body].
func (*Rotate) Kind() Kind { return KindRotate }

func (b *Rotate) appendTo(dst []byte) []byte { return append(appendU64(dst, b.Serial), b.Key[:]...) }

func decodeRotate(r *reader) (Body, error) {
	b := &Rotate{Serial: r.u64(), Key: r.address()}
	if err := r.done(); err != nil {
		return nil, err
	}
	return b, checkOperatorKey(b.Key)
}

func checkOperatorKey(key Address) error {
	if !key.Usable() {
		return fmt.Errorf("%w: the new operator %s is not a usable key", ErrMalformed, key)
	}
	return nil
}

// Action is what a decree does.
type Action uint8

// The actions, with the field of [Decree] that each reads.
const (
	SetOperator       Action = 1 // Operator
	ScheduleUpgrade   Action = 2 // Upgrade, which replaces any that is pending
	CancelUpgrade     Action = 3
	ScheduleAmendment Action = 4 // Amendment, which replaces any that is pending
	CancelAmendment   Action = 5
	ForgiveDebt       Action = 6  // Stake, which then owes nothing for braking
	BarStake          Action = 7  // Stake, which may not brake after two windows
	ChangeValidators  Action = 8  // Change; its newcomer votes too
	SetAdmin          Action = 9  // Appointee
	SetIssuer         Action = 10 // Appointee, Asset
	ReplaceIssuer     Action = 11 // Appointee, who takes all of Replaced's assets
)

// expires is set in a decree's action byte if its last block follows.
const expires Action = 0x80

// Upgrade is a change of the guest image. From Height on, no frame is placed
// until all earlier batches are final. Later batches are judged by Image. A long window has a [Hold] instead.
type Upgrade struct {
	Image  merkle.Hash
	Height uint64
}

// Decree is an order of more than two thirds of the validators. Any key may
// sign the transaction that carries it.
type Decree struct {
	// Serial is [State.Decrees]. It is apart from the serial of rotations, or a
	// thief with the operator's key could keep voiding the votes against it.
	Serial uint64
	// Until is the last block that may take it, or 0 for any. Votes that were never sent could otherwise be used years later.
	Until               uint64
	Action              Action
	Operator            Address
	Upgrade             Upgrade
	Amendment           Amendment
	Stake               game.StakeID
	Change              Change
	Appointee, Replaced Address
	Asset               uint16
	Votes               []Vote // in any order
}

// Vote is one validator's signature on a decree.
type Vote struct {
	Validator Address
	Signature [ed25519.SignatureSize]byte
}

// Kind implements [Body].
func (*Decree) Kind() Kind { return KindDecree }

// Vote returns validator's vote for the decree, to be added to its Votes.
func (b *Decree) Vote(validator ed25519.PrivateKey, signingID frame.ChainID) Vote {
	if b.Action == ChangeValidators {
		act := b.Act(signingID)
		vote := act.Vote(validator, 0)
		return Vote{vote.Validator, vote.Signature}
	}
	return Vote{
		Validator: Address(validator.Public().(ed25519.PublicKey)),
		Signature: signature(ed25519.Sign(validator, b.ballot(signingID))),
	}
}

// Counts reports whether vote is for this decree, and is of one of the era's validators or of the decree's newcomer.
func (b *Decree) Counts(vote Vote, now era.Era) bool {
	if b.Action == ChangeValidators {
		act := b.Act(now.SigningID)
		return (now.Validators.Has(vote.Validator) || act.Validators.Has(vote.Validator)) && act.Counts(era.Vote{Validator: vote.Validator, Signature: vote.Signature})
	}
	return now.Validators.Has(vote.Validator) && verify(vote.Validator, b.ballot(now.SigningID), vote.Signature)
}

func (b *Decree) ballot(chain frame.ChainID) []byte {
	return message(chain, b.appendOrder([]byte{byte(kindVote)}))
}

func (b *Decree) appendOrder(dst []byte) []byte {
	if dst = appendU64(dst, b.Serial); b.Until == 0 {
		dst = append(dst, byte(b.Action))
	} else {
		dst = appendU64(append(dst, byte(b.Action|expires)), b.Until)
	}
	switch b.Action {
	case SetOperator:
		return append(dst, b.Operator[:]...)
	case ScheduleUpgrade:
		return appendU64(append(dst, b.Upgrade.Image[:]...), b.Upgrade.Height)
	case ScheduleAmendment:
		return appendJSON(dst, b.Amendment)
	case ForgiveDebt, BarStake:
		return appendU64(dst, uint64(b.Stake))
	case ChangeValidators:
		return b.Change.appendTo(dst)
	case SetAdmin:
		return append(dst, b.Appointee[:]...)
	case SetIssuer:
		return wallet.AppendAsset(append(dst, b.Appointee[:]...), b.Asset)
	case ReplaceIssuer:
		return append(append(dst, b.Appointee[:]...), b.Replaced[:]...)
	default:
		return dst
	}
}

func (b *Decree) appendTo(dst []byte) []byte {
	dst = appendCount(b.appendOrder(dst), len(b.Votes))
	for _, vote := range b.Votes {
		dst = append(append(dst, vote.Validator[:]...), vote.Signature[:]...)
	}
	return dst
}

func decodeDecree(r *reader, now *era.Era) (Body, error) {
	b := &Decree{Serial: r.u64(), Action: Action(r.u8())}
	if b.Action&expires != 0 {
		if b.Action, b.Until = b.Action&^expires, r.u64(); b.Until == 0 {
			return nil, fmt.Errorf("%w: a decree whose last block is 0", ErrMalformed)
		}
	}
	switch b.Action {
	case SetOperator:
		b.Operator = r.address()
		if err := checkOperatorKey(b.Operator); err != nil {
			return nil, err
		}
	case ScheduleUpgrade:
		b.Upgrade = Upgrade{Image: r.hash(), Height: r.u64()}
	case ScheduleAmendment:
		if !readJSON(r, &b.Amendment) {
			return nil, fmt.Errorf("%w: an amendment that is not in its one encoding, or has terms unknown to this release", ErrMalformed)
		}
	case ForgiveDebt, BarStake:
		b.Stake = game.StakeID(r.u64())
	case ChangeValidators:
		b.Change = r.change()
	case SetAdmin:
		b.Appointee = r.address()
	case SetIssuer:
		b.Appointee, b.Asset = r.address(), r.asset()
	case ReplaceIssuer:
		b.Appointee, b.Replaced = r.address(), r.address()
	case CancelUpgrade, CancelAmendment:
	default:
		return nil, fmt.Errorf("%w: a decree with the unknown action %d", ErrMalformed, b.Action)
	}
	b.Votes = make([]Vote, r.count(len(Address{})+ed25519.SignatureSize))
	for i := range b.Votes {
		b.Votes[i].Validator = r.address()
		r.read(b.Votes[i].Signature[:])
	}
	if err := r.done(); err != nil {
		return nil, err
	}
	return b, b.checkVotes(now)
}

func (b *Decree) checkVotes(now *era.Era) error {
	if b.Action == ChangeValidators {
		act := b.Act(now.SigningID)
		return errOfAct(act.Check(*now))
	}
	set := now.Validators
	if len(b.Votes) < set.Quorum() {
		return fmt.Errorf("%w: %d of %d, and a decree needs %d", ErrQuorum, len(b.Votes), len(set), set.Quorum())
	}
	ballot, voted := b.ballot(now.SigningID), make(map[Address]bool)
	for _, vote := range b.Votes {
		if voted[vote.Validator] || !set.Has(vote.Validator) {
			return fmt.Errorf("%w: %s is no validator, or votes twice", ErrQuorum, vote.Validator)
		}
		voted[vote.Validator] = true
		if !verify(vote.Validator, ballot, vote.Signature) {
			return fmt.Errorf("the vote of %s: %w", vote.Validator.Short(), errSignature(now))
		}
	}
	return nil
}

// nextSerial returns the serial that follows the decree, if the block at height takes it.
//
// A restore brings a serial round again, and anyone can send the decrees of the lost blocks. So the serial moves on by a
// step that depends on the decree and its block, and the first new decree voids them all. Nothing that the carrier signs
// is part of it, or a thief could search for a lost serial. The first releases count in ones, and have no last block.
func (b *Decree) nextSerial(height uint64) uint64 {
	if b.Until == 0 {
		return b.Serial + 1
	}
	step := merkle.Leaf(b.appendOrder(nil), appendU64(nil, height))
	return b.Serial + 1 + uint64(binary.LittleEndian.Uint32(step[:]))
}

func (s *State) enact(b *Decree, height uint64) {
	s.decrees = b.nextSerial(height)
	switch b.Action {
	case SetOperator:
		s.setOperator(b.Operator)
	case ScheduleUpgrade:
		upgrade := b.Upgrade
		s.upgrade = &upgrade
	case CancelUpgrade:
		s.upgrade = nil
	case ScheduleAmendment:
		s.schedule(b.Amendment)
	case CancelAmendment:
		s.amendment = nil
	case SetAdmin, SetIssuer, ReplaceIssuer:
		s.appoint(b)
	case ForgiveDebt:
		s.game.Forgive(b.Stake)
	case BarStake:
		s.game.Bar(b.Stake)
	case ChangeValidators:
		s.acts = []era.Act{b.Act(s.SigningID())}
	}
}

func (s *State) setOperator(key Address) {
	s.operator = key
	s.rotations++
}

// Edition returns the edition of the exchange's rules that the next block's frames run under.
func (s *State) Edition() uint32 { return retired.Edition(s.image) }

// checkEdition refuses a step back. Earlier rules ignore what later ones have promised, such as to pay once under a reference.
func (s *State) checkEdition(u Upgrade) error {
	if edition := retired.Edition(u.Image); edition < s.Edition() {
		return fmt.Errorf("%w: the rules cannot go back from edition %d to %d", ErrTerms, s.Edition(), edition)
	}
	return nil
}

// finishUpgrade switches images, if that is due. The
// next frame is the upgrade's own, which tells the native rules to switch too.
func (s *State) finishUpgrade(e *Effects) {
	if s.upgrade != nil && s.height >= s.upgrade.Height {
		s.switchTo(s.upgrade.Image, e)
		s.upgrade, e.Upgraded = nil, true
	}
}

// queueUpgrade follows a switch from e.Image. The inbox is empty by now, and a marked item goes before any chunk.
func (s *State) queueUpgrade(e *Effects) {
	s.queueOwn(s.height+1, s.ownFrame(), e)
	s.repeatUpgrade(e)
}
