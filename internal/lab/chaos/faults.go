package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	// recoveryLimit is how long a node may take to be ready once its fault is over.
	recoveryLimit = 2 * time.Minute
	statusTimeout = time.Second
	poll          = 50 * time.Millisecond
	slowLink      = 150 * time.Millisecond // each way
	// A verifier that must keep its promise is down for this share of its clock in a duel.
	duelOutageShare = 10
)

// strike is one fault in progress.
type strike struct {
	*run
	ctx    context.Context
	random *rand.Rand
	target target
	node   *devnet.Node // the one that was chosen, if the fault has a target
	hold   time.Duration
	note   string
}

// Leader returns the sequencer that leads, and waits for one if need be.
func Leader(ctx context.Context, c *devnet.Cluster) (leader *devnet.Node, err error) {
	client := serve.NewClient()
	defer client.CloseIdleConnections()
	err = await(ctx, recoveryLimit, "a leader of the sequencers", func(ctx context.Context) bool {
		var term uint64
		for _, node := range c.Of(deploy.Sequencer) {
			status, _ := apiconnect.NewSequencerServiceClient(client, serve.URL(node.Address)).Status(ctx, &api.SequencerStatusRequest{})
			if status.GetRole() == "leader" && status.GetTerm() >= term {
				leader, term = node, status.GetTerm()
			}
		}
		return leader != nil
	})
	return leader, err
}

// await polls until something is true.
func await(ctx context.Context, limit time.Duration, what string, done func(context.Context) bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("waited %v for %s", limit, what))
	defer cancel()
	for clock.Sleep(ctx, poll) {
		call, cancel := context.WithTimeout(ctx, statusTimeout)
		finished := done(call)
		if cancel(); finished {
			return nil
		}
	}
	return context.Cause(ctx)
}

func (s *strike) choose(t target) (*devnet.Node, error) {
	nodes := s.cluster.Of(t.role())
	switch t {
	case theLeader:
		return Leader(s.ctx, s.cluster)
	case aFollower:
		leader, err := Leader(s.ctx, s.cluster)
		if err != nil {
			return nil, err
		}
		nodes = slices.DeleteFunc(nodes, func(n *devnet.Node) bool { return n == leader })
	case aVerifier:
		nodes = nodes[1:] // the promise about roots needs one that is up
	case aLedger, aGateway:
	}
	return nodes[s.random.IntN(len(nodes))], nil
}

// Crash kills nodes at once, and starts them again after a while.
func Crash(ctx context.Context, down time.Duration, nodes ...*devnet.Node) (err error) {
	for _, node := range nodes {
		node.Pause() // so that none sees another die
	}
	for _, node := range nodes {
		node.Kill()
	}
	if !clock.Sleep(ctx, down) {
		return context.Cause(ctx)
	}
	for _, node := range nodes {
		err = errors.Join(err, node.Start())
	}
	return err
}

// Rejoin waits until nodes are ready.
func Rejoin(ctx context.Context, nodes ...*devnet.Node) error {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryLimit, fmt.Errorf("it did not rejoin within %v", recoveryLimit))
	defer cancel()
	for _, node := range nodes {
		if err := node.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *strike) between(least, most time.Duration) time.Duration {
	return least + time.Duration(s.random.Int64N(int64(most-least)))
}

func (s *strike) kill() error { return Crash(s.ctx, s.hold, s.node) }

// killGateways leaves clients only the sequencers.
func (s *strike) killGateways() error { return Crash(s.ctx, s.hold, s.cluster.Of(deploy.Gateway)...) }

// crashLoop kills a node as it starts, catches up and works (faults R1 and R3).
func (s *strike) crashLoop() (err error) {
	for end := time.Now().Add(s.hold); err == nil && time.Now().Before(end); {
		err = Crash(s.ctx, 0, s.node)
		clock.Sleep(s.ctx, s.between(10*time.Millisecond, 50*time.Millisecond<<s.random.IntN(7)))
	}
	return err
}

