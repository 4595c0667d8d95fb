package payrun

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewell/quayside/internal/core/genesis"
)

// BenchmarkFiles times all that a run of 500,000 rows does off the network.
func BenchmarkFiles(b *testing.B) {
	path, text := filepath.Join(b.TempDir(), "pay.csv"), []byte("account,amount,asset,reference\n")
	for i := range 500_000 {
		text = fmt.Appendf(text, "%d,%d.25,USD,invoice %d\n", i, 10+i%97, i)
	}
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	check(os.WriteFile(path, text, 0o600))
	for b.Loop() {
		f, err := Read(path, 0, []genesis.Asset{{Symbol: "USD", Decimals: 2}})
		check(err)
		check(f.place(f.rows((*Row).unpaid), uses{}))
		j := &journal{path: path + ".journal"}
		for rows := range slices.Chunk(f.Rows, 256) {
			tx := &transaction{ID: fmt.Sprintf("%064x", rows[0].Number), Height: 1}
			for _, row := range rows {
				tx.Payments = append(tx.Payments, row.Payment)
			}
			j.Transactions = append(j.Transactions, tx)
		}
		check(j.save())
		j, err = openJournal(j.path, "", 0)
		check(err)
		j.match(f.Rows)
		check(f.WriteResults(path + ".results"))
	}
}
