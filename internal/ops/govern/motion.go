package govern

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/devkeys"
	"github.com/tidewell/quayside/internal/user/outfile"
)

const motionVersion = 1

// Action is what a motion asks for.
type Action string

// The actions.
const (
	SetOperator      Action = "operator"
	Upgrade          Action = "upgrade"
	Cancel           Action = "cancel"
	Amend            Action = "amend"
	CancelAmendment  Action = "cancel-amendment"
	Forgive          Action = "forgive"
	Bar              Action = "bar"
	ChangeValidators Action = "validator"
	SetAdmin         Action = "admin"
	SetIssuer        Action = "issuer"
	ReplaceIssuer    Action = "replace-issuer"
)

var actions = map[Action]ledger.Action{
	SetOperator: ledger.SetOperator, Upgrade: ledger.ScheduleUpgrade, Cancel: ledger.CancelUpgrade,
	Amend: ledger.ScheduleAmendment, CancelAmendment: ledger.CancelAmendment, Forgive: ledger.ForgiveDebt, Bar: ledger.BarStake,
	ChangeValidators: ledger.ChangeValidators, SetAdmin: ledger.SetAdmin, SetIssuer: ledger.SetIssuer, ReplaceIssuer: ledger.ReplaceIssuer,
}

var errSameKey = errors.New("that is the posting key already, so nothing would change; make another with `quayside key new`")

// Order is what a motion's votes are for. One to cancel has the Height, and the Image or the Terms and Return, of what it cancels.
type Order struct {
	Chain    string          `json:"chain_id"`
	Serial   uint64          `json:"serial"`
	Until    uint64          `json:"until,omitzero"` // the last block that may take it
	Action   Action          `json:"action"`
	Operator genesis.Address `json:"operator,omitzero"`
	Image    merkle.Hash     `json:"image,omitzero"`
	Height   uint64          `json:"height,omitzero"`
	Terms    genesis.Terms   `json:"terms,omitzero"`
	Return   genesis.Reserve `json:"return,omitzero"`
	Stake    game.StakeID    `json:"stake,omitzero"`
	Add      genesis.Address `json:"add,omitzero"`
	Remove   genesis.Address `json:"remove,omitzero"`

	Appointee genesis.Address `json:"appointee,omitzero"`
	Asset     uint16          `json:"asset,omitzero"`
}

func (o Order) String() string {
	switch o.Action {
	case SetOperator:
		return fmt.Sprintf("make %s the posting key", o.Operator)
	case Upgrade:
		return fmt.Sprintf("upgrade to image %s from block %d", o.Image, o.Height)
	case Amend:
		p, more := o.Terms.Game, ""
		if p.IsLong() {
			more = fmt.Sprintf("; with periods of %d blocks, rounds of %d and an allowance of %d", p.Long.Period, p.Long.Round, p.Long.Allowance)
		}
		if o.Return.Amount > 0 {
			more += fmt.Sprintf(", and return %d reserved units to %s", o.Return.Amount, o.Return.Address)
		}
		return fmt.Sprintf("run from block %d with a bond of %d units, a window of %d and a clock of %d, with %s%s%s",
			o.Height, p.MinBond, p.Window, p.Clock, describeCaps(o.Terms.Limits), describeRoom(o.Terms), more)
	case Forgive:
		return fmt.Sprintf("forgive what stake %d owes for braking, and lift any bar on it", o.Stake)
	case Bar:
		return fmt.Sprintf("bar stake %d from braking, after two windows", o.Stake)
	case ChangeValidators:
		return o.describeChange()
	case SetAdmin, SetIssuer, ReplaceIssuer:
		return o.describeAppointment()
	case CancelAmendment:
		return "cancel the scheduled change of the game"
	default:
		return "cancel the scheduled upgrade"
	}
}

func describeCaps(l genesis.Limits) string {
	describe := func(f genesis.Floor) string {
		if l.Width > 1 {
			return fmt.Sprintf("%d signatures, %d work at a width of %d, and %d bytes", f.Signatures, f.Work, l.Width, f.Bytes)
		}
		return fmt.Sprintf("%d signatures, %d work and %d bytes", f.Signatures, f.Work, f.Bytes)
	}
	if !l.HasFloor() {
		return "caps of " + describe(l.AtCaps()) + " and no brake"
	}
	return "caps of " + describe(l.AtCaps()) + " over a floor of " + describe(l.AtFloor())
}

