package payrun

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

const answered = "account,amount,asset,reference,answer\n"

// How much the chain shows of an earlier payment.
type shown struct{ aliases, line bool }

var (
	aliasesOnly, lineOnly = shown{aliases: true}, shown{line: true}
	everyWay              = []shown{aliasesOnly, lineOnly, {true, true}}
)

// pastOf has a payment of 1 USD to account 20 under each reference.
func pastOf(how shown, references ...string) *past {
	p := &past{now: After{uint64(len(references)), 9}}
	for n, reference := range references {
		e := &earlier{Account: 20, Amount: 100, name: nameOf(reference), number: uint64(n)}
		if how.aliases {
			e.aliases = client.AliasesOf(reference)
		}
		if how.line {
			e.line = &api.StatementLine{Reference: client.ReferenceOf(reference)}
		}
		p.referenced = append(p.referenced, e)
	}
	return p
}

// doubts returns the answer that each row of a file needs, or "-" for one that needs none.
func doubts(f *File, p *past, strays ...stray) string {
	due := f.rows((*Row).unpaid)
	f.suspectEdits(due, strays)
	f.suspectTwins(due)
	f.suspectPast(due, p, nil)
	var answers []string
	for _, row := range f.Rows {
		if row.doubt == nil {
			answers = append(answers, "-")
		} else {
			answers = append(answers, row.doubt.ifNew.String())
		}
	}
	return strings.Join(answers, " ")
}

func rowUnder(t *testing.T, reference string) *File {
	return read(t, heading+`20,1,USD,"`+reference+`"`)
}

func TestARetypedReferenceIsADoubtHoweverLittleTheChainShows(t *testing.T) {
	for _, pair := range [][2]string{
		{"INV-2027-0142", "INV20270142"}, {"INV-2027-0142", "inv 2027/142"}, {"1144", "1,144"}, {"1-12", "11-2"},
		{"Müller GmbH – 1001", "MÜLLER GMBH 1001"}, {"Straße 5", "STRASSE 5"}, {"İzmir 1", "izmir/1"}, {"März", "Marz"}, {"ＩＮＶ-5", "INV/5"},
		{"2027.10", "2027.1"}, {"1001", "1001.0"}, {"1002", "1,002.00"}, {"2027.010", "2027.01"}, {"01003", "1003,0"}, {"2027.10", "202710"},
		{"4000123412341234", "4000123412341230"}, {"2027010800012345678", "2027010800012340000"}, {"2027010800012345678", "2027010800012350000"},
		{"2027-01-11", "11/01/2027"}, {"2027-01-11", "1/11/2027"}, {"2027-01-11", "11.01.27"}, {"2027-01-11", "11-Jan-27"}, {"2027-01-11", "46398"},
		{"2027-03", "Mar-27"}, {"2027-03", "01.03.2027"}, {"March 2027", "Mrz 27"}, {"1-2", "2-Jan"}, {"3/4", "03. Apr"}, {"SEPT2", "2-Sep"},
		{"1.2.45", "01.02.1945"}, {"1.2.3", "01.02.2003"}, {"10-11-98", "10/11/1998"}, {"1998-03-04", "3/4/1998"},
	} {
		for _, how := range everyWay {
			for paid, typed := range map[string]string{pair[0]: pair[1], pair[1]: pair[0]} {
				require.Equal(t, "1", doubts(rowUnder(t, typed), pastOf(how, paid)), "%q after %q, %+v", typed, paid, how)
			}
		}
	}
	require.Equal(t, "1", doubts(rowUnder(t, "1202"), pastOf(aliasesOnly, "000000001202")))
	require.Equal(t, "1", doubts(rowUnder(t, "1/11/2027 0:00"), pastOf(aliasesOnly, "2027-01-11")))
	require.Equal(t, "1", doubts(rowUnder(t, "Mar-11"), pastOf(lineOnly, "4711-03")))
	require.Equal(t, "1", doubts(rowUnder(t, "12000"), pastOf(lineOnly, "12E3")))
	require.Equal(t, "1", doubts(rowUnder(t, "1/2/2027"), pastOf(aliasesOnly, "1-2")))
}

func TestARunsOldNameIsComparedWithAReference(t *testing.T) {
	require.Equal(t, "1", doubts(rowUnder(t, "2027-02"), pastOf(lineOnly, "2027-2:20:1.00USD")))
	require.Equal(t, "-", doubts(rowUnder(t, "2027-03"), pastOf(lineOnly, "2027-2:20:1.00USD")))
}

