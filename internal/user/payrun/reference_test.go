package payrun

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/lab/cases"
)

func TestInvoicesAreThoseOfTheSharedCases(t *testing.T) {
	for _, want := range cases.Load().Invoices {
		f, err := tryRead(t, fmt.Sprintf("%s%d,1,USD,%s", heading, want.Payee, want.Typed))
		if want.Tidy != "" {
			require.Equal(t, []string{want.Tidy, want.Tidy}, []string{f.Rows[0].reference, Single{Typed: want.Typed}.row().onChain})
			continue
		} else if want.Refused != "" {
			require.ErrorContains(t, err, want.Refused)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(want.Aliases), fmt.Sprint(f.Rows[0].aliases()), want.Typed)

		second := read(t, fmt.Sprintf("%s%d,1,USD,%s", heading, want.Payee, want.Invoice))
		ready, err := plan(t, second, uses{want.Invoice: {Account: want.Payee + 1, Amount: 5}})
		require.NoError(t, err)
		byHand := Single{Account: want.Payee, Typed: spelledOut(want.Invoice, want.Payee)}.row()
		require.Equal(t, []string{want.Shared, want.Shared}, []string{ready[0].onChain, byHand.onChain})
		for _, row := range []*Row{ready[0], &byHand} {
			require.Equal(t, fmt.Sprint(want.Aliases), fmt.Sprint(row.aliases()), want.Typed)
		}
	}
}

func TestAnInvoicesSecondPartIsNotItsFirst(t *testing.T) {
	ready, err := plan(t, read(t, heading+"2,5,USD,Q-5\n2,6,USD,Q-5 @2/2"), nil)
	require.NoError(t, err)
	require.Len(t, ready, 2)
	require.Equal(t, "Q-5 @2/2", Single{Account: 2, Typed: "Q-5 @2/2"}.row().reference)
}

func TestARowThatNamesItsPayeeIsFoundInTheShortForm(t *testing.T) {
	_, err := plan(t, rowUnder(t, "März @20"), uses{qualified("März", 20): {Account: 20, Amount: 5}})
	require.ErrorContains(t, err, "has paid 0.05 USD")
}

func TestALongSharedInvoiceHasOneReference(t *testing.T) { // PA115
	ready, err := plan(t, rowUnder(t, "März @20"), nil)
	require.NoError(t, err)
	for _, posted := range []string{
		ready[0].onChain, Single{Account: 20, Typed: "März @20"}.row().onChain, client.PayUnlessSimilar(20, 0, 1, "März @20", 0).Reference.String(),
		client.Pay(20, 0, 1, client.ShortReference("März @20", 20)).Reference.String(), // no signer sends the long form
	} {
		require.Equal(t, qualified("März", 20), posted)
	}
}

func TestASharedInvoiceThatAnEarlierReleasePaidIsNotPaidAgain(t *testing.T) {
	ready, err := plan(t, rowUnder(t, "März"), uses{"März": {Account: 9, Amount: 5}, "März @20": {Account: 20, Amount: 100}})
	require.NoError(t, err)
	require.Empty(t, ready)
	require.Equal(t, "1", doubts(rowUnder(t, "inv/88"), pastOf(aliasesOnly, "INV-88 @20")))
}

func TestATextThatIsShortenedKeepsTheAliasThatAnEarlierLibraryGivesIt(t *testing.T) { // PA115
	for _, typed := range []string{"März @20", "März 2027-01 @20/2", "2027.1000000000000000000000000000010 @20"} {
		ready, err := plan(t, rowUnder(t, typed), nil)
		require.NoError(t, err)
		for _, row := range []*Row{ready[0], new(Single{Account: 20, Typed: typed}.row())} {
			op := row.transfer(&api.FindReferencesResponse{RulesEdition: 2}, 0)
			require.Contains(t, op.Aliases.Names, client.AliasesOf(typed)[0], typed)
			require.Equal(t, client.PayUnlessSimilar(20, 0, 1, typed, 0).Aliases, op.Aliases, typed)
		}
	}
}
