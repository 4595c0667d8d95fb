package payrun

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

func transfer(account, cents uint64, reference string) *api.StatementLine {
	return &api.StatementLine{Reason: "transfer", Counterparty: &account, Debit: cents, Reference: reference, Height: 1}
}

func TestARunsNameTypedAnotherWayPaysNobodyAgain(t *testing.T) {
	const rows = "account,amount,asset\n20,1,USD\n20,1,USD\n"
	chain := uses{}
	for _, name := range []string{"März", "07", "March 2027 Office Payroll", "März Löhne", "March Payroll", "2027-02", "Μάρτιος", "Großkunden", "İzmir"} {
		f, err := readNamed(t, rows, name)
		require.NoError(t, err)
		chain[f.Rows[0].onChain] = f.Rows[0].money()
		if name != "07" { // which stopped halfway
			chain[f.Rows[1].onChain] = f.Rows[1].money()
		}
	}
	for name, due := range map[string]int{
		"März": 0, "märz": 0, "MÄRZ": 0, "7": 1, "April": 2,
		"march 2027 office payroll": 0, "märz löhne": 0, "march payroll": 0, "ΜΆΡΤΙΟΣ": 0, "GROSSKUNDEN": 0, "GROẞKUNDEN": 0, "İZMİR": 0, "IZMIR": 0, "i\u0307zmir": 0, "izmir": 0,
		"2027-2": 0, "2027-002": 0, "2027-20": 2, "227-02": 2, "70": 2, "0": 2,
		"2027/02": 0, "2027 – 2": 0, "２０２７.０２": 0, "march_2027, office-payroll": 0, "March2027OfficePayroll": 0, "März/Löhne": 0,
		"202-72": 2, "2027-2-0": 2, "March Payroll 2": 2,
	} {
		f, err := readNamed(t, rows, name)
		require.NoError(t, err)
		ready, err := plan(t, f, chain)
		require.NoError(t, err)
		require.Len(t, ready, due, name)
	}

	statement := []*api.StatementLine{transfer(20, 100, "2027-02:20:1.00USD"), transfer(20, 100, "")}
	for name, want := range map[string]error{"2027-2": ErrAmbiguous, "2027/02": ErrAmbiguous, "2027-03": nil} {
		f, err := readNamed(t, rows, name)
		require.NoError(t, err)
		require.ErrorIs(t, f.checkLookalikes(f.rows((*Row).unpaid), statement, 1), want, name)
	}

	for _, name := range []string{"A+", "A-", "-1", "March.", "$", "1 < 2"} {
		_, err := readNamed(t, rows, name)
		require.ErrorContains(t, err, "only between them", "it could pass for another")
	}
	_, err := readNamed(t, rows, "Pay")
	require.ErrorContains(t, err, "another name", "its rows would pass for those of a run with no name")
}

func TestNoAdviceWouldPayAFilesPaidRowsAgain(t *testing.T) {
	const harmful = "add --new NAME"
	f := read(t, "account,amount,asset\n20,1,USD\n21,7,USD\n")
	last := []*Row{&f.Rows[1]}
	questions := func() []error {
		return []error{
			f.checkLookalikes(last, []*api.StatementLine{transfer(21, 700, "")}, 1),
			f.checkRenamed(last, []stray{{Payment: last[0].money()}}),
		}
	}
	for _, err := range questions() {
		require.ErrorContains(t, err, harmful)
	}
	for _, f.Rows[0].Result = range []Result{Paid, Unknown} {
		for _, err := range questions() {
			require.ErrorContains(t, err, "a file of their own")
			require.NotContains(t, err.Error(), harmful)
		}
	}
}

// doubt checks a file against a chain that remembers payments of 1 USD to account 20, and whose statement starts at transaction 5.
func doubt(t *testing.T, rows string, unseen, shown []string, since *uint64) error {
	t.Helper()
	f, equal, statement := read(t, heading+rows), remembered{}, &api.GetStatementResponse{From: 5, Next: 9}
	for _, reference := range slices.Concat(unseen, shown) {
		equal[nameOf(reference)] = Payment{Account: 20, Amount: 100}
	}
	for _, reference := range shown {
		line := transfer(20, 100, client.ReferenceOf(reference))
		line.Transaction, statement.Lines = 7, append(statement.Lines, line)
	}
	equal.dropOwn(f)
	return f.checkUnread(f.rows((*Row).unpaid), equal.unread(statement, since), statement.Next)
}

