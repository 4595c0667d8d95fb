package payrun

import (
	"testing"

	"github.com/stretchr/testify/require"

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

	p, sums := &past{now: After{2, 9}}, partSums{}
	for n, amount := range []uint64{40, 60} {
		if sum := sums.add(earlier{Account: 20, Amount: amount, number: uint64(n), aliases: client.AliasesOf("INV-15")}); sum != nil {
			p.inParts = append(p.inParts, sum)
		}
	}
	require.Equal(t, "2 -", doubts(read(t, heading+"20,1,USD,INV 15\n20,1,USD,INV 16"), p))
}
