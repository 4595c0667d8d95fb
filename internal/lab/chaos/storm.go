package chaos

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	stormFault = "storm"
	// Each client of a storm has an account and a TLS connection, and sends a transfer every stormPace.
	mostStormClients = 10_000
	stormPace        = 250 * time.Millisecond
	stormWarmUp      = 6 * time.Second
	// crowdStart is ample for their process to start.
	crowdStart = time.Second
	// stormCores keeps the nodes as small as their usual machines, so that clients can swamp them.
	stormCores = "GOMAXPROCS=4"
	// stormPatience is how long such a client waits for an answer.
	stormPatience = 10 * time.Second

	// All but lateShare of the attempts must be answered within promptAnswer,
	// and every client must be served again within stormRecovery.
	promptAnswer  = 2 * time.Second
	lateShare     = 0.01
	stormRecovery = 20 * time.Second
)

// stormClients returns how many accounts, after the reserved ones, are kept for a storm. It is 0 in a run that has none.
func (c *Config) stormClients() int {
	if !strings.Contains(strings.Join(c.Faults, "+"), stormFault) {
		return 0
	}
	return min(mostStormClients, c.Accounts/2)
}

// storm stalls the ledger under thousands of clients that retry, and reconnect when they
// are told to try another node. The sequencers must keep their leader, and go on answering.
func (s *strike) storm() error {
	before, err := s.sequencersTerm()
	if err != nil {
		return err
	}
	stall := s.stall
	if s.Attach != "" {
		if late := stormWarmUp - time.Until(s.StallAt); late > 0 {
			return fmt.Errorf("the storm was ready %v too late for the stall: choose a later time", late.Round(time.Millisecond))
		}
		clock.Sleep(s.ctx, time.Until(s.StallAt)-stormWarmUp-crowdStart)
		stall = s.witnessStall
	}
	met, err := s.withCrowd(stall)
	if err != nil {
		return err
	}
	after, err := s.sequencersTerm()
	late := float64(met.Late) / float64(met.Attempts)
	served := "all were served"
	if met.Unserved > 0 {
		served = fmt.Sprintf("%d were still not served", met.Unserved)
	}
	s.note = fmt.Sprintf("%d clients made %d attempts and %d reconnections; %.2f%% waited over %v, and %d got no answer; "+
		"%d elections; %s %.1f s after the stall",
		len(met.Next), met.Attempts, met.Reconnections, 100*late, promptAnswer, met.Unanswered, after-before, served, met.Recovery.Seconds())
	s.Progress("%4.0f s: %s", s.record.Now().Seconds(), s.note)
	if err == nil && (after != before || late > lateShare || met.Unanswered > 0 || met.Unserved > 0 || met.Recovery > stormRecovery) {
		s.problem("in the storm, %s", s.note)
	}
	return err
}

// withCrowd runs a [Crowd] from before a stall until all its clients are served again.
func (s *strike) withCrowd(stall func() error) (met crowdReport, err error) {
	shards := max(1, s.Shards)
	first, end := s.stormClients()*s.Shard/shards, s.stormClients()*(s.Shard+1)/shards
	if s.crowdNext == nil {
		s.crowdNext = make([]uint64, end-first)
	}
	order := crowdOrder{Seed: s.Seed, Cluster: s.cluster.Dir, Record: s.record.Annex(), First: first, Next: s.crowdNext}
	for i := range s.crowdNext {
		order.Keys = append(order.Keys, s.population.PrivateKey(uint64(reserved+first+i)))
	}
	self, err := os.Executable()
	if err != nil {
		return met, err
	}
	ctx, kill := context.WithCancel(s.ctx)
	defer kill()
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, cmp.Or(s.Binary, self), "crowd")
	cmd.Stderr = &complaint
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return met, err
	}
	orders, reports := json.NewEncoder(in), json.NewDecoder(out)
	steps := []func() error{
		func() error { return orders.Encode(order) },
		func() error { return reports.Decode(new(time.Time)) },
		stall,
		func() error { return orders.Encode(time.Now()) },
		func() error { return reports.Decode(&met) },
	}
	for _, step := range steps {
		if err := step(); err != nil {
			kill()
			_ = cmd.Wait() // it has just been killed
			return met, fmt.Errorf("with the storm's clients: %w %s", err, &complaint)
		}
	}
	s.crowdNext = met.Next
	return met, cmd.Wait()
}

// stall freezes enough validators to stop the ledger, once the clients have warmed up.
func (s *strike) stall() error {
	clock.Sleep(s.ctx, stormWarmUp)
	stalled := s.blockers()
	for _, node := range stalled {
		node.Pause()
	}
	clock.Sleep(s.ctx, s.hold)
	for _, node := range stalled {
		node.Resume()
	}
	return nil
}

// witnessStall waits out a stall that the operator of an attached cluster makes, and fails if there is none.
func (s *strike) witnessStall() error {
	up, err := ledgerclient.New(s.cluster.Genesis, s.cluster.Ledger)
	if err != nil {
		return err
	}
	defer up.Close()
	heightAfter := func(d time.Duration) uint64 {
		clock.Sleep(s.ctx, time.Until(s.StallAt.Add(d)))
		asking, cancel := context.WithTimeout(s.ctx, statusTimeout)
		defer cancel()
		up.Statuses(asking)
		return up.Tip().Height
	}
	first, last := heightAfter(0), heightAfter(s.hold-statusTimeout)
	if first == 0 || last > first+1 { // one may have been on its way
		return fmt.Errorf("the ledger went from block %d to %d while it was to be stalled", first, last)
	}
	clock.Sleep(s.ctx, time.Until(s.StallAt.Add(s.hold)))
	return nil
}

func (s *strike) sequencersTerm() (uint64, error) {
	leader, err := Leader(s.ctx, s.cluster)
	if err != nil {
		return 0, err
	}
	status, err := sequencerAt(s.http, leader.Address).Status(s.ctx, &api.SequencerStatusRequest{})
	return status.GetTerm(), err
}
