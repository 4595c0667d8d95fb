package era

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/sig"
)

// Kind is how an era began.
type Kind uint8

// The kinds. Their numbers are part of the signed format.
const (
	Founding Kind = iota // by the genesis
	Change               // by a decree, on a running chain
	Resume               // after a stop that lost no block
	Restore              // after a stop that may have lost blocks
)

var kindNames = []string{"founding", "change", "resume", "restore"}

func (k Kind) String() string {
	if int(k) < len(kindNames) {
		return kindNames[k]
	}
	return fmt.Sprintf("kind %d", uint8(k))
}

// MarshalText implements [encoding.TextMarshaler].
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (k *Kind) UnmarshalText(text []byte) error {
	at := slices.Index(kindNames, string(text))
	if at < 0 {
		return fmt.Errorf("%q is no kind of era; the kinds are %v", text, kindNames)
	}
	*k = Kind(at)
	return nil
}

const (
	// MaxActs bounds a run of acts: the one that opens an era, and those whose eras it drops.
	MaxActs = 256
	// MaxMove bounds [Act.Move], in bytes.
	MaxMove = 256 << 10
	// MaxRevoked bounds [Act.Revoked] and [Act.Vacated].
	MaxRevoked = 1 << 14
	// MaxNumber is the most that a signing id has room for. As milliseconds since 1970 it is past the year 10,000.
	MaxNumber = 1<<48 - 1
)

// Act opens an era.
type Act struct {
	Kind  Kind          `json:"kind"`
	Chain frame.ChainID `json:"chain"`
	// Number is the era's. A [Change] counts on by one. The others take the clock's milliseconds, which
	// puts them above any era that was lost with a disk.
	Number uint64 `json:"number"`
	// Parent is the ID of the era whose validators sign.
	Parent merkle.Hash `json:"parent"`
	// Nonce is random, except that in a [Change] it ties the votes to one decree.
	Nonce      merkle.Hash `json:"nonce"`
	Validators Set         `json:"validators"`

	// A [Change] has none of these.
	Cut      Cut             `json:"cut,omitzero"`
	Operator genesis.Address `json:"operator,omitzero"` // the key that posts chunks
	Move     []byte          `json:"move,omitempty"`    // how the ledger leaves the first releases' rules
	// Revoked are the exchange's keys that were revoked in the blocks which a [Restore] gives up.
	Revoked []Revocation `json:"revoked,omitempty"`
	// Vacated are the assets whose issuers those blocks replaced. [AdminOffice] stands for the admin.
	Vacated []uint16 `json:"vacated,omitempty"`

	Votes []Vote `json:"votes,omitempty"` // in any order
}

// AdminOffice is the number of the one asset that can have no issuer.
const AdminOffice = genesis.BondAsset

// EndsRights reports whether the act revokes a key or vacates an office.
func (a *Act) EndsRights() bool { return len(a.Revoked)+len(a.Vacated) > 0 }

// Revocation ends a key of the exchange, provided that its account then has another with full rights: Keeper, which its owner kept.
// A trading key that is its own keeper loses only its grants. With [frame.GuardAgain] in Key, the two become the owners of a guarded account.
type Revocation struct {
	Key    uint32 `json:"key"`
	Keeper uint32 `json:"keeper"`
}

// Cut is the last block that an act keeps.
type Cut struct {
	Height uint64      `json:"height"`
	Block  merkle.Hash `json:"block"` // its hash; zero if no block is kept
	State  merkle.Hash `json:"state"` // the ledger's hash after it
}

// Vote is one validator's signature on an act.
type Vote struct {
	Validator genesis.Address `json:"validator"`
	// Date is the signer's clock, in milliseconds since 1970. It is 0 in a [Change].
	Date      uint64    `json:"date,omitzero"`
	Signature Signature `json:"signature"`
}

// Signature is an Ed25519 signature. As text it is 128 hex digits.
type Signature [ed25519.SignatureSize]byte

// MarshalText implements [encoding.TextMarshaler].
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Signature) UnmarshalText(text []byte) error {
	if len(text) != 2*len(s) {
		return fmt.Errorf("a signature has %d hex digits, not %d", 2*len(s), len(text))
	}
	_, err := hex.Decode(s[:], text)
	return err
}

// Hash names the act and its era. It leaves out the votes.
func (a *Act) Hash() merkle.Hash { return merkle.Leaf(a.appendText([]byte{ballotKind})) }

// ballotKind starts what a validator signs for an act. No ledger transaction, receipt or other vote has it.
const ballotKind = 253

func (a *Act) ballot(date uint64) []byte {
	hash := a.Hash()
	return frame.AppendMessage(nil, a.Chain, frame.DomainLedger, le.AppendUint64(append([]byte{ballotKind}, hash[:]...), date))
}

// Vote returns key's vote for the act, to be added to its Votes.
func (a *Act) Vote(key ed25519.PrivateKey, date uint64) Vote {
	return Vote{genesis.Address(key.Public().(ed25519.PublicKey)), date, Signature(ed25519.Sign(key, a.ballot(date)))}
}

// Counts reports whether a vote is for this act. It does not ask whose it is.
func (a *Act) Counts(v Vote) bool {
	return v.Validator.Usable() && sig.Verify(v.Validator[:], a.ballot(v.Date), v.Signature[:])
}

