package chain

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/merkle"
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
	SetOperator     Action = 1 // Operator
	ScheduleUpgrade Action = 2 // Upgrade, which replaces any that is pending
	CancelUpgrade   Action = 3
)

// Upgrade is a change of the guest image. From Height on, no frame is placed
// until all earlier batches are final. Later batches are judged by Image.
type Upgrade struct {
	Image  merkle.Hash
	Height uint64
}

// Decree is an order of more than two thirds of the validators. Any key may
// sign the transaction that carries it.
type Decree struct {
	// Serial is [State.Decrees]. It is apart from the serial of rotations, or a
	// thief with the operator's key could keep voiding the votes against it.
	Serial   uint64
	Action   Action
	Operator Address
	Upgrade  Upgrade
	Votes    []Vote // in any order
}

// Vote is one validator's signature on a decree.
type Vote struct {
	Validator Address
	Signature [ed25519.SignatureSize]byte
}

// Kind implements [Body].
func (*Decree) Kind() Kind { return KindDecree }

// Vote returns validator's vote for the decree, to be added to its Votes.
func (b *Decree) Vote(validator ed25519.PrivateKey, chain frame.ChainID) Vote {
	return Vote{
		Validator: Address(validator.Public().(ed25519.PublicKey)),
		Signature: signature(ed25519.Sign(validator, b.ballot(chain))),
	}
}

func (b *Decree) ballot(chain frame.ChainID) []byte {
	return message(chain, b.appendOrder([]byte{byte(kindVote)}))
}

func (b *Decree) appendOrder(dst []byte) []byte {
	dst = append(appendU64(dst, b.Serial), byte(b.Action))
	switch b.Action {
	case SetOperator:
		return append(dst, b.Operator[:]...)
	case ScheduleUpgrade:
		return appendU64(append(dst, b.Upgrade.Image[:]...), b.Upgrade.Height)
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

func decodeDecree(r *reader, g *genesis.Genesis, chain frame.ChainID) (Body, error) {
	b := &Decree{Serial: r.u64(), Action: Action(r.u8())}
	switch b.Action {
	case SetOperator:
		b.Operator = r.address()
		if err := checkOperatorKey(b.Operator); err != nil {
			return nil, err
		}
	case ScheduleUpgrade:
		b.Upgrade = Upgrade{Image: r.hash(), Height: r.u64()}
	case CancelUpgrade:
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
	return b, b.checkVotes(g, chain)
}

func (b *Decree) checkVotes(g *genesis.Genesis, chain frame.ChainID) error {
	if len(b.Votes) < g.Quorum() {
		return fmt.Errorf("%w: %d of %d, and a decree needs %d", ErrQuorum, len(b.Votes), len(g.Validators), g.Quorum())
	}
	ballot, voted := b.ballot(chain), make(map[Address]bool)
	for _, vote := range b.Votes {
		if voted[vote.Validator] || !slices.Contains(g.Validators, vote.Validator) {
			return fmt.Errorf("%w: %s is no validator, or votes twice", ErrQuorum, vote.Validator)
		}
		voted[vote.Validator] = true
		if !verify(vote.Validator, ballot, vote.Signature) {
			return fmt.Errorf("%w: the vote of %s, on chain %s", ErrSignature, vote.Validator.Short(), chain)
		}
	}
	return nil
}

func (s *State) enact(b *Decree) {
	s.decrees++
	switch b.Action {
	case SetOperator:
		s.setOperator(b.Operator)
	case ScheduleUpgrade:
		upgrade := b.Upgrade
		s.upgrade = &upgrade
	case CancelUpgrade:
		s.upgrade = nil
	}
}

func (s *State) setOperator(key Address) {
	s.operator = key
	s.rotations++
}

// pausedAt reports whether the block at height may place no frames.
func (s *State) pausedAt(height uint64) bool { return s.upgrade != nil && height >= s.upgrade.Height }

// finishUpgrade switches images once the old one has nothing left to judge. The
// next frame is the upgrade's own, which tells the native rules to switch too.
func (s *State) finishUpgrade(e *Effects) {
	if s.pausedAt(s.height) && len(s.sealed) == 0 {
		s.image, s.upgrade, e.Upgraded = s.upgrade.Image, nil, true
		// The inbox is empty by now, and a marked item goes before any chunk.
		e.Inbox = append(e.Inbox, s.inbox.add(s.height+1, frame.Upgrade, slices.Clone(s.image[:])))
		s.inbox.marked = s.inbox.added()
	}
}
