package payrun

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

func TestARowIsComparedWithAllOfItsInvoicesParts(t *testing.T) { // RU202
	used := uses{"INV-15": {Account: 20, Amount: 40}, "INV-15 @20/2": {Account: 20, Amount: 50}}
	_, err := plan(t, rowUnder(t, "INV-15"), used)
	require.ErrorContains(t, err, "has paid 0.90 USD")
	used["INV-15 @20/3"] = Payment{Account: 20, Amount: 10}
	ready, err := plan(t, rowUnder(t, "INV-15"), used)
	require.NoError(t, err)
	require.Empty(t, ready)
}

func TestAnInvoicesPartsAreSummedWithAliasesOrWithout(t *testing.T) { // RU202, RU400
	named := func(amount uint64) earlier {
		return earlier{Account: 20, Amount: amount, aliases: client.AliasesOf("INV-15")}
	}
	plain := func(amount uint64, reference string) earlier {
		return earlier{Account: 20, Amount: amount, line: &api.StatementLine{Reference: reference}}
	}
	for name, test := range map[string]struct {
		first, second earlier
		want          string
	}{
		"both have aliases":      {named(40), named(60), "2 -"},
		"one has none":           {plain(40, "INV-15"), named(60), "2 -"},
		"neither has any":        {plain(40, "INV-15"), plain(60, "INV-15 @20/2"), "2 -"},
		"one cannot be read":     {plain(40, ""), named(60), "2 -"},
		"one is another invoice": {plain(40, "INV-14"), named(60), "- -"},
		"they come to less":      {plain(30, ""), named(60), "- -"},
	} {
		f := read(t, heading+"20,1,USD,INV 15\n20,1,USD,INV 16")
		p := &past{now: After{2, 9}, parts: partsFor(f.rows((*Row).unpaid))}
		test.second.number = 1
		p.parts.add(test.first)
		p.parts.add(test.second)
		require.Equal(t, test.want, doubts(f, p), name)
	}
}