// pause is faults S3, V1 and C1.
func (s *strike) pause() error {
	s.node.Pause()
	clock.Sleep(s.ctx, s.hold)
	s.node.Resume()
	return nil
}

// stutter stalls a node again and again, as a slow disk or a starved machine would.
func (s *strike) stutter() error {
	for end := time.Now().Add(s.hold); time.Now().Before(end) && clock.Sleep(s.ctx, s.between(5*time.Millisecond, 100*time.Millisecond)); {
		s.node.Pause()
		clock.Sleep(s.ctx, s.between(50*time.Millisecond, 600*time.Millisecond))
		s.node.Resume()
	}
	return nil
}

// onLinks harms what a node hears, says or both. Its clients still reach it (fault S5).
func onLinks(h harm, in, out bool) func(*strike) error {
	return func(s *strike) error {
		return s.harm(h, func(from, to string) bool { return in && to == s.node.Name || out && from == s.node.Name })
	}
}

func (s *strike) harm(h harm, match func(from, to string) bool) error {
	defer s.links.impose(h, match)()
	clock.Sleep(s.ctx, s.hold)
	return nil
}

// vanish loses the connections that a node has open, or with no target every node's.
func (s *strike) vanish() error {
	lost, err := s.links.vanish(func(dialler, listener string) bool {
		return s.node == nil || dialler == s.node.Name || listener == s.node.Name
	})
	s.note = fmt.Sprint(lost, " connections")
	clock.Sleep(s.ctx, s.hold)
	return err
}

func isLedger(name string) bool { return strings.HasPrefix(name, string(deploy.Ledger)) }

// leaderWithoutLedger is fault S1.
func (s *strike) leaderWithoutLedger() error {
	leader, err := Leader(s.ctx, s.cluster)
	if err != nil {
		return err
	}
	s.note = leader.Name
	return s.harm(harm{cut: true}, func(from, to string) bool {
		return from == leader.Name && isLedger(to) || to == leader.Name && isLedger(from)
	})
}

// blockers returns the fewest ledger nodes without which there is no quorum.
func (s *strike) blockers() []*devnet.Node {
	nodes := s.shuffled(deploy.Ledger)
	return nodes[:len(nodes)-s.cluster.Genesis.Quorum()+1]
}

func (s *strike) noQuorum() error { return Crash(s.ctx, s.hold, s.blockers()...) }

func (s *strike) splitLedger() error {
	apart := map[string]bool{}
	for _, node := range s.blockers() {
		apart[node.Name] = true
	}
	return s.harm(harm{cut: true}, func(from, to string) bool { return isLedger(from) && isLedger(to) && apart[from] != apart[to] })
}

func (s *strike) killAll() error { return Crash(s.ctx, s.hold/4, s.cluster.Nodes...) }

func (s *strike) killSequencers() error {
	return Crash(s.ctx, s.hold/4, s.cluster.Of(deploy.Sequencer)...)
}

// killInDuel kills the first verifier while it is in a duel, and on odd draws wipes it too.
func (s *strike) killInDuel() error {
	s.attack(s.random, cast.Slow)
	node := s.cluster.Of(deploy.Verifier)[0]
	verifier := apiconnect.NewVerifierServiceClient(s.http, serve.URL(node.Address))
	err := await(s.ctx, recoveryLimit, "a duel", func(ctx context.Context) bool {
		status, _ := verifier.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{})
		return status.GetChallenger().GetDuels() > 0
	})
	if err == nil && s.random.IntN(2) == 1 {
		s.note, err = "with an empty disk", node.Wipe()
	}
	if err != nil {
		return err
	}
	g := s.cluster.Genesis
	return Crash(s.ctx, time.Duration(g.Game.Clock/duelOutageShare)*g.BlockTime(), node)
}

func (s *strike) emptyDisk() error {
	return errors.Join(s.node.Wipe(), Crash(s.ctx, s.hold/4, s.node))
}

