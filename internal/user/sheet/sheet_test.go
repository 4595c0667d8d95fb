package sheet

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func read(t *testing.T, text string) (rows string, err error) {
	path := filepath.Join(t.TempDir(), "t.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	columns := []Column{{Names: []string{"account", "to"}}, {Names: []string{"amount"}}, {Names: []string{"note"}, Optional: true}}
	_, err = Read(path, columns, func(row Row) error {
		rows += strings.Join(row.Cells, "|") + " "
		return nil
	})
	return rows, err
}

func TestFilesAsTheyAreSaved(t *testing.T) {
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("account\tamount\r\n1\t2,5\r\n3\t4\r\n")
	for _, text := range []string{
		"account,amount\n1,\"2,5\"\n3,4",
		"\ufeffsep=;\r\nPayments, \"March\r\n;\r\n Account ;AMOUNT\r\n1; 2,5\r\n;\r\n\r\n3;4\r\n",
		"name;amount;To;\rx;2,5;1;\ry;4;3;\r",
		"account,amount\r1,\"2,5\"\n3,4\r\n",
		"account,amount,address\n1,\"2,5\",\"1 Quay St, Floor 2\nBremen\"\n3,4,caf\xe9\n",
		"Run 7,2027\naccount,amount\n1,\"2,5\"\n3,4",
		"account,amount,\"Carrier\r\nname\"\r\n1,\"2,5\",a\r\n3,4,b",
		"\n\"Carrier\nname\";account;amount\na;1;2,5\nb;3;4",
		"Date:,2027-01-05\naccount,amount\n1,\"2,5\"\n3,4",
		wide,
	} {
		if rows, err := read(t, text); rows != "1|2,5| 3|4| " || err != nil {
			t.Errorf("%q gave %q, %v", text, rows, err)
		}
	}
}

func TestAPrivateKeyInACellIsNotPassedOn(t *testing.T) {
	secret := "MC4CAQAwBQYDK2VwBCIEI" + strings.Repeat("s", 43)
	for _, row := range []string{secret + ",1,", "1,2," + secret, "1,2,\xff" + secret} {
		rows, err := read(t, "account,amount,note\n"+row)
		if rows != "" || err == nil || !strings.Contains(err.Error(), "row 2: it holds a private key") || strings.Contains(err.Error(), "sss") {
			t.Errorf("%q gave %q, %v", row, rows, err)
		}
	}
}

func TestBadFilesNameTheRowAndCause(t *testing.T) {
	for text, cause := range map[string]string{
		"title\naccount,amount\n1,2\n3,1,250.50\n":                "row 4: it has 3 cells, not 2",
		"account,amount,note\n1,2,\n3,1,250,\n":                   "row 3: it has 4 cells, not 3",
		"account,amount,note\n3,1,250,\n":                         "row 2: it has 4 cells, not 3",
		"account,amount,note\n1,2,a\n3,4":                         "row 3: it has 2 cells",
		"account,amount\n1,\"2\n3,4\n":                            "row 2",
		"account,amount,note\n1,2,\"12 inch\n3,4,b\n5,6,pipe\"\n": "row 2: the quote before \"12 inch\" is not closed until 2 lines",
		"account,amount,other\n1,2,\"\n3,4,\"\n":                  "row 2: the quote",
		"other,account,amount\n\"a,1,2\nb\",3,4\n":                "row 2: the quote",
		"account;other;amount\r\n1;\"a;2\r\n3;b\";4\r\n":          "row 2: the quote",
		"account\tamount\tother\n1\t2\t\"\n3\t4\t\"\n":            "row 2: the quote",
		"1,2\naccount,amount\n3,4\n":                              "row 1: it looks like a row",
		"account,amount,note\n1,2,M\xe4rz\n":                      "row 2: \"M\\xe4rz\" is not in UTF-8",
		"account,to,amount\n":                                     "rename one",
		"1,2\n":                                                   "no header row names the columns account and amount",
		"PK\x03\x04":                                              "save it from the spreadsheet as CSV",
	} {
		if _, err := read(t, text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %v, want %q", text, err, cause)
		}
	}
}

func TestNoRowIsLostAboveOrInsideTheHeader(t *testing.T) {
	for text, cause := range map[string]string{
		"\"1,002\",5\naccount,amount\n3,4\n":                    "row 1: it looks like a row",
		"1 002;5\naccount;amount\n3;4\n":                        "row 1: it looks like a row",
		"title\n1.0,5\naccount,amount\n3,4\n":                   "row 2: it looks like a row",
		"1,5\naccount,amount,note\n3,4,\n":                      "row 1: it looks like a row",
		"\"Acme\nGmbH\",1,5\nname,account,amount\nZenith,3,4\n": "row 1: it looks like a row",
		"12\" pipe,1,5\nname,account,amount\nZenith,3,4\n":      "row 1: it looks like a row",
		"LAX,0,900\naccount,amount,note\nUSD,2,1000\n":          "row 1: it looks like a row",
		"account,amount,\"other\n1,2,a\n3,4,b\"\n5,6,c\n":       "row 1: the quote",
		"account,amount,\"a\nb\"\n1,2\n":                        "row 3: it has 2 cells",
	} {
		if _, err := read(t, text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %v, want %q", text, err, cause)
		}
	}
}

func TestTextCannotBecomeAFormula(t *testing.T) {
	for cell, want := range map[string]string{
		"=1+1": "'=1+1", "a; @x": "a; '@x", "a\t-2": "a\t'-2", "a;=cmd": "a;'=cmd", "a\n\"+b": "a\n\"'+b", "LAX-USD": "LAX-USD",
	} {
		if got := inert(cell); got != want {
			t.Errorf("%q became %q, want %q", cell, got, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("account;amount\r\n1;\"2\"\r\n")
	f.Fuzz(func(t *testing.T, text string) { _, _ = read(t, text) })
}

func TestAMisspeltOptionalHeadingIsNotPassedOver(t *testing.T) {
	columns := []Column{{Names: []string{"amount"}}, {Names: []string{"reference", "ref"}, Optional: true}}
	for headings, refused := range map[string]bool{
		"Referxnce": true, "references": true, "refreence": true, "reference.s": true,
		"preferences": false, "rev": false, "memo": false, "reference,referenze": false,
	} {
		_, err := findHeader("amount,"+headings+"\n", columns)
		require.Equal(t, refused, err != nil, "%s: %v", headings, err)
	}
}