func TestAnEqualPaymentUnderAHashIsAskedAbout(t *testing.T) {
	paid := []string{"Müller GmbH – 1001"}
	for row, want := range map[string]error{
		"20,1,USD,Müller Gmbh – 1001":                       ErrAmbiguous,
		"20,1,USD,MÜLLER GMBH 1001":                         ErrAmbiguous,
		"20,1,USD,müllergmbh1001":                           ErrAmbiguous,
		"20,1,USD,INVOICE-FOR-THE-MARCH-DELIVERIES-NO-1001": ErrAmbiguous,
		"20,1,USD,STRAßE 5":                                 ErrAmbiguous,
		"20,1,USD,INV-3":                                    ErrAmbiguous,
		"20,2,USD,Müller GmbH 1002":                         nil,
		"21,1,USD,Müller GmbH 1002":                         nil,
		"20,1,USD," + paid[0] + "\n20,1,USD,Müller GmbH 2":  nil,
	} {
		require.ErrorIs(t, doubt(t, row, nil, paid, nil), want, row)
	}
	require.ErrorContains(t, doubt(t, "20,1,USD,INV-3", nil, paid, new(uint64(7))), "--since 9")
	require.NoError(t, doubt(t, "20,1,USD,INV-3", nil, paid, new(uint64(8))))
}

func TestAnEqualPaymentThatNoStatementShowsIsAskedAbout(t *testing.T) {
	paid := []string{"INV-1"}
	for _, row := range []string{"20,1,USD,INV/01", "20,1,USD,"} {
		require.ErrorIs(t, doubt(t, row, paid, nil, nil), ErrAmbiguous)
		require.ErrorIs(t, doubt(t, row, paid, nil, new(uint64(4))), ErrAmbiguous)
		require.NoError(t, doubt(t, row, paid, nil, new(uint64(5))))
	}
	require.NoError(t, doubt(t, "20,1,USD,INV-2", nil, paid, nil), "its text is compared")
}

func TestTwoSpellingsInOneFileAreAskedAbout(t *testing.T) {
	for row, want := range map[string]error{"20,1,USD,INV/01": ErrAmbiguous, "20,1,USD,INV-2": nil, "20,2,USD,INV/01": nil, "21,1,USD,INV/01": nil} {
		f := read(t, heading+"20,1,USD,INV-1\n"+row)
		require.ErrorIs(t, f.checkEdits(f.rows((*Row).unpaid), nil), want, row)
	}
}

func TestDigitsThatAreGroupedAnotherWayAreAskedAbout(t *testing.T) {
	statement := []*api.StatementLine{transfer(20, 100, "INV-2027-0142"), transfer(20, 100, "1144")}
	for reference, want := range map[string]error{
		"INV20270142": ErrAmbiguous, "inv 2027/142": ErrAmbiguous, `"1,144"`: ErrAmbiguous, "INV-2027-1420": nil, "11440": nil,
	} {
		f := read(t, heading+"20,1,USD,"+reference)
		require.ErrorIs(t, f.checkLookalikes(f.rows((*Row).unpaid), statement, 1), want, reference)
	}
}

func TestZerosThatEndAFractionAreAskedAbout(t *testing.T) {
	for pair, want := range map[[2]string]error{
		{"2027.10", "2027.1"}: ErrAmbiguous, {"1001", "1001.0"}: ErrAmbiguous, {"1002", "1,002.00"}: ErrAmbiguous,
		{"2027.010", "2027.01"}: ErrAmbiguous, {"01003", "1003,0"}: ErrAmbiguous, {"2027.10", "202710"}: ErrAmbiguous,
		{"1001", "10010"}: nil, {"2027.1", "2027.11"}: nil, {"INV.1", "INV.10"}: nil,
	} {
		for paid, typed := range map[string]string{pair[0]: pair[1], pair[1]: pair[0]} {
			f := read(t, heading+`20,1,USD,"`+typed+`"`)
			require.ErrorIs(t, f.checkLookalikes(f.rows((*Row).unpaid), []*api.StatementLine{transfer(20, 100, paid)}, 1), want, pair)
			require.Equal(t, want != nil, Single{Typed: typed}.looksLike(paid), pair)
		}
	}
}