// Validity tells a voter when its vote can be used.
func (o Order) Validity() string {
	if o.Until == 0 {
		return fmt.Sprintf("The vote is for decree number %d, and holds until the ledger has one of that number.", o.Serial)
	}
	return fmt.Sprintf("The vote is for decree number %d, and holds through block %d.", o.Serial, o.Until)
}

// Admits reports whether the order makes key a validator.
func (o Order) Admits(key genesis.Address) bool { return o.Action == ChangeValidators && o.Add == key }

// Pauses reports whether the order stops data at its Height.
func (o Order) Pauses() bool { return o.Action == Upgrade || o.Action == Amend }

// Motion is a decree that is gathering votes. The votes are its checksum.
type Motion struct {
	Version int `json:"version"`
	Order
	Votes map[genesis.Address][]byte `json:"votes"`
	// Handovers prove who votes, and under which signing id, to a voter that has only the genesis.
	Handovers [][]byte `json:"handovers,omitempty"`
	// Dropped describes each vote that [Read] left out.
	Dropped []string `json:"-"`

	era era.Era // that the handovers lead to
}

// follow sets the motion's era.
func (m *Motion) follow(g *genesis.Genesis) error {
	if id := g.ID().String(); m.Chain != id {
		return fmt.Errorf("the decree is for chain %.40q, and this is %s", m.Chain, id)
	}
	eras := era.NewList(g)
	for _, encoded := range m.Handovers {
		h, err := era.DecodeHandover(encoded)
		if err == nil {
			eras, err = eras.Extend(h)
		}
		if err != nil {
			return fmt.Errorf("the decree's handovers: %w", err)
		}
	}
	m.era = eras.Newest()
	return nil
}

// Draft returns a motion with no votes, for a ledger in that state. The handovers must lead to its era.
func Draft(state *ledger.State, o Order, handovers ...era.Handover) (*Motion, error) {
	o.Chain, o.Serial = state.ID().String(), state.Decrees()
	day := uint64(state.Genesis().Setup().DayBlocks)
	o.Until = (state.Height()/day + 2) * day // the end of the next day, so that drafts of one day agree
	upgrade, upgrading := state.Upgrade()
	amendment, amending := state.Amendment()
	switch earliest := state.Height() + 1 + 2*state.Game().Params().Window; {
	case o.Action == SetOperator && state.Operator() == o.Operator:
		return nil, errSameKey
	case o.appoints() && o.showsInCatalog(state.Catalog()):
		return nil, errors.New("that key has that office already, so nothing would change")
	case o.Action == Upgrade && state.Image() == o.Image:
		return nil, fmt.Errorf("image %s is in force already; draft the upgrade with the new release", o.Image)
	case o.Action == Amend && o.Terms == state.Terms() && o.Return.Amount == 0:
		return nil, errors.New("these terms are in force already")
	case o.Pauses() && o.Height < earliest:
		return nil, fmt.Errorf("block %d is too soon: users get two windows to leave, so the earliest is %d, plus the time that the votes take", o.Height, earliest)
	case o.Action == Cancel && !upgrading:
		return nil, fmt.Errorf("no upgrade is scheduled at block %d", state.Height())
	case o.Action == CancelAmendment && !amending:
		return nil, fmt.Errorf("no change of the game is scheduled at block %d", state.Height())
	case o.Action == Cancel:
		o.Image, o.Height = upgrade.Image, upgrade.Height
	case o.Action == CancelAmendment:
		o.Terms, o.Height = amendment.Terms, amendment.Height
		if len(amendment.Returns) > 0 {
			o.Return = amendment.Returns[0]
		}
	case o.Action == Forgive || o.Action == Bar:
		if err := state.Game().CheckDebtor(o.Stake, o.Action == Bar); err != nil {
			return nil, err
		}
	case o.Action == Amend:
		if err := state.CheckAmendment(o.Amendment()); err != nil {
			return nil, err
		}
	}
	m := &Motion{Version: motionVersion, Order: o, Votes: map[genesis.Address][]byte{}}
	for _, h := range handovers {
		m.Handovers = append(m.Handovers, h.Encode())
	}
	if err := m.follow(state.Genesis()); err != nil {
		return nil, err
	} else if m.era.ID != state.Era().ID {
		return nil, errors.New("the validators have changed meanwhile; draft it again")
	}
	decree, err := m.decree(state.Genesis())
	if err == nil && o.appoints() {
		err = cmp.Or(state.CheckAppointment(decree), devkeys.Check(state.Genesis(), o.Appointee))
	}
	if err != nil || o.Action != ChangeValidators {
		return m, err
	}
	if err := state.CheckChange(decree.Change); err != nil && !errors.Is(err, ledger.ErrGap) { // the votes can be gathered while it is too soon
		return nil, err
	}
	return m, nil
}

