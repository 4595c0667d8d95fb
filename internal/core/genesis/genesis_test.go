package genesis

import (
	"bytes"
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/core/merkle"
)

func address(n byte) Address {
	return Address(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, 32)).Public().(ed25519.PublicKey))
}

func sound() *Genesis {
	g := Default()
	g.Created = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for n := range byte(7) {
		g.Validators = append(g.Validators, address(n))
	}
	g.Operator = address(10)
	g.Assets = []Asset{{Symbol: "USD", Decimals: 2, Supply: 1000}, {Symbol: "TEU", Supply: 1000}}
	g.Markets = []Market{{Name: "TEU/USD", Base: 1, Quote: 0, Lot: 1, Tick: 1}}
	g.Balances = []Balance{{address(11), 0, 400}}
	g.Opening = Opening{Root: merkle.Hash{1}, Hash: merkle.Hash{2}, Accounts: 1, Totals: []uint64{600, 0}}
	g.Image = merkle.Hash{3}
	return g
}

func TestTheIDFollowsValuesAndNotBytes(t *testing.T) {
	g := sound()
	text, err := g.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	windows := append([]byte("\ufeff"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...)
	read, err := Parse(windows)
	if err != nil {
		t.Fatal(err)
	}
	if read.ID() != g.ID() {
		t.Error("a byte-order mark and CRLF changed the id")
	}
	other := sound()
	if other.Nonce[0]++; other.ID() == g.ID() { // fault E3
		t.Error("two deployments have one id")
	}
}

func TestUnsoundGenesesAreRefusedByName(t *testing.T) {
	for want, damage := range map[string]func(*Genesis){
		"must be at least 3, since 40961 units": func(g *Genesis) { g.Assets[0].Supply, g.Balances[0].Amount, g.Game.MinBond = 1<<20, 40361, 2 },
		"no charters":                           func(g *Genesis) { g.Charters = []Address{address(11)} },
		"for its backings and moves":            func(g *Genesis) { g.Limits.GameLane.Bytes = 4 << 20 },
		"proposers in a row":                    func(g *Genesis) { g.Game.Tables.Calm = 2 },
		"pass its supply of 1000":               func(g *Genesis) { g.Reserves = []Reserve{{address(12), 1}} },
		"upgrade quayside":                      func(g *Genesis) { g.Version++ },
		"0 validators":                          func(g *Genesis) { g.Validators = nil },
		"listed twice":                          func(g *Genesis) { g.Validators[1] = g.Validators[0] },
		"not a usable":                          func(g *Genesis) { g.Operator = Address{} },
		"pass its supply":                       func(g *Genesis) { g.Balances[0].Amount++ },
		"1 to 2^62":                             func(g *Genesis) { g.Assets[0].Supply = MaxSupply + 1 },
		"which is not listed":                   func(g *Genesis) { g.Balances[0].Asset = 2 },
		"1 totals for 2 assets":                 func(g *Genesis) { g.Opening.Totals = []uint64{1} },
		"two different assets":                  func(g *Genesis) { g.Markets[0].Base = 0 },
		"asset symbol":                          func(g *Genesis) { g.Assets[0].Symbol = "=SUM()" },
		"the lanes are sure of":                 func(g *Genesis) { g.Limits.DataLane.Slots++ },
		"must make a batch":                     func(g *Genesis) { g.Limits.BatchBlocks = 17 },
		"inbox_items":                           func(g *Genesis) { g.Limits.InboxItems = g.Limits.BlockFrames },
		"unsafe game parameters":                func(g *Genesis) { g.Game.Clock = 20 },
		"the game's lane needs":                 func(g *Genesis) { g.Limits.GameLane.Bytes = 1 << 20 },
		"root and a hash":                       func(g *Genesis) { g.Opening.Root = merkle.Hash{} }, // fault B3
	} {
		g := sound()
		damage(g)
		if err := g.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("Validate = %v, want %q", err, want)
		}
	}
}

func TestBadFilesNameTheCause(t *testing.T) {
	text, _ := sound().Marshal()
	for want, file := range map[string]string{
		"upgrade quayside":     `{"version": 2, "novelty": 1}`,
		`field "block_ms"`:     strings.Replace(string(text), "block_millis", "block_ms", 1),
		"after top-level":      string(text) + "{}",
		`field "Block_millis"`: strings.Replace(string(text), "block_millis", "Block_millis", 1),
		"duplicate":            strings.Replace(string(text), `"block_millis"`, `"block_millis": 1, "block_millis"`, 1),
		"unexpected end":       string(text[:100]),
		"has 64 hex digits":    strings.Replace(string(text), address(10).String(), "abcd", 1),
	} {
		if _, err := Parse([]byte(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("Parse = %v, want %q", err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	text, _ := sound().Marshal()
	f.Add(text)
	f.Add([]byte(`{"version":1}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		g, err := Parse(text)
		if err != nil {
			return
		}
		again, err := g.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		if read, err := Parse(again); err != nil || read.ID() != g.ID() {
			t.Fatalf("a round trip changed the id: %v", err)
		}
	})
}