func TestTheNextInASeriesIsNoDoubt(t *testing.T) {
	for name, nth := range map[string]func(int) string{
		"plain":  func(n int) string { return fmt.Sprint(1000 + n) },
		"serial": func(n int) string { return fmt.Sprint(46390 + n) },
		"padded": func(n int) string { return fmt.Sprintf("INV-2027-%06d", n) },
		"long":   func(n int) string { return fmt.Sprint(2027010800012345001 + 10*n) },
		"days":   func(n int) string { return dayZero.AddDate(127, 0, n).Format("2006-01-02") },
		"Tage":   func(n int) string { return dayZero.AddDate(127, 0, n).Format("02.01.2006") },
		"months": func(n int) string { return dayZero.AddDate(127, n, -10).Format("January 2006") },
		"parts":  func(n int) string { return fmt.Sprintf("%d-03", 4700+n) },
		"hashed": func(n int) string { return fmt.Sprint("März ", n) },
	} {
		var paid []string
		for n := range 90 {
			for _, how := range []shown{aliasesOnly, {true, true}} {
				require.Equal(t, "-", doubts(rowUnder(t, nth(n)), pastOf(how, paid...)), "%s: %s", name, nth(n))
			}
			paid = append(paid, nth(n))
		}
	}
}

func TestAPaymentWithNoAliasesMustBeReadToBeRuledOut(t *testing.T) {
	require.Equal(t, "-", doubts(rowUnder(t, "INV-8"), pastOf(lineOnly, "INV-7")))
	require.Equal(t, "1", doubts(rowUnder(t, "INV-8"), pastOf(lineOnly, "März 7", "INV-7")))
	require.Equal(t, "1", doubts(rowUnder(t, "INV-8"), pastOf(shown{}, "INV-7")))
	require.Equal(t, "- -", doubts(read(t, heading+"20,1,USD,INV-7\n20,1,USD,INV-8"), pastOf(shown{}, "INV-7")), "the file has its text")
	require.Equal(t, "- -", doubts(read(t, heading+"20,2,USD,INV-8\n21,1,USD,INV-9"), pastOf(shown{}, "INV-7")))
}

func TestAnAnswerCoversItsOwnRowAndNoLaterPayment(t *testing.T) {
	const rows = answered + "20,1,USD,A/1,%s\n20,1,USD,B/1,\n"
	for answer, want := range map[string]string{"": "3 2", "after 1": "3 2", "After 3": "- 2", "PAID": "- 2"} {
		require.Equal(t, want, doubts(read(t, fmt.Sprintf(rows, answer)), pastOf(aliasesOnly, "A-1", "B-1", "A-01", "C-1")), answer)
	}
}

func TestADoubtShowsEveryPaymentThatItsAnswerCovers(t *testing.T) {
	f := rowUnder(t, "11-2")
	require.Equal(t, "3", doubts(f, pastOf(lineOnly, "112", "1-12", "März")))
	for _, reference := range []string{`"112"`, `"1-12"`, client.ReferenceOf("März")} {
		require.ErrorContains(t, f.doubtsError(), reference)
	}
	late := pastOf(aliasesOnly, "A-1", "A-01")
	late.now.References = 1
	require.Equal(t, "1", doubts(rowUnder(t, "A/1"), late), "the second landed during the check")
}

func TestAPaidRowThatHasGoneIsADoubtForAnEqualOne(t *testing.T) {
	gone := stray{Payment: read(t, heading+"20,1,USD,old").Rows[0].Payment, by: After{References: 2}}
	for rows, want := range map[string]string{
		"20,1,USD,anything,": "2", "20,1,USD,,": "2/9", "21,5,USD,old,": "2", "20,2,USD,new,": "-",
		"20,1,USD,anything,after 2": "-", "20,1,USD,anything,after 1": "2",
	} {
		require.Equal(t, want, doubts(read(t, answered+rows), &past{now: After{2, 9}}, gone), rows)
	}
	bare := stray{Account: 20, Amount: 100}
	require.Equal(t, "0/9 -", doubts(read(t, answered+"21,2,USD,,\n22,2,USD,a,"), pastOf(lineOnly), bare))
	require.Equal(t, "- -", doubts(read(t, answered+"21,2,USD,,\n20,1,USD,,after 0/9"), pastOf(lineOnly), bare), "it is answered for")
}

