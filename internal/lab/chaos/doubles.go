package chaos

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// These faults strike a second node of a role while a first is away. Each is laid out to
// lose what was confirmed, if a node takes too few peers' word for what it may have forgotten.

// absence is how long a sequencer is away before another may restart without it, with time to spare.
const absence = 5 * time.Second

// needsThisRelease skips a fault that release 0.1.0 does not bear, while any node runs an earlier release.
func needsThisRelease(do func(*strike) error) func(*strike) error {
	return func(s *strike) error {
		if slices.ContainsFunc(s.cluster.Nodes, func(n *devnet.Node) bool { return s.binaryFor(n, "") != "" }) {
			s.note = "skipped during the upgrade"
			return nil
		}
		return do(s)
	}
}

func (s *strike) shuffled(role deploy.Role) []*devnet.Node {
	nodes := s.cluster.Of(role)
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// backUp copies a node's disk. The result restarts it with its own disk, an empty one or that copy.
func (s *strike) backUp(node *devnet.Node) (restart func() error, err error) {
	old, err := copyDisk(node)
	return func() (err error) {
		switch node.Kill(); s.random.IntN(3) {
		case 0:
			s.note = node.Name + " on its own disk"
		case 1:
			s.note, err = node.Name+" on an empty disk", node.Wipe()
		default:
			s.note, err = node.Name+" on an old disk", errors.Join(node.Wipe(), os.Rename(old, node.DataDir()))
		}
		return errors.Join(err, os.RemoveAll(old), node.Start())
	}, err
}

// restartBesideTheDead kills a sequencer, and restarts another. The two must serve before the first is back.
func (s *strike) restartBesideTheDead() error {
	nodes := s.shuffled(deploy.Sequencer)
	restart, err := s.backUp(nodes[1])
	if err != nil {
		return err
	}
	nodes[0].Kill()
	clock.Sleep(s.ctx, absence)
	return errors.Join(restart(), Rejoin(s.ctx, nodes[1:]...), nodes[0].Start())
}

// shiftingCut cuts off one sequencer from its peers, then another, and then the first again.
// The third restarts at the last shift, beside a peer that remembers only the first spell.
func (s *strike) shiftingCut() error {
	nodes := s.shuffled(deploy.Sequencer)
	cutOff := func(node *devnet.Node) (heal func()) {
		return s.links.impose(harm{cut: true}, func(from, to string) bool {
			return !isLedger(from) && !isLedger(to) && (from == node.Name || to == node.Name)
		})
	}
	healFirst := cutOff(nodes[0])
	clock.Sleep(s.ctx, absence)
	restart, err := s.backUp(nodes[2])
	healSecond := cutOff(nodes[1])
	healFirst()
	if err = errors.Join(err, s.serving(nodes[0], nodes[2])); err != nil {
		healSecond()
		return err
	}
	nodes[2].Pause()
	defer cutOff(nodes[0])()
	err = restart()
	healSecond()
	clock.Sleep(s.ctx, s.hold)
	return err
}

// serving waits until sequencers are ready, and have been for a moment.
func (s *strike) serving(nodes ...*devnet.Node) error {
	const moment = 10 // polls
	since := 0
	return await(s.ctx, recoveryLimit, "the two sequencers that can talk to serve", func(ctx context.Context) bool {
		if since++; slices.ContainsFunc(nodes, func(n *devnet.Node) bool { return n.Ready(ctx) != nil }) {
			since = 0
		}
		return since > moment
	})
}

// forgetfulQuorum leaves the latest blocks only with ledger nodes that are down. The rest are
// a quorum, of empty disks and of nodes that stopped earlier. They start, and start again.
func (s *strike) forgetfulQuorum() error {
	nodes := s.shuffled(deploy.Ledger)
	spare := len(nodes) - s.cluster.Genesis.Quorum()
	holders, quorum := nodes[:spare], nodes[spare:]
	stale, emptied := quorum[:spare], quorum[spare:]
	for _, node := range stale {
		node.Kill()
	}
	clock.Sleep(s.ctx, s.hold/2)
	emptied[0].Kill()
	clock.Sleep(s.ctx, time.Second) // the ledger has halted, and the holders get its last block
	for _, node := range holders {
		node.Kill()
	}
	var err error
	for _, node := range emptied {
		err = errors.Join(err, node.Wipe())
	}
	for range 2 {
		err = errors.Join(err, Crash(s.ctx, 0, quorum...))
		clock.Sleep(s.ctx, absence)
	}
	return errors.Join(err, Crash(s.ctx, 0, holders...))
}