// Date returns when the new set signed the act, as in a [Vote]. It passes over as many of the
// latest dates as there may be liars. So once the act has enough votes, it lies between two honest clocks.
func (a *Act) Date() uint64 {
	dates := make([]uint64, len(a.Validators))
	for _, vote := range a.Votes {
		if seat := a.Validators.Index(vote.Validator); seat >= 0 {
			dates[seat] = vote.Date
		}
	}
	slices.Sort(dates)
	return dates[len(dates)-1-a.Validators.Faulty()]
}

// Opens returns the era that the act opens after from, and checks nothing. The act
// of a [Change] does not know its block, so First is then 0.
func (a *Act) Opens(from Era) Era {
	e := Era{Chain: a.Chain, Number: a.Number, ID: a.Hash(), Kind: a.Kind, Validators: slices.Clone(a.Validators), SigningID: from.SigningID}
	if a.Kind != Change {
		e.First = a.Cut.Height + 1
	}
	if a.Kind == Restore {
		e.SigningID = a.Chain.Restored(a.Number, e.ID)
	}
	return e
}

// CheckDraft says why the act could not follow an era, whoever voted for it.
func (a *Act) CheckDraft(from Era) error {
	if err := a.checkForm(); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	switch {
	case a.Chain != from.Chain:
		return fmt.Errorf("%w: it is for chain %s, and this is %s", ErrStale, a.Chain, from.Chain)
	case a.Parent != from.ID:
		return fmt.Errorf("%w: it follows the era with id %s, and era %d has %s", ErrStale, a.Parent.Short(), from.Number, from.ID.Short())
	case a.Number <= from.Number, a.Kind == Change && a.Number != from.Number+1:
		return fmt.Errorf("%w: it has number %d, and the era has %d", ErrStale, a.Number, from.Number)
	case a.Kind == Resume && a.Cut.Height+1 < from.First:
		return fmt.Errorf("%w: it keeps %d blocks, and era %d began in block %d", ErrRollback, a.Cut.Height, from.Number, from.First)
	case a.Kind == Change:
		return checkChange(from.Validators, a.Validators)
	}
	return nil
}

func (a *Act) checkForm() error {
	switch {
	case a.Kind < Change || a.Kind > Restore:
		return fmt.Errorf("%v opens no era", a.Kind)
	case a.Number > MaxNumber || a.Cut.Height > MaxNumber:
		return fmt.Errorf("its number %d or its cut %d is 2^48 or more", a.Number, a.Cut.Height)
	case len(a.Move) > MaxMove:
		return fmt.Errorf("its move has %d bytes, and may have %d", len(a.Move), MaxMove)
	case max(len(a.Revoked), len(a.Vacated)) > MaxRevoked || a.EndsRights() && a.Kind != Restore:
		return fmt.Errorf("it ends %d keys and %d offices; only a restore may, and at most %d of each", len(a.Revoked), len(a.Vacated), MaxRevoked)
	case a.Kind == Change && (a.Cut != Cut{} || a.Operator != genesis.Address{} || len(a.Move) > 0):
		return fmt.Errorf("a %v names only the validators", a.Kind)
	case a.Kind != Change && !a.Operator.Usable():
		return fmt.Errorf("the posting key %s is not a usable Ed25519 key", a.Operator)
	}
	return a.Validators.check()
}

func checkChange(old, next Set) error {
	joined, left := len(next.Without(old)), len(old.Without(next))
	if max(joined, left) != 1 {
		return fmt.Errorf("%w: a decree adds, removes or replaces one validator, and this adds %d and removes %d", ErrMalformed, joined, left)
	}
	if stay := len(next) - joined; stay < next.Quorum() {
		return fmt.Errorf("%w: the %d validators who stay would be no quorum of %d, so the newcomer could halt the ledger", ErrMalformed, stay, len(next))
	}
	return nil
}

// Check says why the act, with its votes, does not follow an era.
func (a *Act) Check(from Era) error {
	if err := a.CheckDraft(from); err != nil {
		return err
	}
	var voters Set
	for _, vote := range a.Votes {
		if voters.Has(vote.Validator) || !from.Validators.Has(vote.Validator) && !a.Validators.Has(vote.Validator) {
			return fmt.Errorf("%w: %s is no validator, or votes twice", ErrVotes, vote.Validator)
		}
		if !a.Counts(vote) {
			return fmt.Errorf("%w: the vote of %s is not for this act", ErrVotes, vote.Validator.Short())
		}
		voters = append(voters, vote.Validator)
	}
	return a.Lacks(from, voters)
}

// Lacks says whose votes the act still needs, beside those of voters, to follow an era.
func (a *Act) Lacks(from Era, voters Set) error {
	old, next := from.Validators, a.Validators
	if got := len(old.Within(voters)); got < old.Quorum() {
		return fmt.Errorf("%w: it has %d of %d validators, and needs %d", ErrVotes, got, len(old), old.Quorum())
	}
	if silent := next.Without(old).Without(voters); len(silent) > 0 {
		return fmt.Errorf("%w: the new key %s must sign too", ErrVotes, silent[0])
	}
	// On a running chain, a newcomer that then fell silent must not be able to halt it.
	proven, who := next.Within(voters), "signers"
	if a.Kind == Change {
		proven, who = proven.Within(old), "voters who stay"
	}
	if len(proven) < next.Quorum() {
		return fmt.Errorf("%w: the %s are %d of the new set's %d, and must be %d", ErrVotes, who, len(proven), len(next), next.Quorum())
	}
	return nil
}

// Voters returns the keys that the act's votes name.
func (a *Act) Voters() (voters Set) {
	for _, vote := range a.Votes {
		voters = append(voters, vote.Validator)
	}
	return voters
}
