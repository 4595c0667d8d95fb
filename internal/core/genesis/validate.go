package genesis

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/sig"
)

// Bounds on what a genesis may say.
const (
	MaxValidators = 100
	MaxAssets     = 64
	MaxDecimals   = 18
	// MaxSupply leaves room to add any two amounts of one asset.
	MaxSupply = 1 << 62
	// MaxBatchFrames is the number of frames in the machine's trace of a batch.
	MaxBatchFrames = 1 << 18

	traceSteps     = 1 << 42              // the machine's, which a client must not have to link
	maxGameTxBytes = game.MaxTxSize + 128 // with a signer and a signature
	minBlockMillis = 10
	minTxBytes     = 64 << 10 // holds a frame, a step proof or an upgrade's votes
	maxBlockTxs    = 10_000
	maxInboxBlocks = 1 << 16
	maxFee         = 1 << 40 // so that a fee times a count of items cannot overflow
)

// ErrBondIssuer means that the bond's asset was to have an issuer.
var ErrBondIssuer = errors.New("the asset that stakes are made of can have no issuer, since the bond must cover all of it")

// Validate returns an error that names every way in which g could not found a
// sound chain.
func (g *Genesis) Validate() error {
	if g.Version > Version {
		return errNewer(g.Version)
	}
	var p problems
	p.need(g.Version == Version, "version is %d, and must be %d", g.Version, Version)
	p.need(g.Created.UTC().Year() >= 2000 && g.Created.UTC().Year() < 2200, "created is missing or out of range")
	p.need(g.BlockMillis >= minBlockMillis, "block_millis is %d, and must be at least %d", g.BlockMillis, minBlockMillis)
	p.need(g.Image != merkle.Hash{}, "image is missing")
	p.need(g.Opening.Root != merkle.Hash{} && g.Opening.Hash != merkle.Hash{}, "opening needs a root and a hash")
	g.checkKeys(&p)
	g.Limits.check(&p)
	g.checkCarried(&p, g.Limits)
	g.checkGame(&p, g.Terms(), g.InUse(), len(g.Validators))
	g.checkAssets(&p)
	g.checkMarkets(&p)
	g.checkMoney(&p)
	if err := g.Setup().Validate(); err != nil && len(p) == 0 {
		p = append(p, err)
	}
	if len(p) > 0 {
		return fmt.Errorf("bad genesis: %w", errors.Join(p...))
	}
	return nil
}

type problems []error

