package payrun

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/knownbug"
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

func TestAHashedReferenceInOneCaseMayHaveBeenPaid(t *testing.T) {
	const long = "Invoice-for-the-March-deliveries-No-1001"
	statement := []*api.StatementLine{
		transfer(20, 100, client.ReferenceOf("Rechnung März 2027")), transfer(20, 100, "INV-1"), transfer(21, 100, "INV-2"),
	}
	for row, want := range map[string]error{
		"20,1,USD,RECHNUNG MÄRZ 2027":          ErrAmbiguous,
		"20,1,USD,rechnung märz 2027":          ErrAmbiguous,
		"20,1,USD," + strings.ToUpper(long):    ErrAmbiguous,
		"20,1,USD,STRAßE 5":                    ErrAmbiguous,
		"20,2,USD,RECHNUNG MÄRZ 2027":          nil,
		"21,1,USD,RECHNUNG MÄRZ 2027":          nil,
		"20,1,USD,Rechnung März 2028":          nil,
		"20,1,USD,INV-3":                       nil,
		"20,1,USD,請求書 4月":                      nil,
		"20,1,USD," + strings.Repeat("ab", 32): nil,
	} {
		f := read(t, "account,amount,asset,reference\n"+row+"\n")
		require.ErrorIs(t, f.checkLookalikes(f.rows((*Row).unpaid), statement, 1), want, row)
	}
}

func TestAHashedReferenceInAnotherMixOfCapitalsIsNotPaidAgain(t *testing.T) {
	const symptom = "it would be paid again"
	knownbug.Expect(t, knownbug.Bug{ID: "CL20", Symptom: symptom}, func(t *testing.T) {
		f := read(t, "account,amount,asset,reference\n20,1,USD,Müller Gmbh 1001\n")
		chain := uses{"Müller GmbH 1001": f.Rows[0].money()}
		due, err := plan(t, f, chain)
		require.NoError(t, err)
		if len(due) > 0 {
			statement := []*api.StatementLine{transfer(20, 100, client.ReferenceOf("Müller GmbH 1001"))}
			require.ErrorIs(t, f.checkLookalikes(f.rows((*Row).unpaid), statement, 1), ErrAmbiguous, symptom)
		}
	})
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
