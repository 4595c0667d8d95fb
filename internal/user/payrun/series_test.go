package payrun

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// savedOver returns the doubts of rows that have taken the place of paid ones, by the journal alone.
func savedOver(t *testing.T, paid, rows string, keptSerials bool) string {
	tx := &transaction{confirmed: true}
	for _, row := range read(t, heading+paid).rows((*Row).unpaid) {
		tx.add(row)
	}
	if !keptSerials {
		tx.Serials = nil
	}
	f := read(t, heading+rows)
	return doubts(f, pastOf(aliasesOnly), (&journal{Transactions: []*transaction{tx}}).match(f.Rows)...)
}

func twoUnder(reference string) string { return fmt.Sprintf("20,1,USD,%q\n21,2,USD,%[1]q", reference) }

func TestAMonthThatIsSavedOverTheLastIsNoDoubt(t *testing.T) {
	for last, next := range map[string]string{
		"INV-999": "INV-1000", "1001": "1002", "2027-01-11": "2027-02-11", "Rechnung März für Überfahrt": "Rechnung April für Überfahrt",
		"Dec 2027": "January 2028", "4000123412341234": "4000123412341235", "2027.11": "2027.12",
	} {
		require.Equal(t, "- -", savedOver(t, twoUnder(last), twoUnder(next), true), last)
		require.Equal(t, "0 0", savedOver(t, twoUnder(last), twoUnder(next), false), "%s, in an earlier release's journal", last)
	}
	require.Equal(t, "- -", savedOver(t, "20,1,USD,7\n21,2,USD,8", "20,3,USD,8\n21,2,USD,9", true), "payees number their own invoices")
}

func TestAColumnThatWasRewrittenIsNoNewMonth(t *testing.T) {
	for paid, saved := range map[string]string{
		"4000123412341234": "4000123412341230", "2027-01-11": "11-01-27", "01/02/2027": "2/1/2027", "March 2027": "Mrz 27", "2027-03": "Mar-27",
		"2027-02-11": "46429", "-A-1": "#NAME?", "+1001-5": "996", "INV-1001": "1001", "INV-1002": "RE-1002", "1.23456789012": "1.23456789",
		"März 7": "M?rz 7", "10:30": "10:30:00", "2027.10": "2027.1", "000000001001": "1001", "Mai 2027": "May 2027",
		"1.2.45": "01.02.1945", "3/4/05": "3/4/2005",
	} {
		require.Equal(t, "0 0", savedOver(t, twoUnder(paid), twoUnder(saved), true), paid)
	}
}

func TestACorrectionIsNoNewMonth(t *testing.T) {
	const paid = "20,1,USD,A-1\n21,2,USD,A-2\n22,3,USD,A-3"
	for rows, want := range map[string]string{
		"20,1,USD,A-1\n21,2,USD,A-8\n22,3,USD,A-9": "- 0 0",
		"21,2,USD,A-8": "0",
		"20,1,USD,A-3\n21,2,USD,A-1\n22,3,USD,A-2": "0 0 0", // one column was sorted
	} {
		require.Equal(t, want, savedOver(t, paid, rows, true), rows)
	}
}