func (p *problems) need(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func (p *problems) add(err error) {
	if err != nil {
		*p = append(*p, err)
	}
}

// Usable reports whether a can own money: it is a point of the curve, and not
// one of small order, for which anyone can sign.
func (a Address) Usable() bool { return sig.UsableKey((*[32]byte)(&a)) }

func (g *Genesis) checkKeys(p *problems) {
	p.need(len(g.Validators) >= 1 && len(g.Validators) <= MaxValidators,
		"there are %d validators, and must be 1 to %d", len(g.Validators), MaxValidators)
	p.need(len(g.Charters) <= game.MaxCharters, "there are %d charters, and may be at most %d", len(g.Charters), game.MaxCharters)
	p.need(len(g.Charters) == 0 || g.Game.Ranked(), "the open game has no charters")
	check := func(role string, keys ...Address) {
		seen := make(map[Address]bool)
		for _, key := range keys {
			p.need(key.Usable(), "%s %s is not a usable Ed25519 key", role, key)
			p.need(!seen[key], "%s %s is listed twice", role, key)
			seen[key] = true
		}
	}
	check("validator", g.Validators...)
	check("charter", g.Charters...)
	check("operator", g.Operator)
	if g.Admin != (Address{}) {
		check("admin", g.Admin)
	}
}

func (l Limits) check(p *problems) {
	p.need(l.BlockTxs <= maxBlockTxs, "block_txs is %d, and may be at most %d", l.BlockTxs, maxBlockTxs)
	p.need(l.BlockBytes <= maxBlockBytes, "block_bytes is %d, and may be at most %d", l.BlockBytes, maxBlockBytes)
	p.need(l.TxBytes >= minTxBytes, "tx_bytes is %d, and must be at least %d", l.TxBytes, minTxBytes)
	l.checkReferences(p)

	var sure Lane
	for _, lane := range []Lane{l.GameLane, l.DataLane, l.OrdinaryLane} {
		p.need(lane.Slots >= 1 && lane.Slots <= l.BlockTxs && lane.Bytes >= l.TxBytes && lane.Bytes <= l.BlockBytes,
			"a lane of %d slots and %d bytes must hold one largest transaction, and fit in a block", lane.Slots, lane.Bytes)
		sure.Slots += lane.Slots
		sure.Bytes += lane.Bytes
	}
	p.need(sure.Slots <= l.BlockTxs && sure.Bytes <= l.BlockBytes,
		"the lanes are sure of %d slots and %d bytes, but a block has %d and %d", sure.Slots, sure.Bytes, l.BlockTxs, l.BlockBytes)

	p.need(l.BatchBlocks >= 1 && l.BlockFrames >= 1 && l.BatchBlocks <= uint64(MaxBatchFrames/l.BlockFrames),
		"%d blocks of %d frames must make a batch of 1 to %d frames", l.BatchBlocks, l.BlockFrames, MaxBatchFrames)
	p.need(l.InboxBlocks >= 1 && l.InboxBlocks <= maxInboxBlocks, "inbox_blocks is %d, and must be 1 to %d", l.InboxBlocks, maxInboxBlocks)

	p.need(l.InboxBytes >= frame.MaxTxSize && l.InboxBytes <= l.BlockBytes,
		"inbox_bytes is %d, and must be from %d to block_bytes", l.InboxBytes, frame.MaxTxSize)
	l.checkFloor(p)
}

func (g *Genesis) checkAssets(p *problems) {
	p.need(len(g.Assets) >= 1 && len(g.Assets) <= MaxAssets, "there are %d assets, and must be 1 to %d", len(g.Assets), MaxAssets)
	seen := make(map[string]bool)
	for _, asset := range g.Assets {
		asset.check(p)
		p.need(!seen[asset.Symbol], "asset %q is listed twice", asset.Symbol)
		seen[asset.Symbol] = true
	}
	if len(g.Assets) > BondAsset && g.Assets[BondAsset].Issuer != (Address{}) {
		p.add(ErrBondIssuer)
	}
}

func (g *Genesis) checkMarkets(p *problems) {
	seen := make(map[string]bool)
	for _, market := range g.Markets {
		market.check(p, len(g.Assets))
		p.need(market.Status == frame.Open, "market %q must start open", market.Name)
		folded := strings.ToUpper(market.Name)
		p.need(!seen[folded], "market %q is listed twice", market.Name)
		seen[folded] = true
	}
}

func (g *Genesis) checkMoney(p *problems) {
	g.Fees.check(p)
	if len(g.Opening.Totals) != len(g.Assets) {
		p.need(false, "opening has %d totals for %d assets", len(g.Opening.Totals), len(g.Assets))
		return
	}

	left := make([]uint64, len(g.Assets))
	for i, asset := range g.Assets {
		left[i] = asset.Supply
	}
	take := func(asset int, amount uint64) {
		p.need(amount <= left[asset], "the opening total and balances of %q pass its supply of %d", g.Assets[asset].Symbol, g.Assets[asset].Supply)
		left[asset] -= min(amount, left[asset])
	}
	for asset, total := range g.Opening.Totals {
		take(asset, total)
	}
	seen := make(map[Balance]bool)
	for _, balance := range g.Balances {
		if int(balance.Asset) >= len(g.Assets) {
			p.need(false, "%s has a balance in asset %d, which is not listed", balance.Address, balance.Asset)
			continue
		}
		place := Balance{Address: balance.Address, Asset: balance.Asset}
		p.need(!seen[place], "%s has two balances in asset %d", balance.Address, balance.Asset)
		seen[place] = true
		p.need(balance.Address.Usable(), "%s has a balance but is not a usable Ed25519 key", balance.Address)
		take(int(balance.Asset), balance.Amount)
	}
	for _, reserve := range g.Reserves {
		p.need(reserve.Address.Usable() && len(g.Assets) > BondAsset, "%s has a reserve but is not a usable Ed25519 key", reserve.Address)
		if len(g.Assets) > BondAsset {
			take(BondAsset, reserve.Amount)
		}
	}
}
