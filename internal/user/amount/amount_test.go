package amount

import (
	"strings"
	"testing"

	"github.com/tidewell/quayside/internal/core/genesis"
)

var shop = Of([]genesis.Asset{{Symbol: "USD", Decimals: 2}, {Symbol: "LAX"}})

func TestCellsAsSpreadsheetsWriteThem(t *testing.T) {
	for _, text := range []string{
		"1250.5", "1,250.50", "1250,50", "1.250,50", "1 250,50", "1\u202f250,50", "1'250.50", "+1250.5000", "01250.50",
		"$1,250.50", "1.250,50 $", "1,250.50 usd", "USD 1250.50", "1\u00a0250,50\u00a0USD",
	} {
		if asset, units, err := shop.Cell(new(Notation), text, "usd"); asset != 0 || units != 125_050 || err != nil {
			t.Errorf("%q became %d of asset %d, %v", text, units, asset, err)
		}
	}
}

func TestNothingIsGuessed(t *testing.T) {
	for text, cause := range map[string]string{
		"1,250": "ambiguous", "12.500": "ambiguous", "$1,000": "ambiguous", "1.25E+06": "scientific", "(5.00)": "negative",
		"-5": "negative", "": "missing", "0.125": "multiple of 0.01", "1,25,000.00": "not a number", "12 50": "not a number",
		"5 LAX": "not in the row's asset", "€5": "not in the row's asset", "5.": "not a number", "5k": "not a number",
		"184467440737095516.16": "too large",
	} {
		if _, units, err := shop.Cell(new(Notation), text, "USD"); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %d, %v; want %q", text, units, err, cause)
		}
	}
}

func TestAFileHasOneMark(t *testing.T) {
	for mark, want := range map[Mark]uint64{Point: 125_000, Comma: 125} {
		if got, err := (&Notation{Mark: mark}).Parse("1,250", Unit(2)); got != want || err != nil {
			t.Errorf("with a decimal %s: %d, %v", mark, got, err)
		}
	}
	var n Notation
	if _, err := n.Parse("12.50", Unit(2)); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{"12,50", "1,250"} {
		if got, err := n.Parse(text, Unit(2)); err == nil {
			t.Errorf("%q after 12.50 was read as %d", text, got)
		}
	}
}

// FuzzParse holds the quick path to the exact one, and both to what Format writes.
func FuzzParse(f *testing.F) {
	f.Add("1,250.50", uint8(2))
	f.Add("18,446744073709551615", uint8(18))
	f.Add("1 000", uint8(0))
	f.Fuzz(func(t *testing.T, text string, decimals uint8) {
		quick := Unit(decimals % 19)
		exact := quick
		exact.unit = false
		n, err := new(Notation).Parse(text, quick)
		if m, other := new(Notation).Parse(text, exact); n != m || (err == nil) != (other == nil) {
			t.Fatalf("%d, %v; but exactly, %d, %v", n, err, m, other)
		}
		if back, err := quick.Parse(quick.Format(n)); back != n || err != nil || quick.Format(n) != exact.Format(n) {
			t.Fatalf("%d was written %s, and read as %d, %v", n, quick.Format(n), back, err)
		}
		_, _, _ = shop.Cell(new(Notation), text, "")
	})
}
