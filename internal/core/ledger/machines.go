package ledger

import (
	"fmt"
	"maps"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Machine runs the step at position in a batch's trace, from the machine whose
// hash is pre. It fails if proof is not a proof of that step.
type Machine func(chain frame.ChainID, batch Batch, position uint64, pre merkle.Hash, proof []byte) (post merkle.Hash, err error)

// Machines are the guest images that a build can judge by, by hash.
type Machines map[merkle.Hash]Machine

// BuiltIn returns the images in this build: its own, and every earlier release's.
func BuiltIn() Machines {
	machines := make(Machines)
	for _, image := range machine.Editions() {
		machines[image.Hash()] = machineOf(image)
	}
	return machines
}

func machineOf(image *machine.Image) Machine {
	return func(chain frame.ChainID, b Batch, position uint64, pre merkle.Hash, proof []byte) (merkle.Hash, error) {
		return image.Check(machine.Batch{Chain: chain, Frames: b.Frames, Count: b.Count}, position, pre, proof)
	}
}

// On returns the machines that a chain may have. A devnet may also have the draft, whose hash changes with the source.
func (m Machines) On(g *genesis.Genesis) Machines {
	if !g.Devnet {
		return m
	}
	all := Machines{machine.Draft().Hash(): machineOf(machine.Draft())}
	maps.Copy(all, m)
	return all
}

// CheckImage returns [ErrUnknownImage] if this build cannot go on. The state may then differ
// from the validators', since only a build that has an image knows what the switch to it queues.
func (s *State) CheckImage() error {
	_, err := s.machine(s.image)
	return err
}

// FollowHolds lets this copy apply blocks after a switch to an image that the build lacks, for as long as an older one judges.
// Its owner must compare each hash with the validators', run none of those blocks' frames, and not save it.
func (s *State) FollowHolds() { s.followsHolds = true }

// CheckNext is [State.CheckImage], but allows for [State.FollowHolds].
func (s *State) CheckNext() error {
	if s.followsHolds && s.HasImage(s.judge()) {
		return nil
	}
	return s.CheckImage()
}

// HasImage reports whether this build could go on under an image.
func (s *State) HasImage(image merkle.Hash) bool { return s.machines[image] != nil }

func (s *State) machine(image merkle.Hash) (Machine, error) {
	run, ok := s.machines[image]
	if !ok {
		return nil, fmt.Errorf("%w: from block %d it is %s; install the release that has it", ErrUnknownImage, s.height+1, image)
	}
	return run, nil
}