func TestTwoSpellingsInOneFileAreADoubt(t *testing.T) {
	for row, want := range map[string]string{
		"20,1,USD,INV/01,": "- 0", "20,1,USD,INV/01,after 0": "- -", "20,1,USD,INV-2,": "- -", "20,2,USD,INV/01,": "- -", "21,1,USD,INV/01,": "- -",
	} {
		require.Equal(t, want, doubts(read(t, answered+"20,1,USD,INV-1,\n"+row), pastOf(lineOnly)), row)
	}
	f := read(t, heading+"20,1,USD,Rechnung März 1004\n20,1,USD,Rechnung März/1004")
	f.Rows[1].Result = Paid
	require.Equal(t, "0 -", doubts(f, pastOf(lineOnly)))
}

func TestAnotherPayeesReferenceIsADoubtOnlyAtItsAmount(t *testing.T) {
	for _, paid := range []string{"1001", "1001 @20"} {
		for rows, want := range map[string]string{"21,2.50,USD,1001": "-", "21,1,USD,1001": "1", "20,1,USD,1001\n21,1,USD,1001": "- -"} {
			f := read(t, heading+rows)
			chain := uses{"1001": {Account: 19, Amount: 7}}
			chain[paid] = Payment{Account: 20, Amount: 100}
			require.NoError(t, f.place(f.rows((*Row).unpaid), chain))
			require.Equal(t, want, doubts(f, pastOf(shown{}, paid)), "%s after %s", rows, paid)
		}
	}
}

func TestARowWithNoReferenceIsADoubtBesideAnyEqualPayment(t *testing.T) {
	plain := map[Payment]*api.StatementLine{{Account: 20, Amount: 100}: {Transaction: 6}}
	for name, test := range map[string]struct {
		past         *past
		answer, want string
	}{
		"referenced":       {pastOf(aliasesOnly, "INV-1"), "", "1/9"},
		"answered":         {pastOf(aliasesOnly, "INV-1"), "after 1/9", "-"},
		"plain":            {&past{now: After{0, 9}, plain: plain}, "", "0/9"},
		"plain, and later": {&past{now: After{0, 9}, plain: plain}, "after 0/6", "0/9"},
		"plain, covered":   {&past{now: After{0, 9}, plain: plain}, "after 0/7", "-"},
		"short history":    {&past{now: After{0, 9}, plainFrom: 5, partial: true}, "", "0/9"},
		"history since":    {&past{now: After{0, 9}, plainFrom: 5, partial: true}, "after 0/5", "-"},
		"history too late": {&past{now: After{0, 9}, plainFrom: 5}, "after 0/4", "0/9"},
	} {
		require.Equal(t, test.want, doubts(read(t, answered+"20,1,USD,,"+test.answer), test.past), name)
	}
}

func TestLastMonthsAnswerDoesNotCallThisMonthsRowPaid(t *testing.T) {
	f := read(t, answered+"20,1,USD,,after 1/5\n")
	require.Equal(t, "pay:20:1.00USD>1", f.Rows[0].onChain)
	f.Rows[0].Result = Paid
	f.reopenBare()
	require.Equal(t, "2/9", doubts(f, pastOf(aliasesOnly, "pay:20:1.00USD", "pay:20:1.00USD>1")))
}

func TestASpreadsheetsErrorIsADoubtBesideAnyEqualPayment(t *testing.T) {
	for _, reference := range []string{"#NAME?", "#WERT!", "#DIV/0!", "#N/A", "#NV", "#¿NOMBRE?", "########", "Err:509"} {
		require.Equal(t, "1", doubts(rowUnder(t, reference), pastOf(aliasesOnly, "-A-1")), reference)
	}
	require.Equal(t, "-", doubts(rowUnder(t, "#1002"), pastOf(aliasesOnly, "#1001")))
}

func TestARowThatIsAnsweredAsPaidHidesNoPaymentFromAnother(t *testing.T) {
	require.Equal(t, "- 1", doubts(read(t, answered+"20,1,USD,INV-1,paid\n20,1,USD,INV/01,"), pastOf(aliasesOnly, "INV-1")))
}

// Before edition 2 the rules would pay both.
func TestAVariantThatLandsDuringTheCheckIsADoubt(t *testing.T) {
	require.Equal(t, "1", doubts(rowUnder(t, "inv-1"), pastOf(lineOnly, "INV-1")))
	require.Equal(t, "-", doubts(rowUnder(t, "INV-1"), pastOf(lineOnly, "INV-1")), "the rules refuse that one")
}