// oldDisk copies a node's disk, lets the node go on, and then starts it from the copy.
func (s *strike) oldDisk() error {
	old, err := copyDisk(s.node)
	clock.Sleep(s.ctx, s.hold)
	return errors.Join(err, s.node.Wipe(), os.Rename(old, s.node.DataDir()), s.node.Start())
}

func copyDisk(node *devnet.Node) (copied string, err error) {
	copied = filepath.Join(node.Home, "old")
	node.Pause()
	defer node.Resume()
	time.Sleep(2 * poll) // a write that has begun ends first
	return copied, os.CopyFS(copied, os.DirFS(node.DataDir()))
}

// fullDisk makes writes fail, some of them half done. The node must stop and say why.
func (s *strike) fullDisk() error {
	exited, logged := s.node.ExpectExit(), s.logSize()
	// Each limit is half the last, so the large files fail first, at any offset.
	pid, limit := s.node.PID(), 1<<20+s.random.Uint64N(1<<20)
	if err := limitFiles(pid, limit); err != nil {
		return err
	}
	for limit > 0 && clock.Sleep(s.ctx, poll*time.Duration(1+s.random.IntN(6))) && s.node.PID() == pid {
		limit /= 2
		_ = limitFiles(pid, limit) // it fails only if the node has just stopped
	}
	select {
	case <-exited:
	case <-time.After(recoveryLimit):
		s.problem("%s went on for %v with a disk that takes no writes", s.node.Name, recoveryLimit)
	case <-s.ctx.Done():
	}
	s.checkLastWords(logged, "file too large", "disk is full")
	return Crash(s.ctx, s.hold/2, s.node)
}

// damage flips a bit in one file. The node may repair it, never read it or stop
// and say why, and the audit shows whether it gave a wrong answer. Then it gets
// the documented remedy, an empty disk.
func (s *strike) damage() error {
	s.node.Kill()
	path, err := s.flipBit()
	logged := s.logSize()
	if err == nil {
		err = s.node.Start()
	}
	if err != nil {
		return err
	}
	s.note = path
	select {
	case <-s.node.ExpectExit():
		s.checkLastWords(logged, "damaged", "unknown format version")
	case <-time.After(s.hold):
	case <-s.ctx.Done():
	}
	return errors.Join(s.node.Wipe(), s.node.Start())
}

// flipBit draws a folder first, so that a folder of many files does not hide the rest.
func (s *strike) flipBit() (string, error) {
	var folders [][]string
	index := map[string]int{}
	err := filepath.WalkDir(s.node.DataDir(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			if _, seen := index[filepath.Dir(path)]; !seen {
				index[filepath.Dir(path)], folders = len(folders), append(folders, nil)
			}
			folders[index[filepath.Dir(path)]] = append(folders[index[filepath.Dir(path)]], path)
		}
		return nil
	})
	if err != nil || len(folders) == 0 {
		return "no file yet", err
	}
	files := folders[s.random.IntN(len(folders))]
	path := files[s.random.IntN(len(files))]
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	used := len(strings.TrimRight(string(content), "\x00")) // a log may be mostly reserved space
	at := s.random.IntN(max(used, 1))
	content[at] ^= 1 << s.random.IntN(8)
	return fmt.Sprintf("byte %d of %d in %s", at, used, strings.TrimPrefix(path, s.node.Home+"/")), os.WriteFile(path, content, 0o600)
}

func (s *strike) logSize() int {
	log, _ := os.ReadFile(s.node.LogFile()) // a missing log fails the check that follows
	return len(log)
}

// checkLastWords holds that a node that has stopped ended with a message, and that it names the cause.
func (s *strike) checkLastWords(from int, causes ...string) {
	log, _ := os.ReadFile(s.node.LogFile())
	text := string(log[min(from, len(log)):])
	_, last, said := strings.Cut("\n"+text, "\nquayside: ")
	if s.ctx.Err() == nil && (!said || !slices.ContainsFunc(causes, func(cause string) bool { return strings.Contains(last, cause) })) {
		s.problem("%s stopped without saying %q (%s); its log ends:\n%s", s.node.Name, causes[0], s.note, s.node.LogTail())
	}
}
