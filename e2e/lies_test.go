package e2e

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/lab/demo"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

func TestDemo(t *testing.T) {
	t.Parallel()
	got, err := demo.Run(t.Context(), demo.Options{Binary: devnettest.Binary(t), Seed: 1, Say: t.Logf})
	if err != nil {
		t.Fatal(err)
	}
	want := demo.Report{Seed: 1, Processes: 9, PostedOps: got.PostedOps, Fills: 2, FalseRootsRemoved: 1, StepProofs: 1, WithdrawalsPaid: 1}
	if got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestEachLieIsThrownOutAndHonestMoneyIsPaid(t *testing.T) {
	t.Parallel()
	e := start(t, devnet.Options{})
	buyer, seller, behind := e.join("buyer", usd, 1_000_000), e.join("seller", lax, 100_000), e.join("behind", lax, 100_000)
	for _, maker := range []*client.Signer{seller, behind} {
		_, err := maker.Do(e.ctx, client.Place(client.Order{Market: laxUSD, ID: 1, Side: client.Sell, Price: 100, Lots: 100_000}))
		e.check(err)
	}

	bond := e.Genesis().Game.MinBond
	attacks := []liar.Config{
		{Lie: liar.MovedCent},
		{Lie: liar.WrongFill},
		{Lie: liar.ForgedSignature},
		{Lie: liar.WrongLastStep},
		{Lie: liar.InHostCall, Arrival: cast.Challenge, Richer: 1},
	}
	reports := make([]liar.Report, len(attacks))
	var liarKeys []string
	var liars sync.WaitGroup
	defer liars.Wait()
	var told atomic.Int32
	for i, attack := range attacks {
		attack.Genesis, attack.Ledgers, attack.Dir, attack.Seed = e.Genesis(), e.cluster.Ledger, t.TempDir(), uint64(i)
		attack.Key, attack.OnClaim = keyOf(string(attack.Lie)), func(liar.Claim) { told.Add(1) }
		liarKeys = append(liarKeys, client.AddressOf(attack.Key).String())
		e.check(e.LedgerSend(e.ctx, e.cluster.Faucet, client.AddressOf(attack.Key), usd, 21*bond))
		liars.Go(func() {
			var err error
			if reports[i], err = liar.Run(e.ctx, attack); err != nil {
				t.Errorf("%s: %v", attack.Lie, err)
			}
		})
	}
	var bought uint64
	e.until("every liar has a batch to lie about", func() bool {
		_, err := buyer.Do(e.ctx, client.Place(client.Order{Market: laxUSD, ID: 1, Side: client.Buy, Price: 100, Lots: 1}))
		e.check(err)
		bought++
		return int(told.Load()) == len(attacks)
	})
	address := client.AddressOf(keyOf("seller"))
	tx, err := seller.Do(e.ctx, client.Withdraw(address, usd, 50))
	e.check(err)
	e.check(e.WaitPaid(e.ctx, tx.Operations[0].Withdrawal.Number, nil))
	liars.Wait()

	for i, report := range reports {
		if report.Admitted != 1 || report.Removed != 1 || report.Final != 0 || report.Lost < bond {
			t.Fatalf("%s: %+v", attacks[i].Lie, report)
		}
		e.wantBeatenByProof(report.Claims[0], liarKeys)
	}
	paid, err := e.LedgerAccount(e.ctx, address)
	e.check(err)
	if paid.Balances[usd] != 50 {
		t.Errorf("the seller was paid %d, want 50", paid.Balances[usd])
	}
	e.wantBalance(buyer.Account, lax, bought)
	e.wantBalance(behind.Account, usd, 0)
}

func (e *exchange) wantBeatenByProof(claim liar.Claim, liarKeys []string) {
	e.t.Helper()
	dispute, err := e.Dispute(e.ctx, claim.Batch)
	e.check(err)
	if batch := dispute.Batch; batch.FinalRoot == "" || batch.FinalRoot != batch.TrueRoot {
		e.t.Errorf("batch %d: the final root is %q, and the true one %q", claim.Batch, batch.FinalRoot, batch.TrueRoot)
	}
	found := false
	for _, rival := range dispute.Rivals {
		// One who lies about a later batch backs this one's true root on the way.
		if !slices.Contains(liarKeys, rival.Owner) && rival.Out != api.Defeat_DEFEAT_NONE {
			e.t.Errorf("the honest stake is out: %v", rival)
		}
		found = found || rival.Root == claim.Root.String() && rival.Out == api.Defeat_DEFEAT_PROOF && rival.Forfeited
	}
	if !found {
		e.t.Errorf("%q was not beaten by a step proof: %v", claim.Story, dispute.Rivals)
	}
}