func TestAShortenedMonthOrARewrittenTimeIsADoubt(t *testing.T) {
	for paid, now := range map[string]string{
		"March-27": "Mar-27", "März 27": "Mrz 27", "16 March": "16-Mar", "10:30": "10:30:00", "14:05": "02:05:00 PM", "2027-03-05 10:00": "05/03/2027 10:00",
	} {
		require.Equal(t, "1", doubts(rowUnder(t, now), pastOf(aliasesOnly, paid)), now)
	}
	for paid, next := range map[string]string{"March-27": "Apr-27", "16 March": "17-Mar", "10:30": "10:31:00", "2027-03-05 10:00": "05/03/2027 11:00"} {
		require.Equal(t, "-", doubts(rowUnder(t, next), pastOf(aliasesOnly, paid)), next)
	}
}

func TestWhatASpreadsheetWritesIsADoubtBesideAPaymentOfAnotherKind(t *testing.T) { // PA721
	both := shown{aliases: true, line: true}
	for paid, now := range map[string]string{
		"MAY-1001": "05/01/01", "Dec-123": "12/01/23", "1 avril 2027": "04/01/27", "15.1.27": "01/15/27", "3.4.5": "04/03/05", "27-1-15": "01/27/15",
		"2027:15": "2027:15:00", "10 AM": "10:00:00 AM", "15%": "15.00%", "$15": "$15.00", "1e-3": "1.00E-03", "wahr": "TRUE",
		"Счёт-15": "????-15", "№16": "?16", "FV/Ł/15": "FV/?/15",
	} {
		require.Equal(t, "1", doubts(rowUnder(t, now), pastOf(both, paid)), now)
	}
	for paid, next := range map[string]string{
		"01/15/27": "02/15/27", "15.1.27": "02/15/27", "2027-01-02": "2027-02-01", "2027:15:00": "2027:16:00", "????-15": "????-16", "INV-1": "Paid?",
		"INV-7": "2027-03-01", "March-27": "04/01/27",
	} {
		require.Equal(t, "-", doubts(rowUnder(t, next), pastOf(both, paid)), next)
	}
}

func TestAReferenceWithNoDigitIsNotTheSourceOfADate(t *testing.T) { // PA791
	both := shown{aliases: true, line: true}
	require.Equal(t, "-", doubts(rowUnder(t, "2027-03-02"), pastOf(both, "Deposit", "Rent March", "May")))
	require.Equal(t, "1", doubts(rowUnder(t, "03/02/27"), pastOf(both, "=TODAY()")))
}

func TestANumberThatASpreadsheetWorkedOutIsADoubtWithNoJournal(t *testing.T) {
	const symptom = "it passes for a new invoice"
	knownbug.Expect(t, knownbug.Bug{ID: "PA721", Symptom: symptom}, func(t *testing.T) {
		require.NotEqual(t, "-", doubts(rowUnder(t, "150"), pastOf(shown{aliases: true, line: true}, "1.5E2")), symptom)
	})
}

func TestEachOfTwoEqualRowsIsRefusedIfItsRewritingRacesIt(t *testing.T) {
	const symptom = "the rules have nothing to compare"
	knownbug.Expect(t, knownbug.Bug{ID: "PA722", Symptom: symptom}, func(t *testing.T) {
		run := Run{rules: &api.FindReferencesResponse{RulesEdition: 3}}
		ready, err := plan(t, read(t, heading+"20,1,USD,2027-03\n20,1,USD,2027-04\n"), nil)
		require.NoError(t, err)
		require.Contains(t, run.divide(ready)[0].ops[1].Aliases.Names, raceAlias, symptom)
	})
}

func FuzzRewritings(f *testing.F) {
	for _, seed := range []string{"3/1/3 10:00", "1/1/1 1:01", "2027-01-11", "9999999999999999", "1E99", "Mär 27", "31/2/27", "46398"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, reference string) {
		require.Less(t, len(rewritings(reference)), 1000)
		require.Equal(t, reference, strings.Join(slices.Collect(partsOf(reference)), ""))
	})
}

func TestALoneRowWithAReplacedReferenceIsADoubtWithNoJournal(t *testing.T) {
	const symptom = "it passes for a new invoice"
	knownbug.Expect(t, knownbug.Bug{ID: "PR7", Symptom: symptom}, func(t *testing.T) {
		answer := doubts(rowUnder(t, "rent"), pastOf(shown{aliases: true, line: true}, "INV-7"))
		require.NotEqual(t, "-", answer, symptom)
	})
}
