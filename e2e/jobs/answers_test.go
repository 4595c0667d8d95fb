package jobs

import (
	"context"
	"encoding/csv"
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

const mayBePaid = "may have been paid already"

// The columns of a file of doubts.
const (
	ifPaid = 4
	ifNew  = 5
)

// doubts returns one of the answers for each doubted row of a file.
func (w *world) doubts(t *testing.T, file string, column int) map[int]string {
	answers := map[int]string{}
	for _, doubt := range must(csv.NewReader(strings.NewReader(w.read(t, strings.TrimSuffix(file, ".csv")+".doubts.csv"))).ReadAll())(t)[1:] {
		answers[must(strconv.Atoi(doubt[0]))(t)] = doubt[column]
	}
	return answers
}

// answer gives a file a column of answers, in place of any that it has. Doubted rows are called new, unless they are listed as paid.
func (w *world) answer(t *testing.T, file string, paid ...int) {
	answers, wasPaid := w.doubts(t, file, ifNew), w.doubts(t, file, ifPaid)
	for _, row := range paid {
		answers[row] = wasPaid[row]
	}
	answers[1] = "answer"
	rows := must(csv.NewReader(strings.NewReader(w.read(t, file))).ReadAll())(t)
	width := len(slices.DeleteFunc(slices.Clone(rows[0]), func(heading string) bool { return heading == "answer" }))
	for i, row := range rows {
		answer, given := answers[i+1]
		if given || len(row) == width {
			rows[i] = append(row[:width], answer)
		}
	}
	var text strings.Builder
	check(t, csv.NewWriter(&text).WriteAll(rows))
	w.write(t, file, text.String())
}

// after returns the flag that a refused transfer asks for.
func (w *world) after(t *testing.T, line string, wants ...string) string {
	t.Helper()
	return regexp.MustCompile(` --after [\d/]+:\w+`).FindString(w.run(t, 2, line, append(wants, "--after")...))
}

func TestAMonthOfNewInvoicesNeedsNoAnswer(t *testing.T) {
	t.Parallel()
	w := smallChain(t, exchange.Edition)
	short := w.shortHistory(t)
	w.payFile(t, 0, "march.csv", heading+"20,1,USD,1001\n21,8.50,USD,März 7\n22,4.50,USD,INV-900001\n23,7,USD,2027-01-11\n")
	w.payFile(t, 0, "april.csv"+short, heading+"24,2.50,USD,1001\n21,8.50,USD,INV-8\n22,4.50,USD,INV-900002\n23,7,USD,2027-11-01\n", "4 of 4 rows are paid.")
	w.run(t, 0, "transfer --key 3.key --to 21 8.50 USD --reference März-8"+short)
	w.payFile(t, 0, "april.csv"+short, heading+"25,3,USD,1001\n21,8.50,USD,INV-9\n22,4.50,USD,INV-900003\n23,7,USD,2027-12-01\n", "4 of 4 rows are paid.")
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 100, 21: 4 * 850, 22: 3 * 450, 23: 3 * 700, 24: 250, 25: 300})
}

func TestARewrittenRowIsADoubtWithNoJournal(t *testing.T) { // PR7
	t.Parallel()
	w := smallChain(t, exchange.Edition)
	const kept = heading + "20,1,USD,A-1\n"
	w.payFile(t, 0, "march.csv", kept+"21,2,USD,B-1\n22,3,USD,C-1\n")
	w.payFile(t, 2, "renamed.csv", kept+"21,2,USD,rent\n22,3,USD,C-1\n", `row 3:`, `under "B-1"`, "All 1 are in")
	w.payFile(t, 2, "moved.csv", kept+"21,2,USD,B-1\n23,4,USD,C-1\n", `row 4:`, `under "C-1"`, "All 1 are in")
	w.payFile(t, 0, "grown.csv", kept+"21,2,USD,B-1\n22,3,USD,C-1\n21,2,USD,B-2\n24,5,USD,C-1\n", "5 of 5 rows are paid, 3 of them before")
	w.answer(t, "renamed.csv")
	w.payFile(t, 0, "renamed.csv", w.read(t, "renamed.csv"), "3 of 3 rows are paid, 2 of them before")
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 100, 21: 600, 22: 300, 24: 500})
}

