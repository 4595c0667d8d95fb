package demo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/user/disputetext"
)

// waitStep is how many blocks pass between two lines about the window.
const waitStep = 100

func (s *story) cheat(ctx context.Context) error {
	s.say("\n3. The operator cheats")
	operator, err := s.cluster.Operator()
	if err != nil {
		return err
	}
	if err := s.LedgerSend(ctx, s.cluster.Faucet, client.AddressOf(operator), dollars, s.Genesis().Game.MinBond); err != nil {
		return err
	}
	claims := make(chan liar.Claim, 1)
	var attack liar.Report
	group, playing := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		attack, err = liar.Run(playing, liar.Config{
			Genesis: s.Genesis(), Ledgers: s.cluster.Ledger, Key: operator, Dir: s.cluster.Dir,
			Lie: liar.InventedWithdrawal, Seed: s.report.Seed, OnClaim: func(claim liar.Claim) { claims <- claim },
		})
		return err
	})
	var withdrawal uint64
	group.Go(func() error {
		for len(claims) == 0 { // the operator needs a fresh batch to lie about
			if _, err := s.do(playing, s.shipper, client.Transfer(s.carrier.Account, dollars, 1_00)); err != nil {
				return err
			}
		}
		claim := <-claims
		s.say("   A root is a hash of every balance after a batch of transactions. The operator")
		s.say("   makes up root %s for batch %d: %s.", claim.Root.Short(), claim.Batch, claim.Story)
		var err error
		if withdrawal, err = s.withdraw(playing); err != nil {
			return err
		}
		return s.watch(playing, claim.Batch)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if attack.PayoutsPaid > 0 || attack.Final > 0 {
		s.report.FalseRootsFinal = max(s.report.FalseRootsFinal, attack.Final)
		return errors.New("the operator's lie stood")
	}
	s.say("   The operator asked for its invented withdrawal %d times, and was paid nothing.", attack.PayoutsTried)
	return s.collect(ctx, withdrawal)
}

// watch tells each thing that happens in a batch's dispute once, until the batch is final.
func (s *story) watch(ctx context.Context, batch uint64) error {
	told := map[string]bool{}
	for {
		dispute, err := s.Dispute(ctx, batch)
		if err != nil && !client.IsNotFound(err) {
			return err
		}
		for _, line := range s.lines(dispute) {
			if !told[line] {
				told[line] = true
				s.say("%s", line)
			}
		}
		if dispute.GetBatch().GetFinalHeight() != 0 {
			s.count(dispute)
			return nil
		}
		time.Sleep(blockTime / 2)
	}
}

// lines returns the dispute's story so far.
func (s *story) lines(d *api.GetDisputeResponse) (lines []string) {
	add := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	who := map[uint64]string{}
	for _, rival := range d.GetRivals() {
		stake := s.FormatAmount(dollars, rival.Amount)
		switch rival.Verdict {
		case api.Verdict_VERDICT_INVALID:
			who[rival.Stake] = "the operator"
			add("   block %d: the operator stakes %s on root %.8s.", rival.BackedHeight, stake, rival.Root)
		case api.Verdict_VERDICT_VALID:
			who[rival.Stake] = "the verifier"
			add("   block %d: the verifier has replayed the ledger's data, and stakes %s on root %.8s.", rival.BackedHeight, stake, rival.Root)
		}
	}
	if len(who) < 2 || len(d.Duels) == 0 {
		return lines
	}
	duel, game := d.Duels[0], s.Genesis().Game
	add("\n4. The two duel on the ledger")
	money := func(units uint64) string { return s.FormatAmount(dollars, units) }
	for _, line := range (disputetext.Teller{GetDisputeResponse: d, Game: game, Money: money, Names: who}).Duel(duel) {
		add("   %s", line)
	}
	if duel.End == api.Defeat_DEFEAT_NONE {
		return lines
	}
	add("\n5. The %d-block window runs out, in case anyone else objects", game.Window)
	for left := game.Window - waitStep; left > 0 && d.Position.Height+left >= d.Batch.WindowCloses; left -= waitStep {
		add("   block %d: %d blocks to go.", d.Batch.WindowCloses-left, left)
	}
	for _, root := range d.Batch.Roots {
		switch root.Standing {
		case api.Standing_STANDING_FINAL:
			add("   block %d: root %.8s is final.", d.Batch.FinalHeight, root.Root)
		case api.Standing_STANDING_REMOVED:
			add("   block %d: root %.8s is thrown out.", d.Batch.FinalHeight, root.Root)
		}
	}
	return lines
}

func (s *story) count(d *api.GetDisputeResponse) {
	s.report.StepProofs = int(d.StepProofs)
	for _, root := range d.Batch.Roots {
		valid, removed := root.Verdict == api.Verdict_VERDICT_VALID, root.Standing == api.Standing_STANDING_REMOVED
		switch {
		case valid && removed:
			s.report.ValidRootsRemoved++
		case removed:
			s.report.FalseRootsRemoved++
		case !valid:
			s.report.FalseRootsFinal++
		}
	}
}
