package client

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
)

var goods = &Genesis{
	Assets:  []genesis.Asset{{Symbol: "USD", Decimals: 2}, {Symbol: "TEU", Decimals: 3}},
	Markets: []genesis.Market{{Name: "TEU-USD", Base: 1, Lot: 100, Tick: 5}},
}

// shop has no ledger, and never finds it time to ask one.
var shop = func() *Client {
	c := &Client{genesis: goods}
	c.known.keep(goods.Catalog())
	c.known.asked = time.Now().AddDate(1, 0, 0)
	return c
}()

func TestAmountsAsPeopleWriteThem(t *testing.T) {
	for text, want := range map[string]string{
		"1,250.50 USD": "1,250.50 USD",
		" 1250.5  usd": "1,250.50 USD",
		"1,000 USD":    "1,000.00 USD",
		"0.100 USD":    "0.10 USD",
		"1.250 TEU":    "1.250 TEU",

		"184467440737095516.15 USD": "184,467,440,737,095,516.15 USD",
	} {
		asset, units, err := shop.ParseAmount(text)
		if got := shop.FormatAmount(asset, units); err != nil || got != want {
			t.Errorf("%q became %q, %v; want %q", text, got, err, want)
		}
	}
}

func TestDoubtfulAmountsAreRefusedWithTheCause(t *testing.T) {
	for text, cause := range map[string]string{
		"1.250 USD":    "ambiguous",
		"1,25 USD":     "decimal mark",
		"1.250,50 USD": "decimal mark",
		"-5 USD":       "negative",
		"1e3 USD":      "scientific",
		"0.005 USD":    "multiple of 0.01",
		"5":            "an amount and an asset",
		"5 EUR":        "USD, TEU",

		"184467440737095516.16 USD": "too large",
	} {
		if _, _, err := shop.ParseAmount(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %v, want %q", text, err, cause)
		}
	}
}

func TestPricesAreForOneWholeUnit(t *testing.T) {
	// A lot is 0.1 TEU and a tick is 5 cents a lot, so 50 cents a TEU.
	if ticks, err := shop.ParsePrice(0, "12.50"); ticks != 25 || err != nil {
		t.Errorf("ParsePrice = %d, %v", ticks, err)
	}
	if _, err := shop.ParsePrice(0, "12.75"); err == nil {
		t.Error("a price between ticks was taken")
	}
	if lots, err := shop.ParseLots(0, "2.5"); lots != 25 || err != nil {
		t.Errorf("ParseLots = %d, %v", lots, err)
	}
}