func TestEveryDoubtIsListedAndAnsweredForItsOwnRow(t *testing.T) {
	t.Parallel()
	const rows = 30
	w, owed := smallChain(t, exchange.Edition), map[uint64]uint64{}
	march, april := heading, heading
	for payee := uint64(100); payee < 100+rows; payee++ {
		march, april, owed[payee] = march+fmt.Sprintf("%d,1,USD,%[1]d-1-11\n", payee), april+fmt.Sprintf("%d,1,USD,%[1]d-11-1\n", payee), 200
	}
	w.payFile(t, 0, "march.csv", march)
	w.payFile(t, 2, "april.csv", april+"20,1,USD,new\n", mayBePaid, "All 30 are in april.doubts.csv")
	answers := w.doubts(t, "april.csv", ifNew)
	require.Len(t, answers, rows)

	w.answer(t, "april.csv", 2)
	answered := w.read(t, "april.csv")
	w.payFile(t, 2, "april.csv", strings.Replace(answered, answers[3], answers[4], 1), "row 3:", "All 1 are in")
	w.payFile(t, 0, "april.csv", answered, "30 of 30 rows are paid.", `1 rows have the answer "paid"`)
	require.NoFileExists(t, filepath.Join(w.dir, "april.doubts.csv"))
	require.Contains(t, w.read(t, "april.results.csv"), "100-11-1,answered paid")
	w.payFile(t, 0, "copy.csv", answered, "30 of them before")
	owed[100], owed[20] = 100, 100
	w.wantPaidOnce(t, 0, owed)
}

func TestLastMonthsAnswersDoNotCountForThisMonthsRows(t *testing.T) {
	t.Parallel()
	w := smallChain(t, exchange.Edition)
	w.payFile(t, 0, "february.csv", heading+"20,1,USD,INV-3\n20,2,USD,1-11\n21,5,USD,X-1\n")
	w.payFile(t, 2, "march.csv", heading+"20,2,USD,11-1\n21,5,USD,X/1\n")
	w.answer(t, "march.csv", 3)
	w.run(t, 0, "pay --key 3.key march.csv")
	april := strings.NewReplacer("2,USD,11-1", "1,USD,inv 03", "5,USD,X/1", "77,USD,X-2").Replace(w.read(t, "march.csv"))
	w.payFile(t, 2, "april.csv", april, `under "INV-3"`, "All 2 are in")
	w.answer(t, "april.csv", 2)
	w.run(t, 0, "pay --key 3.key april.csv")
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 500, 21: 8200})
}

func TestAFileThatASpreadsheetHasSavedIsNotPaidAgain(t *testing.T) {
	t.Parallel()
	w := smallChain(t, exchange.Edition)
	const saved = heading + "20,1,USD,4000123412341230\n21,1,USD,2027010800012340000\n22,1,USD,1/11/2027\n23,1,USD,#NAME?\n"
	w.payFile(t, 0, "march.csv", heading+"20,1.00,USD,4000123412341234\n21,1.00,USD,2027010800012345678\n22,1.00,USD,2027-01-11\n23,1.00,USD,-A-1\n")
	w.payFile(t, 2, "march.csv", saved, "now changed or gone", "All 4 are in")
	w.payFile(t, 2, "elsewhere.csv", saved, "All 4 are in")
	w.run(t, 2, "pay --key 3.key elsewhere.csv"+w.shortHistory(t), "All 4 are in")
	w.answer(t, "march.csv", 2, 3, 4, 5)
	w.run(t, 0, "pay --key 3.key march.csv", `4 rows have the answer "paid"`)
	w.payFile(t, 2, "march.csv", saved, "All 4 are in")
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 100, 21: 100, 22: 100, 23: 100})
}

func TestAnAnswerDoesNotCoverARowThatWasPaidByHandAfterIt(t *testing.T) {
	t.Parallel()
	for _, edition := range []int{1, exchange.Edition} {
		t.Run(fmt.Sprint("edition ", edition), func(t *testing.T) {
			t.Parallel()
			w := smallChain(t, edition)
			w.payFile(t, 0, "march.csv", heading+"20,1,USD,INV-7\n21,1,USD,\n22,1,USD,\n")
			w.payFile(t, 2, "april.csv", heading+"20,1,USD,INV/7\n21,1,USD,\n22,1,USD,\n", "All 3 are in")
			w.answer(t, "april.csv")
			byHand := "transfer --key 3.key --to 20 1 USD --reference INV.07"
			w.run(t, 0, byHand+w.after(t, byHand, `"INV-7"`))
			w.run(t, 0, "transfer --key 3.key --to 21 1 USD")
			w.run(t, 2, "pay --key 3.key april.csv", `under "INV.07"`, "row 3: 1.00 USD to account 21D", "All 2 are in")
			w.answer(t, "april.csv", 2, 3)
			w.run(t, 0, "pay --key 3.key april.csv", "1 of 1 rows are paid.")
			w.run(t, 2, "transfer --key 3.key --to 20 1 USD --reference INV+7 --after 20270101", "its answer has no code")
			w.wantPaidOnce(t, 0, map[uint64]uint64{20: 200, 21: 200, 22: 200})
		})
	}
}

