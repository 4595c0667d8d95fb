package founding

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewell/quayside/internal/genesis"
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
	return fmt.Sprintf("%x", ed25519.NewKeyFromSeed(append(make([]byte, 31), seed))[32:])
}

func example(t *testing.T) *genesis.Genesis {
	g := new(genesis.Genesis)
	if err := ReadCatalog("../../examples/chain/assets.csv", 0, g); err != nil {
		t.Fatal(err)
	}
	return g
}

func TestCatalogCountsInUnits(t *testing.T) {
	g := example(t)
	// Half a unit of FUEL is 500 thousandths, and 2 cents a unit is 1 cent a lot.
	if got := fmt.Sprint(g.Assets[0], g.Markets[1:]); got != "{USD 2 100000000000000} [{RTM-USD 2 0 1 5} {FUEL-USD 3 0 500 1}]" {
		t.Error(got)
	}
	const top = "name,decimals,supply,base,quote,lot,tick\nUSD,2,9,,,,\nLAX,1,9,,,,\n"
	for row, cause := range map[string]string{
		"usd,2,9,,,,": "also in row 2", "M,,,LAX,EUR,1,1": "quote: there is no asset", "M,,,LAX,USD,0.1,0.01": "not a multiple of 0.1",
		"U$,2,9,,,,": "capital letter", "M,2,,LAX,USD,1,1": "fill in", "EUR,2,0,,,,": "supply may not be 0",
	} {
		if err := ReadCatalog(file(t, top+row), 0, g); err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), "row 4") {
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
		got += fmt.Sprintf(" %x%v", account.PublicKey, account.Holdings)
	}
	if want := "[350 4 0 0] " + key(1) + "[{0 200} {1 4}] " + key(2) + "[{0 150}]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	for row, cause := range map[string]string{
		"ANN,lax,1": "row 2 already gives", "ZERO,USD,1": "typing mistake", "12ab,USD,1": "64 hex digits", "BOB,LAX,999999999": "past the supply",
	} {
		if _, err := ReadBalances(file(t, top+row), 0, assets); err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), "row 5") {
			t.Errorf("%s: got %v, want %q", row, err, cause)
		}
	}
}
