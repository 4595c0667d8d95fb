package payrun

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// plan places a file's rows against all that a chain remembers, and returns those that can be sent now.
func plan(t *testing.T, f *File, chain uses) (ready []*Row, _ error) {
	t.Helper()
	if err := f.place(f.rows((*Row).unpaid), chain); err != nil {
		return nil, err
	}
	return f.rows(func(r *Row) bool { return r.unpaid() && r.onChain != "" }), nil
}

func TestTheChainDecidesWhatIsPaid(t *testing.T) {
	chain := uses{
		"INV-9": {Account: 20, Amount: 100}, "00123": {Account: 21, Amount: 100}, "März 3": {Account: 24, Amount: 100},
		"García 1": {Account: 24, Amount: 100}, "Voilà 2": {Account: 24, Amount: 100}, "ÁLVAREZ, Città": {Account: 24, Amount: 100},
		"MÃ¤rz 9": {Account: 24, Amount: 100}, "GarcÃa 9": {Account: 24, Amount: 100}, "Ã\u0081LVAREZ â€“ CittÃ": {Account: 24, Amount: 100},
		"April": {Account: 20, Amount: 500}, "April @30": {Account: 30, Amount: 111}, "pay:22:1.00USD": {Account: 22, Amount: 100},
	}
	for rows, want := range map[string]string{
		"20,1,USD,INV-9":                          "",
		"20,1,USD,inv-9":                          "",
		"24,1,USD,MÃ¤rz 3":                        "",
		"24,1,USD,GarcÃ\u00ada 1":                 "",
		"24,1,USD,VoilÃ\u00a0 2":                  "",
		"24,1,USD,\"Ã\u0081LVAREZ, CittÃ\u00a0\"": "",
		"24,1,USD,März 9":                         "",
		"24,1,USD,García 9":                       "",
		"24,1,USD,ÁLVAREZ – Città":                "",
		"24,1,USD,März 10":                        "März 10",
		"21,1,USD,123":                            "",
		"30,1.11,USD,APRIL":                       "",
		"20,1,USD,INV-10":                         "INV-10",
		"20,5,USD,April\n31,1,USD,April":          "April @31",
		"20,5,USD,May\n30,1.11,USD,May":           "May",
		"22,1,USD,\n22,1,USD,":                    "pay:22:1.00USD#2",
		"20,2,USD,INV-9":                          `"INV-9" has paid 1.00 USD to account 20C, and the row now says 2.00 USD`,
		"20,100,LAX,INV-9":                        "the row now says 100 LAX",
		"30,1.12,USD,April":                       "has paid 1.11 USD to account 30P",
		"23,1,USD,INV-9":                          "INV-9 @23",
		"20,5,USD,April\n9,1,USD,April @30":       "April @30 @9",
	} {
		f := read(t, heading+rows)
		ready, err := plan(t, f, chain)
		if strings.Contains(want, "has paid") || strings.Contains(want, "now says") {
			require.ErrorIs(t, err, ErrRefused, rows)
			require.ErrorContains(t, err, want)
			continue
		}
		require.NoError(t, err, rows)
		var sent []string
		for _, row := range ready {
			sent = append(sent, row.onChain)
		}
		require.Equal(t, want, strings.Join(sent, " "), rows)
	}
}

// Machines plan from old views of the chain, and their transfers land in any order.
func TestRacingMachinesPayEachRowOnce(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var lines []string
		for account := range 8 {
			lines = append(lines, fmt.Sprintf("%d,1,USD,%s", account, []string{"", "April", "May", fmt.Sprint("INV-", account)}[random.IntN(4)]))
		}
		var files []*File
		for range 3 {
			random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
			files = append(files, read(t, heading+strings.Join(lines[:len(lines)-len(files)*2], "\n")))
		}
		chain, paid := uses{}, map[uint64]int{}
		var wire []Row
		for len(wire) > 0 || files[0].Count(NotSent) > 0 {
			if at := random.IntN(len(wire) + 1); at < len(wire) {
				row := wire[at]
				wire = append(wire[:at], wire[at+1:]...)
				if _, used := chain[row.onChain]; !used {
					chain[row.onChain] = row.money()
					paid[row.Account]++
				}
				continue
			}
			ready, err := plan(t, files[random.IntN(len(files))], chain)
			require.NoError(t, err)
			for _, row := range ready {
				wire = append(wire, *row)
			}
		}
		for account := range uint64(len(lines)) {
			require.Equal(t, 1, paid[account], "seed %d, account %d", seed, account)
		}
	}
}
