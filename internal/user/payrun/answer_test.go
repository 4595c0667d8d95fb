package payrun

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
)

// asked checks rows as they are written, on a chain that has paid 1 USD to account 20 as INV-1 and as B-1.
func asked(t *testing.T, rows string, signingID client.ChainID) (*File, string) {
	f, err := tryRead(t, answered+rows)
	require.NoError(t, err)
	f.takeAnswers(signingID, 0)
	return f, doubts(f, pastOf(aliasesOnly, "INV-1", "B-1"))
}

func TestAnAnswerCountsOnlyForTheQuestionThatItWasCopiedFrom(t *testing.T) {
	var before, restored = client.ChainID{1}, client.ChainID{2}
	f, _ := asked(t, "20,1,USD,B/01,", before)
	ifPaid, ifNew := f.answers(&f.Rows[0])
	paid, isNew := ifPaid.String(), "after "+ifNew.String()
	for _, c := range []struct {
		row, answer string
		signingID   client.ChainID
		doubt       string
		result      Result
	}{
		{"20,1,USD,B/01", paid, before, "-", AnsweredPaid},
		{"20,1,USD,B/01", isNew, before, "-", NotSent},
		{"20,1.00,USD,b/1", isNew, before, "-", NotSent},
		{"20,1,USD,B/01", paid, restored, "2", NotSent},
		{"20,1,USD,B/01", isNew, restored, "2", NotSent},
		{"20,1,USD,B/01", "paid", before, "2", NotSent},
		{"20,1,USD,B/01", "after 2", before, "2", NotSent},
		{"20,1,USD,B/01", "after 20270101:" + ifNew.code, before, "2", NotSent},
		{"20,1,USD,INV/01", isNew, before, "1", NotSent},
		{"20,1,USD,B-2", isNew, before, "-", NotSent},
		{"20,1,USD,B-2", paid, before, "0", NotSent},
		{"21,1,USD,B/01", paid, before, "0", NotSent},
		{"20,7,USD,B/01", paid, before, "0", NotSent},
	} {
		f, doubt := asked(t, c.row+","+c.answer, c.signingID)
		require.Equal(t, []any{c.doubt, c.result}, []any{doubt, f.Rows[0].Result}, "%+v", c)
	}
}

// Its user has been shown only the first account's payments.
func TestAnAnswerCountsOnlyForItsOwnPayer(t *testing.T) {
	f, _ := asked(t, "20,1,USD,B/01,", client.ChainID{})
	_, ifNew := f.answers(&f.Rows[0])
	other, err := tryRead(t, answered+"20,1,USD,B/01,after "+ifNew.String())
	require.NoError(t, err)
	other.takeAnswers(client.ChainID{}, f.payer+1)
	require.Equal(t, "2", doubts(other, pastOf(aliasesOnly, "INV-1", "B-1")))
}

func TestPaidCountsForARowWithNoReferenceOnlyInItsOwnFile(t *testing.T) {
	f, _ := asked(t, "20,1,USD,,\n21,5,USD,A-1,", client.ChainID{})
	ifPaid, _ := f.answers(&f.Rows[0])
	for rows, want := range map[string]string{
		"21,5,USD,A-1,\n20,1,USD,,%s": "- -",
		"21,5,USD,A-2,\n20,1,USD,,%s": "- 2/9",
	} {
		_, doubt := asked(t, fmt.Sprintf(rows, ifPaid), client.ChainID{})
		require.Equal(t, want, doubt, rows)
	}
}

func TestPaidCountsForANamelessRowForUnderADay(t *testing.T) {
	for _, row := range []string{"20,1,USD,,", "20,1,USD,#N/A,"} {
		f, _ := asked(t, row, client.ChainID{})
		ifPaid, _ := f.answers(&f.Rows[0])
		for later, want := range map[time.Duration]Result{20 * time.Hour: AnsweredPaid, 23 * time.Hour: NotSent} {
			again, err := tryRead(t, answered+row+ifPaid.String())
			require.NoError(t, err)
			again.read = f.read.Add(later)
			again.takeAnswers(client.ChainID{}, 0)
			require.Equal(t, want, again.Rows[0].Result, "%s after %v", row, later)
		}
	}
}

func FuzzAnswers(f *testing.F) {
	for _, seed := range []string{"paid:5be0c2", "After 17 / 2045: 5be0c2", "after 1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, cell string) {
		answer, err := parseAnswer(cell)
		if err == nil && answer != nil && !answer.paid {
			var again Answer
			require.NoError(t, again.UnmarshalText([]byte(answer.String())))
			require.Equal(t, *answer, again)
		}
	})
}