func TestTheJournalKnowsARetypedReferenceHoweverOldOrHashed(t *testing.T) {
	paid := read(t, heading+"20,1,USD,Müller GmbH 1001\n20,1,USD,000000001202")
	tx, _ := (&Run{rules: &api.FindReferencesResponse{RulesEdition: 1}}).transfers(paid.rows((*Row).unpaid))
	path := filepath.Join(t.TempDir(), "journal")
	require.NoError(t, (&journal{Transactions: []*transaction{tx}, path: path}).save())
	j, err := openJournal(path, "", 0)
	require.NoError(t, err)
	for reference, want := range map[string]error{"Müller Gmbh/1001": ErrAmbiguous, "1202": ErrAmbiguous, "Müller GmbH 1002": nil} {
		f := read(t, heading+"20,1,USD,"+reference)
		strays := j.match(f.Rows)
		require.ErrorIs(t, f.checkEdits(f.rows((*Row).unpaid), strays), want, reference)
	}
}

func TestARetypedRowBesideItsPaidOneIsAskedAbout(t *testing.T) {
	for reference, want := range map[string]error{"Rechnung März 1004": ErrAmbiguous, "Rechnung März/1005": nil} {
		f := read(t, heading+"20,1,USD,Rechnung März/1004\n20,1,USD,"+reference)
		f.Rows[0].Result = Paid
		require.ErrorIs(t, f.checkEdits(f.rows((*Row).unpaid), nil), want, reference)
	}
}

func TestAQuestionShowsTheLatestPaymentsFirst(t *testing.T) {
	text, paid := "account,amount,asset\n", func(payee, height uint64, reference string) *api.StatementLine {
		line := transfer(payee, 100, reference)
		line.Height = height
		return line
	}
	lines := []*api.StatementLine{paid(130, 9, "urgent")} // ahead of the older ones, as those with a reference are
	for payee := uint64(100); payee <= 130; payee++ {
		text, lines = text+fmt.Sprint(payee, ",1,USD\n"), append(lines, paid(payee, 2, ""))
	}
	f := read(t, text)
	require.ErrorContains(t, f.checkMeanwhile(f.rows((*Row).unpaid), lines, 9, 0, ""), "to account 130 was paid in block 9")
}

func TestAQuestionShowsEveryReferenceThatLooksAlike(t *testing.T) {
	f := read(t, "account,amount,asset,reference\n20,1,USD,11-2\n")
	err := f.checkLookalikes(f.rows((*Row).unpaid), []*api.StatementLine{transfer(20, 100, "112"), transfer(20, 100, "1-12")}, 1)
	require.ErrorContains(t, err, `"112"`)
	require.ErrorContains(t, err, `"1-12"`)
}

func TestAPaymentTooFarBackDoesNotHideAHashedOne(t *testing.T) {
	payment, hashed := Payment{Account: 20, Amount: 100}, client.ReferenceOf("März-Miete")
	statement := &api.GetStatementResponse{From: 14, Lines: []*api.StatementLine{transfer(20, 100, hashed)}}
	why := remembered{nameOf(hashed): payment, nameOf("old"): payment}.unread(statement, nil)[payment]
	require.Contains(t, why, hashed)
	require.Contains(t, why, "too far back")
}

func TestAQuestionIsAboutTheRowsAndNotOnlyThePaymentsShown(t *testing.T) {
	f := read(t, "account,amount,asset\n20,1,USD\n")
	due := f.rows((*Row).unpaid)
	for _, err := range []error{
		f.checkMeanwhile(due, []*api.StatementLine{transfer(20, 100, ""), transfer(20, 100, "other")}, 1, 14, ""),
		f.checkUnread(due, map[Payment]string{due[0].money(): "in block 1"}, 14),
	} {
		require.ErrorContains(t, err, "may have more equal payments")
		require.ErrorContains(t, err, "If you know that none of the rows has been paid, add --since 14")
	}
}
