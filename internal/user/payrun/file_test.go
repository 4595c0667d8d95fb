package payrun

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
)

const heading = "account,amount,asset,reference\n"

func tryRead(t *testing.T, text string) (*File, error) {
	path := filepath.Join(t.TempDir(), "pay.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	f, err := Read(path, 0, []genesis.Asset{{Symbol: "USD", Decimals: 2}, {Symbol: "LAX"}})
	if err != nil {
		return f, err
	}
	return f, f.checkGroupTotals(new(journal))
}

func read(t *testing.T, text string) *File {
	f, err := tryRead(t, text)
	require.NoError(t, err, text)
	for i := range f.Rows { // a test need not write the codes
		if row := &f.Rows[i]; row.said != nil && row.said.code == "" {
			*row.said = f.sealed(row, *row.said)
		}
	}
	f.takeAnswers(client.ChainID{}, 0)
	return f
}

func TestFilesThatAskForTheSamePayments(t *testing.T) {
	payments := func(text string) (all []Payment) {
		for _, row := range read(t, text).rows((*Row).unpaid) {
			all = append(all, row.Payment)
		}
		return all
	}
	const rows = "40,100.00,USD,März 1\n41,5.00,USD,=b\n"
	want := payments(heading + rows)
	for _, text := range []string{
		heading + rows + "Total,105.00,,\n",
		heading + rows + "Total:,$105.00\n",
		heading + rows + ",105.00,USD,Grand total\n",
		heading + "40,100.00,USD,März 1\nSubtotal,100,,\n41,5.00,USD,=b\nSubtotal,5,,\nTOTAL,105,USD,\n",
		heading + rows + "42,0.00,USD,c\n",
		"account,amount,asset,Invoice #\n" + rows,
		"name,account,amount,asset,invoice no.\nTotal,00040,100,USD,Ma\u0308rz\u00a01\u200b\nx,41,5,USD,'=b\n",
	} {
		require.Equal(t, want, payments(text), text)
	}
}

func TestFilesThatAreRefused(t *testing.T) {
	for text, cause := range map[string]string{
		heading + "40,100.00,USD,a\nTotal,105.00,,\n":                           "row 3: the total is given as 105.00 USD, but the rows above it come to 100.00 USD",
		heading + "40,100.00,USD,a\n,100.00,USD,b\n":                            "row 3: account: the number is missing",
		heading + "40,1,USD,INV-1\n40,2,USD,inv-1\n":                            "row 3: it repeats row 2",
		heading + "40,1,USD,1.23457E+11\n":                                      "format the column as text",
		heading + "40,1,USD,\"12 inch\n41,5,USD,b\n42,6,USD,pipe\"\n43,7,USD,d": "row 2: the quote",
		heading + "40,1,USD,1.2e+18\n":                                          "format the column as text",
		answered + "40,1,USD,a,yes\n":                                           `neither "paid" nor`,
		answered + "40,1,USD,a,after March\n":                                   "copy it from the question",
		"account,amount,asset,reference,anwser\n40,1,USD,a,paid\n":              `looks like "answer"`,
		"account,amount,asset,reference,invoice\n40,1,USD,a,b\n":                "rename one",
	} {
		_, err := tryRead(t, text)
		require.ErrorContains(t, err, cause, text)
	}
}

func TestATotalCoversItsSubtotals(t *testing.T) {
	const first, second = heading + "2,9000,USD,A-1\n", "3,50,USD,A-2\n"
	for text, right := range map[string]bool{
		first + "Subtotal,9000,,\n" + second + "Grand total,50,,":                false,
		first + "Subtotal,9000,,\n" + second + "Total,50,,":                      false,
		first + "Subtotal,9000,,\n" + second + "Subtotal,50,,\nTotal,0,,":        false,
		first + "Total,9000,,\n" + second + "Grand total,50,,":                   false,
		first + "Total,9000,,\n" + second + "Total,50,,\nTotal,0,,":              false,
		first + "Total,9000,,\n" + second + "Total,50,,\nGrand total,9050,,":     true,
		first + "Sub-total,9000,,\nSubtotal,0,,\n" + second + "Total due,9050,,": true,
		first + second + "Total for March 2027 (USD):,9050,,":                    true,
	} {
		if _, err := tryRead(t, text); right {
			require.NoError(t, err, text)
		} else {
			require.ErrorContains(t, err, "come to 9,050.00 USD", text)
		}
	}
}

func TestAPayeeCalledTotalIsNotTakenForOne(t *testing.T) {
	for _, row := range []string{"Total Logistics,,5,USD,", "Total,,5,USD,INV-2", ",Total Logistics,5,USD,", "Sum Ltd,,5,USD,", "Acme,,5,USD,Total loss 7"} {
		_, err := tryRead(t, "name,"+heading+"Acme,2,5,USD,INV-1\n"+row)
		require.ErrorContains(t, err, "row 3: ", row)
	}
}

func TestARowWithAnAccountAndATotalsLabelIsNotPaid(t *testing.T) {
	const above = "name," + heading + "Acme,3,5,USD,INV-1\n"
	for _, row := range []string{"Subtotal,3,5,USD,", "Subtotal,3,6,USD,-", "Acme Total,3,5,USD,", "Total for Acme,3,5,USD,", "Total - ACME:,3,5,USD,", "Acme Sub-total,3,5,USD,",
		"Sub-total Acme,3,5,USD,", "Total due,3,5,USD,", "Acme,3,5,USD,Total:", "Acme,3,5,USD,Grand total 2027"} {
		_, err := tryRead(t, above+row)
		require.ErrorContains(t, err, "row 3: it has an account, and also", row)
	}
	for _, row := range []string{"Total,4,5,USD,INV-2", "Total Logistics,4,5,USD,", "Cargo Total,4,5,USD,", "Acme Total,4,5,USD,INV-2", "Acme,4,5,USD,Total for March"} {
		require.Equal(t, 2, read(t, above+row).Count(NotSent), row)
	}
}

func TestAGroupsTotalIsKnownByItsSum(t *testing.T) { // PA720
	const head, group, unnamed = "name," + heading, "Acme,3,100,USD,A1\n,3,50,USD,A2\n", "Acme,3,100,USD,\n,3,50,USD,\n"
	for rows, total := range map[string]string{
		group + "Acme Total,3,150,USD,":                                           "4",
		"Acme Total,3,150,USD,\n" + group:                                         "2",
		group + "Acme,3,150,USD,Acme Total":                                       "4",
		group + "Acme,3,150,USD,Total due":                                        "4",
		group + "Acme (Total),3,150,USD,2":                                        "4",
		group + "Acme yhteensä,3,150,USD,-":                                       "4",
		group + "Acme,3,7,LAX,A3\nAcme,3,0,USD,\nAcme,3,150,USD,":                 "6",
		unnamed + "Zwischensumme,3,150,USD,":                                      "4",
		"Acme,3,100,USD,\nAcme – Result,3,100,USD,":                               "3",
		"Total Logistics,3,9,USD,\nTotal Logistics Total,3,9,USD,":                "3",
		"Best,4,1,USD,B1\n" + group + "Acme Ergebnis,3,150,USD,\nBest,4,2,USD,B2": "5",
	} {
		_, err := tryRead(t, head+rows)
		require.ErrorContains(t, err, "row "+total+": its amount is the sum", rows)
		require.Equal(t, 1, strings.Count(err.Error(), ", row "), err)
	}
	for _, rows := range []string{
		group + "Acme,3,150,USD,A3", group + "Acme,3,151,USD,", group + "Best,4,150,USD,", group + "Acme,3,150,LAX,", group + "total due,3,150,USD,A3",
		unnamed + "Acme,3,150,USD,", "Acme,3,100,USD,A1\nAcme,3,100,USD,", "Acme,3,100,USD,A1\nAcme,3,150,USD,\nAcme,3,50,USD,A2",
		"Acme,3,5,USD,Total for March\nAcme,3,5,USD,Total for April", "Total Logistics,3,9,USD,\nTotal Logistics,3,9,USD,",
	} {
		_, err := tryRead(t, head+rows)
		require.NoError(t, err, rows)
	}
}

func TestARowThatWasSentIsNotRefusedAsATotal(t *testing.T) { // PA769
	f, err := tryRead(t, heading+"3,1,USD,A1\n3,2,USD,A2\n3,3,USD,")
	require.ErrorContains(t, err, "row 4: its amount is the sum")
	tx := new(transaction)
	j := &journal{Transactions: []*transaction{tx}}
	tx.add(&f.Rows[0])
	tx.add(&read(t, heading+"3,3,USD,A0").Rows[0])
	require.Error(t, f.checkGroupTotals(j), "an equal invoice is another payment")
	tx.add(&f.Rows[2])
	require.NoError(t, f.checkGroupTotals(j))
}

func TestALongNumberThatEndsInZeroIsAReferenceBesideATotal(t *testing.T) { // PA790
	const group = heading + "3,50,USD,4000123412341238\n3,50,USD,4000123412341250\n"
	_, err := tryRead(t, group+"3,100,USD,")
	require.ErrorContains(t, err, "row 4: its amount is the sum")
	_, err = tryRead(t, group+"3,25,USD,4000123412341261\n3,25,USD,4000123412341272\n")
	require.NoError(t, err)
}

func TestAPlaceholderNamesNoInvoice(t *testing.T) {
	for reference, want := range map[string]bool{"-": true, "N/A": true, "n.a.": true, "(none)": true, "TBD": true, "0": true, "NA-1": false, "10": false, "Nantes": false} {
		require.Equal(t, want, rowUnder(t, reference).Rows[0].nameless(), reference)
	}
}

func TestAccountingZerosAndPostalAddressesAreRead(t *testing.T) {
	f := read(t, "account,address,amount,asset\n2,\"Quay House, 12 Quay Street, Unit 4\nExampleport, CA 90000\", $80.00 ,USD\n3,, $-   ,USD\n")
	require.Equal(t, []int{1, 1}, []int{f.Count(NotSent), f.Count(Zero)})
	for _, rows := range []string{"2,\"a,5,USD\n3,b\",6,USD", "2,\"a,5,USD\n3E,b,$6.00,USD\nx\",7,USD"} {
		_, err := tryRead(t, "account,address,amount,asset\n"+rows)
		require.ErrorContains(t, err, "row 2: the quote", rows)
	}
}

func TestStrayQuotesLoseNoRowWhoseNameHasAComma(t *testing.T) {
	_, err := tryRead(t, "name,account,asset,amount\n\"Acme, Inc,2,USD,5\nBest, Ltd\",3,USD,6")
	require.ErrorContains(t, err, "row 2: the quote")
}
