package govern

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/devkeys"
	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/keyfile"
	"github.com/tidewell/quayside/internal/merkle"
)

const motionVersion = 1

// Action is what a motion asks for.
type Action string

// The actions.
const (
	SetOperator Action = "operator"
	Upgrade     Action = "upgrade"
	Cancel      Action = "cancel"
)

var actions = map[Action]chain.Action{SetOperator: chain.SetOperator, Upgrade: chain.ScheduleUpgrade, Cancel: chain.CancelUpgrade}

// Order is what a motion's votes are for.
type Order struct {
	Chain    string          `json:"chain_id"`
	Serial   uint64          `json:"serial"`
	Action   Action          `json:"action"`
	Operator genesis.Address `json:"operator,omitzero"`
	Image    merkle.Hash     `json:"image,omitzero"`
	Height   uint64          `json:"height,omitzero"`
}

func (o Order) String() string {
	switch o.Action {
	case SetOperator:
		return fmt.Sprintf("make %s the posting key", o.Operator)
	case Upgrade:
		return fmt.Sprintf("pause data from block %d, and upgrade to image %s", o.Height, o.Image)
	default:
		return "cancel the scheduled upgrade"
	}
}

func (o Order) inForce(at *api.LedgerGetCursorsResponse) bool {
	switch o.Action {
	case SetOperator:
		return bytes.Equal(at.Operator, o.Operator[:])
	case Upgrade:
		return at.UpgradeHeight == o.Height && bytes.Equal(at.UpgradeImage, o.Image[:]) || at.UpgradeHeight == 0 && bytes.Equal(at.Image, o.Image[:])
	default:
		return at.UpgradeHeight == 0
	}
}

// Motion is a decree that is gathering votes. The votes are its checksum.
type Motion struct {
	Version int `json:"version"`
	Order
	Votes map[genesis.Address][]byte `json:"votes"`
}

// Draft returns a motion with no votes, for a ledger that stands at the given cursors.
func Draft(g *genesis.Genesis, at *api.LedgerGetCursorsResponse, o Order) (*Motion, error) {
	o.Chain, o.Serial = g.ID().String(), at.Decrees
	switch earliest := at.Height + 1 + 2*g.Game.Window; {
	case o.Action == Upgrade && bytes.Equal(at.Image, o.Image[:]):
		return nil, fmt.Errorf("image %s is in force already; draft the upgrade with the new release", o.Image)
	case o.Action == Upgrade && o.Height < earliest:
		return nil, fmt.Errorf("block %d is too soon: users get two windows to leave, so the earliest is %d, plus the time that the votes take", o.Height, earliest)
	case o.Action == Cancel && at.UpgradeHeight == 0:
		return nil, fmt.Errorf("no upgrade is scheduled at block %d", at.Height)
	}
	m := &Motion{Version: motionVersion, Order: o, Votes: map[genesis.Address][]byte{}}
	_, err := m.decree(g)
	return m, err
}

// Read returns the motion in one or more copies of a file, with all their votes.
func Read(paths ...string) (*Motion, error) {
	all := &Motion{Version: motionVersion, Votes: map[genesis.Address][]byte{}}
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var m Motion
		err = json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &m)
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
		maps.Copy(all.Votes, m.Votes)
	}
	return all, nil
}

// Write replaces the file at path with the motion.
func (m *Motion) Write(path string) error {
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return durable.ReplaceBytes(path, 0o644, append(text, '\n'))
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
	if m.Action == Upgrade && chain.BuiltIn()[m.Image] == nil {
		return fmt.Errorf("this release lacks image %s; install the one that has it, and then vote", m.Image)
	}
	vote := decree.Vote(validator, g.ID())
	m.Votes[vote.Validator] = vote.Signature[:]
	return nil
}

func (m *Motion) decree(g *genesis.Genesis) (*chain.Decree, error) {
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
	d := &chain.Decree{Serial: m.Serial, Action: actions[m.Action], Operator: m.Operator, Upgrade: chain.Upgrade{Image: m.Image, Height: m.Height}}
	for validator, signature := range m.Votes {
		vote := chain.Vote{Validator: validator}
		copy(vote.Signature[:], signature) // the ledger refuses one of the wrong length
		d.Votes = append(d.Votes, vote)
	}
	return d, nil
}
