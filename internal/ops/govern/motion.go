package govern

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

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
	SetOperator     Action = "operator"
	Upgrade         Action = "upgrade"
	Cancel          Action = "cancel"
	Amend           Action = "amend"
	CancelAmendment Action = "cancel-amendment"
	Forgive         Action = "forgive"
	Bar             Action = "bar"
)

var actions = map[Action]ledger.Action{
	SetOperator: ledger.SetOperator, Upgrade: ledger.ScheduleUpgrade, Cancel: ledger.CancelUpgrade,
	Amend: ledger.ScheduleAmendment, CancelAmendment: ledger.CancelAmendment, Forgive: ledger.ForgiveDebt, Bar: ledger.BarStake,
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
}

func (o Order) String() string {
	switch o.Action {
	case SetOperator:
		return fmt.Sprintf("make %s the posting key", o.Operator)
	case Upgrade:
		return fmt.Sprintf("pause data from block %d, and upgrade to image %s", o.Height, o.Image)
	case Amend:
		p, returned := o.Terms.Game, ""
		if o.Return.Amount > 0 {
			returned = fmt.Sprintf(", and return %d reserved units to %s", o.Return.Amount, o.Return.Address)
		}
		return fmt.Sprintf("pause data from block %d, and then play the open game with a bond of %d units, a window of %d and a clock of %d, with %s%s%s",
			o.Height, p.MinBond, p.Window, p.Clock, describeCaps(o.Terms.Limits), describeRoom(o.Terms), returned)
	case Forgive:
		return fmt.Sprintf("forgive what stake %d owes for braking, and lift any bar on it", o.Stake)
	case Bar:
		return fmt.Sprintf("bar stake %d from braking, after two windows", o.Stake)
	case CancelAmendment:
		return "cancel the scheduled change of the game"
	default:
		return "cancel the scheduled upgrade"
	}
}

func describeCaps(l genesis.Limits) string {
	describe := func(f genesis.Floor) string {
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

// Pauses reports whether the order stops data at its Height.
func (o Order) Pauses() bool { return o.Action == Upgrade || o.Action == Amend }

// Motion is a decree that is gathering votes. The votes are its checksum.
type Motion struct {
	Version int `json:"version"`
	Order
	Votes map[genesis.Address][]byte `json:"votes"`
	// Dropped describes each vote that [Read] left out.
	Dropped []string `json:"-"`
}

// Draft returns a motion with no votes, for a ledger in that state.
func Draft(state *ledger.State, o Order) (*Motion, error) {
	o.Chain, o.Serial = state.ID().String(), state.Decrees()
	if day := state.Genesis().Setup().DayBlocks; !state.FirstReleases() {
		o.Until = (state.Height()/uint64(day) + 2) * uint64(day) // the end of the next day, so that drafts of one day agree
	}
	upgrade, upgrading := state.Upgrade()
	amendment, amending := state.Amendment()
	switch earliest := state.Height() + 1 + 2*state.Game().Params().Window; {
	case o.Action == SetOperator && state.Operator() == o.Operator:
		return nil, errSameKey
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
	_, err := m.decree(state.Genesis())
	return m, err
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
		case i > 0 && m.Order != all.Order:
			return nil, fmt.Errorf("%s and %s are different decrees", paths[0], path)
		}
		all.Order = m.Order
		decree, err := m.decree(g)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for _, vote := range decree.Votes {
			if decree.Counts(vote, era.First(g)) {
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
	if own := genesis.Address(keyfile.Public(validator)); !slices.Contains(g.Validators, own) {
		return fmt.Errorf("%s is not a validator's key; vote in a ledger node's home", own)
	}
	if m.Action == Upgrade && ledger.BuiltIn()[m.Image] == nil {
		return fmt.Errorf("this release lacks image %s; install the one that has it, and then vote", m.Image)
	}
	vote := decree.Vote(validator, g.ID())
	m.Votes[vote.Validator] = vote.Signature[:]
	return nil
}

func (m *Motion) decree(g *genesis.Genesis) (*ledger.Decree, error) {
	if id := g.ID().String(); m.Chain != id {
		return nil, fmt.Errorf("the decree is for chain %.40q, and this is %s", m.Chain, id)
	}
	if m.Action == SetOperator {
		if !m.Operator.Usable() {
			return nil, fmt.Errorf("%s is not a usable public key", m.Operator)
		} else if err := devkeys.Check(g, m.Operator); err != nil {
			return nil, err
		}
	}
	d := &ledger.Decree{Serial: m.Serial, Until: m.Until, Action: actions[m.Action], Operator: m.Operator, Upgrade: ledger.Upgrade{Image: m.Image, Height: m.Height}}
	d.Amendment, d.Stake = m.Amendment(), m.Stake
	for validator, signature := range m.Votes {
		vote := ledger.Vote{Validator: validator}
		copy(vote.Signature[:], signature) // one of the wrong length does not verify
		d.Votes = append(d.Votes, vote)
	}
	return d, nil
}
