package statement

import (
	"io"
	"strings"
	"testing"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestAStatementThatDoesNotAddUpIsRefused(t *testing.T) {
	type page = api.GetStatementResponse
	owns := func(n uint64) []*api.AssetAmount { return []*api.AssetAmount{{Amount: n}} }
	for name, spoil := range map[string]func(*page){
		"":              func(*page) {},
		"a line":        func(p *page) { p.Lines[0].Debit++ },
		"a lost line":   func(p *page) { p.Lines = nil },
		"a gap":         func(p *page) { p.From++ },
		"another start": func(p *page) { p.Opening = owns(1) },
		"an asset":      func(p *page) { p.Lines[0].Asset = 256 },
	} {
		first := &page{Next: 5, Opening: owns(10), Closing: owns(30), Lines: []*api.StatementLine{{Credit: 20, Balance: 30}}}
		second := &page{From: 5, Next: 9, Opening: owns(30), Closing: owns(25), Lines: []*api.StatementLine{{Debit: 5, Balance: 25}}}
		spoil(second)
		summary, err := Write(io.Discard, 0, []genesis.Asset{{Symbol: "USD", Decimals: 2}}, func(yield func(*page, error) bool) {
			_ = yield(first, nil) && yield(second, nil)
		})
		if (err == nil) != (name == "") || err == nil && summary.Closing["USD"] != "0.25" {
			t.Errorf("spoiling %q gave %v, %v", name, summary, err)
		}
	}
}

func TestAReferenceThatEndsInItsPayeesNumberIsShownWhole(t *testing.T) {
	const symptom = "the reference is cut"
	knownbug.Expect(t, knownbug.Bug{ID: "CL49", Symptom: symptom}, func(t *testing.T) {
		line := &api.StatementLine{Credit: 20, Balance: 20, Reference: "lot @3"}
		page := &api.GetStatementResponse{Next: 5, Closing: []*api.AssetAmount{{Amount: 20}}, Lines: []*api.StatementLine{line}}
		var csv strings.Builder
		_, err := Write(&csv, 3, []genesis.Asset{{Symbol: "USD", Decimals: 2}}, func(yield func(*api.GetStatementResponse, error) bool) { yield(page, nil) })
		if err != nil {
			t.Fatal(err)
		} else if !strings.Contains(csv.String(), line.Reference) {
			t.Fatalf("%s:\n%s", symptom, &csv)
		}
	})
}
