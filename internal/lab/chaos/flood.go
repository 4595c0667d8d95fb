package chaos

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/lab/flood"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

const (
	floodFault = "flood"
	// floodedPort is how many connections each node takes from strangers in a run with a flood.
	// One process has too few descriptors to fill every port at the default.
	floodedPort = 512
	// floodGrowth is the most that a flood may add to a node's peak memory.
	floodGrowth = 1536 << 20
	// floodedRead is how long an honest read may take meanwhile.
	floodedRead = 5 * time.Second
)

// narrowPort lowers a node's limit on connections to floodedPort.
func narrowPort(node *devnet.Node) error {
	path, setting := filepath.Join(node.Home, home.ConfigFile), fmt.Appendf(nil, "max_connections = %d\n", floodedPort)
	text, err := os.ReadFile(path)
	if err != nil || bytes.HasPrefix(text, setting) {
		return err
	}
	return os.WriteFile(path, append(setting, text...), 0o600)
}

// floodExtra is how much longer than other faults a flood lasts: a window, so that a whole duel is played under it.
func (c *Config) floodExtra() time.Duration {
	return time.Duration(cmp.Or(c.Window, game.DefaultParams().Window)) * c.BlockTime
}

// floodEveryPort sets every known kind of stranger on every node at once. Meanwhile honest
// reads must be answered, and the first verifier must restart in a duel and win it.
func (s *strike) floodEveryPort() error {
	before := map[*devnet.Node]int64{}
	ctx, stop := context.WithCancel(s.ctx)
	strangers := &flood.Flood{Sources: flood.UsualSources}
	defer strangers.Wait()
	defer stop()
	for _, node := range s.cluster.Nodes {
		before[node] = node.PeakRSS()
	}
	// The load's first accounts are its busiest.
	strangers.Besiege(ctx, flood.Siege{Network: s.cluster.Network, Idle: floodedPort + 64, Account: reserved})
	end := time.Now().Add(s.hold + s.floodExtra())
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	var reader errgroup.Group
	var slowest time.Duration
	reader.Go(func() (err error) {
		slowest, err = s.slowestRead(reading)
		return err
	})
	clock.Sleep(ctx, s.hold/4)
	won, err := s.restartAndWin(ctx)
	if err == nil {
		clock.Sleep(ctx, time.Until(end))
		err = Rejoin(ctx, s.cluster.Nodes...)
	}
	stopReading()
	if err = errors.Join(err, reader.Wait()); err != nil {
		return fmt.Errorf("under the flood: %w", err)
	}
	var growth int64
	for node, peak := range before {
		grown := node.PeakRSS() - peak
		if growth = max(growth, grown); grown > floodGrowth {
			s.problem("the flood added %d MiB to the memory of %s", grown>>20, node.Name)
		}
	}
	s.note = fmt.Sprintf("%d connections; a node grew by up to %d MiB; the slowest honest read took %v; the defender won %v after a restart %s",
		strangers.Dialled.Load(), growth>>20, slowest.Round(time.Millisecond), won.Round(time.Second), s.note)
	return nil
}

// restartAndWin kills the first verifier in a duel, and returns how long after its restart no false root was left.
func (s *strike) restartAndWin(ctx context.Context) (time.Duration, error) {
	if err := s.killInDuel(); err != nil {
		return 0, err
	}
	restarted := time.Now()
	defender := apiconnect.NewVerifierServiceClient(s.http, call.URL(s.cluster.Verifiers[0]))
	err := await(ctx, s.settleLimit(), "the restarted defender to win", func(ctx context.Context) bool {
		status, err := defender.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{})
		return err == nil && status.NotReady == "" && status.InvalidRoots == 0 && status.GetChallenger().GetDuels() == 0
	})
	return time.Since(restarted), err
}

// floodErr holds that strangers alone cost the load no request.
func (r *Result) floodErr() error {
	hasOther := func(round Round) bool { return len(round.Faults) != 1 || round.Faults[0].Name != floodFault }
	if len(r.Rounds) == 0 || slices.ContainsFunc(r.Rounds, hasOther) || r.Load.GivenUp == 0 {
		return nil
	}
	return fmt.Errorf("under the flood, %d of the load's %d requests were given up", r.Load.GivenUp, r.Load.Requests)
}

// slowestRead reads a book from a verifier that was left running, each time on a new connection, until ctx ends.
func (s *strike) slowestRead(ctx context.Context) (slowest time.Duration, _ error) {
	address := call.URL(s.cluster.Verifiers[len(s.cluster.Verifiers)-1])
	for clock.Sleep(ctx, poll) {
		began, client := time.Now(), call.NewClient()
		reading, cancel := context.WithTimeout(context.WithoutCancel(ctx), floodedRead)
		_, err := apiconnect.NewVerifierServiceClient(client, address).GetBook(reading, &api.GetBookRequest{})
		cancel()
		client.CloseIdleConnections()
		if err != nil {
			return 0, fmt.Errorf("an honest read: %w", err)
		}
		slowest = max(slowest, time.Since(began))
	}
	return slowest, nil
}
