package statement

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/amount"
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
		summary, err := Write(io.Discard, 0, lane{}, time.Time{}, func(yield func(*page, error) bool) {
			_ = yield(first, nil) && yield(second, nil)
		})
		if (err == nil) != (name == "") || err == nil && summary.Closing["USD"] != "0.25" {
			t.Errorf("spoiling %q gave %v, %v", name, summary, err)
		}
	}
}

func TestAReferenceThatEndsInItsPayeesNumberIsShownWhole(t *testing.T) {
	page := &api.GetStatementResponse{Next: 5, Closing: []*api.AssetAmount{{Amount: 20}}, Lines: []*api.StatementLine{
		{Credit: 20, Balance: 20, Reference: "lot @3"},
		{Credit: 1, Balance: 21, Reference: "lot @4"},
		{Debit: 1, Balance: 20, Reference: "May @4", Counterparty: new(uint64(4)), Signer: new(uint64(3)), Approver: new(uint64(9))},
	}}
	var csv strings.Builder
	_, err := Write(&csv, 3, lane{}, time.Time{}, func(yield func(*api.GetStatementResponse, error) bool) { yield(page, nil) })
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{",balance,reference,invoice,", ",0.20,lot @3,lot,,,,,,,,,,,,\n", ",0.21,lot @4,lot @4,,,,,,,,,,,,\n", ",0.20,May @4,May,,,,,,3,9,,,,,\n", ",0.20,,,,,,,,,,,,,,\n"} {
		if !strings.Contains(csv.String(), want) {
			t.Errorf("no row ends in %q:\n%s", want, &csv)
		}
	}
}

func TestATradesLinesHaveItsTermsAndOneHasItsFee(t *testing.T) {
	fill := &api.Fill{OrderId: 7, Side: api.OrderSide_ORDER_SIDE_SELL, Price: 125_000, Lots: 1, Fee: 25}
	page := &api.GetStatementResponse{Opening: []*api.AssetAmount{{Asset: 1, Amount: 1}}, Closing: []*api.AssetAmount{{Amount: 125_000}}, Lines: []*api.StatementLine{
		{Asset: 1, Debit: 1, Fill: fill}, {Credit: 125_000, Balance: 125_000, Fill: fill},
	}}
	var csv strings.Builder
	_, err := Write(&csv, 3, lane{}, time.Date(2027, 4, 1, 0, 0, 0, 0, time.UTC), func(yield func(*api.GetStatementResponse, error) bool) { yield(page, nil) })
	require.NoError(t, err)
	for _, want := range []string{",LAX,,1,0,,,LAX-USD,7,sell,1250.00,0.25,,,,,,,\n", ",1250.00,,,LAX-USD,7,sell,1250.00,,,,,,,,\n", "\n2027-04-01T00:00:00Z,,,,closing balance,"} {
		require.Contains(t, csv.String(), want)
	}
}

// lane is a catalog of dollars, one credit and their market.
type lane struct{}

func (lane) AssetInfo(asset uint16) (genesis.Asset, bool) {
	return map[uint16]genesis.Asset{0: {Symbol: "USD", Decimals: 2}, 1: {Symbol: "LAX"}}[asset], asset < 2
}

func (lane) MarketInfo(uint16) (client.MarketInfo, bool) {
	return client.MarketInfo{Name: "LAX-USD", Base: 1}, true
}

func (lane) FormatPrice(_ uint16, ticks uint64) string { return amount.Unit(2).Format(ticks) + " USD" }
