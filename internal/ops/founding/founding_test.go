package founding

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
)

func file(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "t.csv")
	keys := strings.NewReplacer("ANN", key(1), "BOB", key(2), "ZERO", strings.Repeat("0", 64))
	if err := os.WriteFile(path, []byte(keys.Replace(text)), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func key(seed byte) string {
	return genesis.Address(ed25519.NewKeyFromSeed(append(make([]byte, 31), seed))[32:]).Checksummed()
}

// mistyped returns a checksummed key with one wrong digit, which is still a point on the curve.
func mistyped(t *testing.T) string {
	address, err := genesis.ParseAddress(key(3))
	require.NoError(t, err)
	for _, digit := range "0123456789" {
		text := string(digit) + address.Checksummed()[1:]
		if other, _ := genesis.ParseAddress(strings.ToLower(text)); other != address && other.Usable() {
			return text
		}
	}
	panic("no digit gives another key")
}

func example(t *testing.T) *genesis.Genesis {
	g := new(genesis.Genesis)
	if _, err := ReadCatalog("../../../examples/chain/assets.csv", 0, g); err != nil {
		t.Fatal(err)
	}
	return g
}

func TestCatalogCountsInUnits(t *testing.T) {
	g := example(t)
	// Half a unit of FUEL is 500 thousandths, and 2 cents a unit is 1 cent a lot.
	markets := []genesis.Market{{Name: "RTM-USD", Base: 2, Lot: 1, Tick: 5}, {Name: "FUEL-USD", Base: 3, Lot: 500, Tick: 1}}
	if g.Assets[0] != (genesis.Asset{Symbol: "USD", Decimals: 2, Supply: 1e14}) || !slices.Equal(g.Markets[1:], markets) {
		t.Error(g.Assets[0], g.Markets[1:])
	}
	const top = "name,decimals,supply,base,quote,lot,tick\nUSD,2,9,,,,\nLAX,1,9,,,,\n"
	for row, cause := range map[string]string{
		"usd,2,9,,,,": "also in row 2", "M,,,LAX,EUR,1,1": "quote: there is no asset", "M,,,LAX,USD,0.1,0.01": "not a multiple of 0.1",
		"U$,2,9,,,,": "capital letter", "M,2,,LAX,USD,1,1": "fill in", "EUR,2,0,,,,": "supply may not be 0",
	} {
		if _, err := ReadCatalog(file(t, top+row), 0, g); err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), "row 4") {
			t.Errorf("%s: got %v, want %q", row, err, cause)
		}
	}
}

func TestBalancesAreGatheredByKey(t *testing.T) {
	assets := example(t).Assets
	const top = "public key,asset,amount\nANN,LAX,4\nBOB,USD,1.5\nANN,USD,2\n"
	b, err := ReadBalances(file(t, top), 0, assets)
	if err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprint(b.Totals)
	for account := range b.Accounts() {
		got += fmt.Sprintf(" %s%v", genesis.Address(account.PublicKey).Checksummed(), account.Holdings)
	}
	if want := "[350 4 0 0] " + key(1) + "[{0 200} {1 4}] " + key(2) + "[{0 150}]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	for row, cause := range map[string]string{
		"ANN,lax,1": "row 2 already gives", "ZERO,USD,1": "typing mistake", "12ab,USD,1": "64 hex digits", "BOB,LAX,999999999": "past the supply",
		mistyped(t) + ",USD,1": "typing error", strings.ToLower(mistyped(t)) + ",USD,1": "has no checksum",
	} {
		if _, err := ReadBalances(file(t, top+row), 0, assets); err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), "row 5") {
			t.Errorf("%s: got %v, want %q", row, err, cause)
		}
	}
}

func TestAccountNumbersAreHonouredOrRefused(t *testing.T) {
	assets := example(t).Assets
	const top = "Account,public key,asset,amount,name\n"
	b, err := ReadBalances(file(t, top+"01,ANN,LAX,4,\n0,BOB,USD,1.5,\n1,ANN,USD,2,\n,Total,USD,3.50,\n"), 0, assets)
	require.NoError(t, err)
	require.Equal(t, []string{"name"}, b.Unread)
	list := filepath.Join(t.TempDir(), "numbers.csv")
	require.NoError(t, WriteNumbers(list, b.Accounts()))
	text, err := os.ReadFile(list)
	require.NoError(t, err)
	require.Equal(t, "account,public key\n0,"+key(2)+"\n1,"+key(1)+"\n", string(text))

	for rows, cause := range map[string]string{
		"7,ANN,USD,100,\n3,BOB,USD,5,\n": "row 3: it is account 3, but no row is account 0",
		"0,ANN,USD,1,\n0,BOB,USD,5,\n":   "row 3: account 0 is given to another key in row 2",
		"0,ANN,USD,1,\n1,ANN,LAX,5,\n":   "row 3: row 2 gives this key another account number",
		",ANN,USD,1,\n0,BOB,USD,5,\n":    "row 2: it has no account number",
		"0,ANN,LAX,1,\nTotal,,,1.5,\n":   "row 3: the total names no asset, so it is read in LAX",
		"0,ANN,USD,1,\nTotal,,USD,5,\n":  "row 3: the total is given as 5.00 USD, but the rows above it come to 1.00 USD",
	} {
		_, err := ReadBalances(file(t, top+rows), 0, assets)
		require.ErrorContains(t, err, cause)
	}
}
