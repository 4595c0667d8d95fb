package era

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Set is an era's validators. Each has one vote, and a receipt names one by its place. Do not change one.
type Set []genesis.Address

// Quorum returns the fewest members that are more than two thirds of them.
func (s Set) Quorum() int { return 2*len(s)/3 + 1 }

// Faulty returns the most members that may lie.
func (s Set) Faulty() int { return (len(s) - 1) / 3 }

// Index returns a member's place, or -1.
func (s Set) Index(key genesis.Address) int { return slices.Index(s, key) }

// Has reports whether key is a member.
func (s Set) Has(key genesis.Address) bool { return slices.Contains(s, key) }

// Without returns the members that are not in other.
func (s Set) Without(other Set) Set { return slices.DeleteFunc(slices.Clone(s), other.Has) }

// Within returns the members that are in other too.
func (s Set) Within(other Set) Set { return s.Without(s.Without(other)) }

func (s Set) check() error {
	if len(s) < 1 || len(s) > genesis.MaxValidators {
		return fmt.Errorf("it has %d validators, and must have 1 to %d", len(s), genesis.MaxValidators)
	}
	for i, key := range s {
		if !key.Usable() {
			return fmt.Errorf("validator %s is not a usable Ed25519 key", key)
		}
		if s.Index(key) != i {
			return fmt.Errorf("validator %s is listed twice", key)
		}
	}
	return nil
}

// Era is a run of blocks with one set of validators.
type Era struct {
	// Chain is the chain's id, which no era changes.
	Chain frame.ChainID `json:"chain"`
	// Number rises from era to era, but not always by one.
	Number uint64 `json:"number"`
	// First is the height of its first block.
	First uint64 `json:"first"`
	// ID is the hash of the act that opened it, and Kind is that act's. Both are zero in era 0.
	ID         merkle.Hash `json:"id"`
	Kind       Kind        `json:"kind"`
	Validators Set         `json:"validators"`
	// SigningID is what transactions, receipts and decrees sign. It is the chain's id until a [Restore].
	SigningID frame.ChainID `json:"signing_id"`
}

// First returns the era that g founds.
func First(g *genesis.Genesis) Era {
	id := g.ID()
	return Era{Chain: id, First: 1, Validators: g.Validators, SigningID: id}
}

// Name returns the chain id under which consensus signs the era's blocks. Like a chain's id it has 40 digits, since consensus takes 50 at most.
func (e Era) Name() string {
	if e.Kind == Founding {
		return e.Chain.String()
	}
	return hex.EncodeToString(e.ID[:len(e.Chain)])
}

// Follow checks a run of acts from e on, and returns the era that the last one opens.
// It passes over those that e is already past. Only the last can have any block,
// so if blocks were lost with another, the last must say so.
func (e Era) Follow(acts []Act) (Era, error) {
	from, err := e.Signers(acts)
	if err != nil {
		return Era{}, err
	}
	last := &acts[len(acts)-1]
	if err := last.Check(from); err != nil {
		return Era{}, err
	}
	return last.Opens(from), nil
}

// Signers is like [Era.Follow], but stops before the last act, and returns the era that must sign that one.
func (e Era) Signers(acts []Act) (Era, error) {
	if len(acts) == 0 || len(acts) > MaxActs {
		return Era{}, fmt.Errorf("%w: a run of %d acts, and there must be 1 to %d", ErrMalformed, len(acts), MaxActs)
	}
	last := &acts[len(acts)-1]
	for i := range acts[:len(acts)-1] {
		a := &acts[i]
		if a.Number >= acts[i+1].Number {
			return Era{}, fmt.Errorf("%w: act %d comes after act %d", ErrStale, acts[i+1].Number, a.Number)
		}
		if a.Number <= e.Number {
			continue
		}
		if last.Kind != Restore && (last.Kind != Resume || a.Kind != Change) {
			return Era{}, fmt.Errorf("%w: act %d loses nothing, but passes over act %d", ErrRollback, last.Number, a.Number)
		}
		if a.Kind != Change && a.Cut.Height < last.Cut.Height {
			return Era{}, fmt.Errorf("%w: act %d gave up the blocks after %d, and act %d would keep them through %d",
				ErrLost, a.Number, a.Cut.Height, last.Number, last.Cut.Height)
		}
		if err := a.Check(e); err != nil {
			return Era{}, err
		}
		e = a.Opens(e)
	}
	return e, nil
}

// Why an act, a handover or a header is refused.
var (
	ErrMalformed = errors.New("malformed act")
	ErrVotes     = errors.New("the act lacks the votes that it needs")
	// ErrStale means that an act is for another chain, or does not follow the newest era.
	ErrStale = errors.New("the act does not follow this era")
	// ErrRollback means that an act claims to lose nothing, and leaves out an era that has had a block.
	ErrRollback = errors.New("the act hides a rollback")
	// ErrUnknownEra means that a handover is missing, or that a header is another chain's.
	ErrUnknownEra = errors.New("the header is of no known era of this chain")
	// ErrLost means that validators signed a header at a height that is not, or is no longer, their era's.
	ErrLost = errors.New("the chain does not keep that block")
)