func TestAnAnswerDoesNotCoverAPaymentBehindAPageOfTheStatement(t *testing.T) {
	t.Parallel()
	w := smallChain(t, exchange.Edition)
	for file, payee := range map[string]int{"plain.csv": 20, "invoiced.csv": 21} {
		w.payFile(t, 2, file, fmt.Sprintf("account,amount,asset,answer\n%d,1,USD,paid\n", payee), "its answer has no code")
		w.answer(t, file)
	}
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
	w.run(t, 2, "pay --key 3.key plain.csv", "the same was paid with none")
	w.run(t, 2, "pay --key 3.key invoiced.csv", "further back than a statement shows")
	w.run(t, 2, "pay --key 3.key begun.csv", "the same was paid with none")
	w.answer(t, "invoiced.csv")
	w.run(t, 0, "pay --key 3.key invoiced.csv", "1 of 1 rows are paid")
}

// throughVerifier returns the flag that makes a command read through handlers of its own.
func (w *world) throughVerifier(t *testing.T, procedure string, handler http.Handler) string {
	return " " + w.lagging(t, func(n *client.Network) *[]string { return &n.Verifiers }, map[string]http.Handler{procedure: handler})
}

func (w *world) verifier() apiconnect.VerifierServiceClient {
	return apiconnect.NewVerifierServiceClient(call.NewClient(), call.URL(w.cluster.Verifiers[0]))
}

func TestTheAdviceDoesNotCoverAPaymentThatLandedDuringTheCheck(t *testing.T) {
	t.Parallel()
	w := smallChain(t, exchange.Edition)
	w.run(t, 0, "transfer --key 3.key --to 20 1 USD")
	const procedure = apiconnect.VerifierServiceGetStatementProcedure
	byHand := w.signer(t, house)
	var once sync.Once
	network := w.throughVerifier(t, procedure, connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, r *api.GetStatementRequest) (*api.GetStatementResponse, error) {
		before, err := w.verifier().GetStatement(ctx, r)
		once.Do(func() {
			_, err := byHand.Do(w.ctx, client.Transfer(20, usd, 100))
			assert.NoError(t, err)
		})
		return before, err
	}))
	w.payFile(t, 2, "may.csv"+network, bare+"20,1,USD\n", mayBePaid)
	w.answer(t, "may.csv")
	w.run(t, 2, "pay --key 3.key may.csv", mayBePaid)
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 200})
}

// The verifier is made to say that the chain has just left edition 0, whose payments have no references.
func TestARowThatEdition0PaidIsNotPaidAgain(t *testing.T) {
	t.Parallel()
	w := smallChain(t, exchange.Edition)
	const procedure = apiconnect.VerifierServiceFindReferencesProcedure
	upgraded := w.throughVerifier(t, procedure, connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, r *api.FindReferencesRequest) (*api.FindReferencesResponse, error) {
		found, err := w.verifier().FindReferences(ctx, r)
		if err == nil {
			found.UpgradedHeight = 1
		}
		return found, err
	}))
	w.run(t, 0, "transfer --key 3.key --to 20 1 USD")
	w.payFile(t, 2, "march.csv"+upgraded, heading+"20,1,USD,INV-1\n21,1,USD,INV-2\n", "had no references", "All 1 are in")
	byHand := "transfer --key 3.key --to 20 1 USD --reference INV-3" + upgraded
	w.run(t, 0, byHand+w.after(t, byHand, "had no references"))
	w.answer(t, "march.csv", 2)
	w.run(t, 0, "pay --key 3.key march.csv"+upgraded, "1 of 1 rows are paid")
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 200, 21: 100})
}