// Read returns the motion in one or more copies of a file, with all their votes that count.
// The ledger refuses a decree for one bad vote, and any validator can put one in the copy that it returns.
func Read(g *genesis.Genesis, paths ...string) (*Motion, error) {
	all := &Motion{Version: motionVersion, Votes: map[genesis.Address][]byte{}}
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var m Motion
		err = genesis.DecodeFile(text, &m)
		switch {
		case m.Version > motionVersion:
			return nil, fmt.Errorf("%s has version %d, and this release reads up to %d: upgrade quayside", path, m.Version, motionVersion)
		case err != nil:
			return nil, fmt.Errorf("%s is not a decree: %w", path, err)
		case m.Version != motionVersion || actions[m.Action] == 0:
			return nil, fmt.Errorf("%s is not a decree: it has no version or no known action", path)
		}
		if err := m.follow(g); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if i > 0 && (m.Order != all.Order || m.era.ID != all.era.ID) {
			return nil, fmt.Errorf("%s and %s are different decrees", paths[0], path)
		}
		all.Order, all.Handovers, all.era = m.Order, m.Handovers, m.era
		decree, err := m.decree(g)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for _, vote := range decree.Votes {
			if decree.Counts(vote, m.era) {
				all.Votes[vote.Validator] = vote.Signature[:]
			} else {
				all.Dropped = append(all.Dropped, fmt.Sprintf("%s has a vote in the name of %s that is no validator's for this decree", path, vote.Validator.Short()))
			}
		}
	}
	return all, nil
}

// Write replaces the file at path with the motion.
func (m *Motion) Write(path string) error {
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return outfile.WriteBytes(path, append(text, '\n'))
}

// Vote adds a validator's vote. It refuses an image that this build lacks,
// since the ledger would halt if a quorum voted for one.
func (m *Motion) Vote(g *genesis.Genesis, validator ed25519.PrivateKey) error {
	decree, err := m.decree(g)
	if err != nil {
		return err
	}
	if own := genesis.Address(keyfile.Public(validator)); !m.era.Validators.Has(own) && !m.Admits(own) {
		return fmt.Errorf("%s is not a validator's key; vote in a ledger node's home", own)
	}
	if m.Action == Upgrade && ledger.BuiltIn().On(g)[m.Image] == nil {
		return fmt.Errorf("this release lacks image %s; install the one that has it, and then vote", m.Image)
	}
	vote := decree.Vote(validator, m.era.SigningID)
	m.Votes[vote.Validator] = vote.Signature[:]
	return nil
}

func (m *Motion) decree(g *genesis.Genesis) (*ledger.Decree, error) {
	if m.Action == SetOperator {
		if !m.Operator.Usable() {
			return nil, fmt.Errorf("%s is not a usable public key", m.Operator)
		} else if err := devkeys.Check(g, m.Operator); err != nil {
			return nil, err
		}
	}
	d := &ledger.Decree{Serial: m.Serial, Until: m.Until, Action: actions[m.Action], Operator: m.Operator, Upgrade: ledger.Upgrade{Image: m.Image, Height: m.Height}}
	d.Appointee, d.Replaced, d.Asset = m.Appointee, m.Remove, m.Asset
	d.Amendment, d.Stake = m.Amendment(), m.Stake
	if m.Action == ChangeValidators {
		var err error
		if d.Change, err = m.change(g, m.era); err != nil {
			return nil, err
		}
	}
	for validator, signature := range m.Votes {
		vote := ledger.Vote{Validator: validator}
		copy(vote.Signature[:], signature) // one of the wrong length does not verify
		d.Votes = append(d.Votes, vote)
	}
	return d, nil
}
