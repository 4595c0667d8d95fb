package jobs

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// vouch is the user's word that no row has been paid so far.
func (w *world) vouch(t *testing.T) string { return fmt.Sprint(" --since ", w.now(t)) }

func TestAnAnswerDoesNotCoverARowThatWasPaidByHandAfterIt(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	const stale = "do not cover"
	byHand := func(payee int, more string) {
		w.run(t, 0, fmt.Sprint("transfer --key 3.key --to ", payee, " 1 USD", more))
	}
	down := []string{serveMock(t, http.HandlerFunc(func(answer http.ResponseWriter, _ *http.Request) {
		answer.WriteHeader(http.StatusServiceUnavailable)
	}))}
	network, noSequencer, noNode := *w.cluster.Network, t.TempDir(), t.TempDir()
	network.Sequencers = down
	check(t, network.Save(noSequencer))
	network.Verifiers = down
	check(t, network.Save(noNode))
	fails := func(line, network string) {
		if w.command(line+" --timeout 1s --network "+network).Run() == nil {
			t.Errorf("quayside %s succeeded with no sequencer", line)
		}
	}

	w.write(t, "unsent.csv", heading+"20,1,USD,INV-7\n")
	fails("pay --key 3.key unsent.csv --rest", noSequencer)
	byHand(20, " --reference INV/07")
	w.run(t, 2, "pay --key 3.key unsent.csv --rest", `was paid under "INV/07"`, stale)

	w.write(t, "offline.csv", bare+"21,1,USD\n")
	fails("pay --key 3.key offline.csv --new 2027-02", noNode)
	byHand(21, "")
	w.run(t, 2, "pay --key 3.key offline.csv --new 2027-02", "to account 21 was paid", stale)
	w.run(t, 2, "pay --key 3.key offline.csv --new 2027-02", stale)

	w.write(t, "saved.csv", bare+"22,1,USD\n")
	w.killOnTheWire(t, "pay --key 3.key saved.csv --new 2027-02")
	byHand(22, "")
	w.payFile(t, 2, "saved.csv --new 2027-02", bare+"22,1,USD\n23,1,USD\n", "to account 22 was paid", stale)

	w.payFile(t, 2, "mended.csv --new 2027-02", bare+"24,1,USD\n25,one,USD\n")
	byHand(24, "")
	w.payFile(t, 2, "mended.csv --new 2027-02", bare+"24,1,USD\n25,1,USD\n", "to account 24 was paid", stale)

	w.payFile(t, 2, "asked.csv", bare+"24,1,USD\n26,1,USD\n", "to account 24 was paid", "--new NAME")
	answer := "asked.csv --new 2027-03" + w.vouch(t)
	byHand(26, "")
	w.run(t, 2, "pay --key 3.key asked.csv", "--new NAME")
	w.run(t, 2, "pay --key 3.key "+answer, "to account 26 was paid", stale)

	w.write(t, "mistyped.csv", bare+"27,1,USD\n")
	fails("pay --key 3.key mistyped.csv --new 2027-02", "no/such/folder")
	byHand(27, "")
	w.run(t, 2, "pay --key 3.key mistyped.csv --new 2027-02", "to account 27 was paid", stale)
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 100, 21: 100, 22: 100, 24: 100, 26: 100, 27: 100})

	// --since covers what came before it, and a row that equals no payment needs none.
	w.payFile(t, 0, answer, bare+"24,1,USD\n", "1 of 1 rows are paid")
	w.run(t, 0, "pay --key 3.key offline.csv --new 2027-02"+w.vouch(t), "1 of 1 rows are paid")
	w.payFile(t, 0, "unequal.csv --new 2027-03", bare+"21,2,USD\n", "1 of 1 rows are paid")
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 100, 21: 400, 22: 100, 24: 200, 26: 100, 27: 100})
}

func TestAnAnswerDoesNotCoverAPaymentBehindAPageOfTheStatement(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	answer := " --new 2027-02" + w.vouch(t)
	w.write(t, "begun.csv", bare+"22,1,USD\n")
	w.killOnTheWire(t, "pay --key 3.key begun.csv")
	w.run(t, 0, "transfer --key 3.key --to 20 1 USD")
	w.run(t, 0, "transfer --key 3.key --to 21 1 USD --reference INV-1")
	w.run(t, 0, "transfer --key 3.key --to 22 1 USD")
	signer := w.signer(t, house)
	var last *client.Sent
	for range 50_000/client.MaxOps + 1 {
		last = must(signer.Send(w.ctx, slices.Repeat([]client.Op{client.Transfer(23, usd, 1)}, client.MaxOps)...))(t)
	}
	must(last.Outcome(w.ctx))(t)
	w.payFile(t, 2, "plain.csv"+answer, bare+"20,1,USD\n", "to account 20 was paid")
	w.payFile(t, 2, "invoiced.csv"+answer, bare+"21,1,USD\n", "too far back")
	w.run(t, 2, "pay --key 3.key begun.csv", "to account 22 was paid")
	w.run(t, 0, "pay --key 3.key invoiced.csv --new 2027-02"+w.vouch(t), "1 of 1 rows are paid")
}

func TestTransferShowsEveryPaymentThatItsAdviceWouldCover(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	for _, reference := range []string{"1-12", "11/2", "März"} {
		w.run(t, 0, "transfer --key 3.key --to 20 1 USD --reference "+reference+w.vouch(t))
	}
	w.run(t, 2, "transfer --key 3.key --to 20 1 USD --reference 11-2", `"1-12"`, `"11/2"`, "only shows as sha256:")
}

func TestASecondKeyIsShownThePaymentThatItsAdviceWouldCover(t *testing.T) {
	t.Parallel()
	w := smallChain(t, 0)
	second := w.withSecondKey(t)
	w.run(t, 0, "transfer --key 3.key --to 20 1 USD")
	w.write(t, "march.csv", bare+"20,1,USD\n")
	w.run(t, 2, "pay march.csv "+second, "the oldest key", "to account 20 was paid in block")
}

func TestTheAdviceDoesNotCoverAPaymentThatLandedDuringTheCheck(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	w.run(t, 0, "transfer --key 3.key --to 20 1 USD")
	const procedure = apiconnect.VerifierServiceGetStatementProcedure
	verifier, byHand := apiconnect.NewVerifierServiceClient(call.NewClient(), call.URL(w.cluster.Verifiers[0])), w.signer(t, house)
	var once sync.Once
	network := w.lagging(t, func(n *client.Network) *[]string { return &n.Verifiers }, map[string]http.Handler{
		procedure: connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, r *api.GetStatementRequest) (*api.GetStatementResponse, error) {
			once.Do(func() {
				_, err := byHand.Do(w.ctx, client.Transfer(21, usd, 100))
				assert.NoError(t, err)
			})
			return verifier.GetStatement(ctx, r)
		}),
	})
	w.write(t, "may.csv", bare+"20,1,USD\n21,1,USD\n")
	const pay = "pay --key 3.key may.csv --new May "
	advice := regexp.MustCompile(`--since \d+`).FindString(w.run(t, 2, pay+network, "to account 20 was paid"))
	w.run(t, 2, pay+advice, "to account 21 was paid")
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 100, 21: 100})
}
