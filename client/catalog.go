package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/catalog"
	"github.com/tidewell/quayside/internal/user/amount"
)

type (
	// Catalog is the assets and markets that a chain lists, each at the place of its number.
	Catalog = genesis.Catalog
	// AssetInfo is an entry of a [Catalog].
	AssetInfo = genesis.Asset
	// MarketInfo is an entry of a [Catalog].
	MarketInfo = genesis.Market
)

// learnTimeout bounds a read of the catalog by a method that has no context.
const learnTimeout = 5 * time.Second

// known is the catalog as a client last read it. It comes from the ledger, since a false name or decimal point would misdirect money.
type known struct {
	Catalog
	amounts amount.Assets
	markets amount.Names
}

type catalogCache struct {
	atomic.Pointer[known]
	told sync.Map // a set of toldMarket

	mu      sync.Mutex // held while a miss is looked up
	asked   time.Time
	height  uint64 // that the client had seen by then
	failure error
}

func (c *catalogCache) keep(next Catalog) {
	fresh := &known{next, amount.Of(next.Assets), amount.NamesOf("market", next.Markets, func(m MarketInfo) string { return m.Name })}
	for old := c.Load(); old == nil || len(old.Assets)+len(old.Markets) <= len(next.Assets)+len(next.Markets); old = c.Load() {
		if c.CompareAndSwap(old, fresh) {
			return
		}
	}
}

// Catalog returns what the ledger lists now, with each market's status. It must not be changed.
func (c *Client) Catalog(ctx context.Context) (Catalog, error) {
	return c.readCatalog(ctx, Catalog{})
}

// readCatalog completes the start of a catalog.
func (c *Client) readCatalog(ctx context.Context, all Catalog) (Catalog, error) {
	c.SeeLedger(ctx)
	all.Assets, all.Markets = slices.Clip(all.Assets), slices.Clip(all.Markets)
	for more := true; more; {
		page, err := c.catalogPage(ctx, len(all.Assets), len(all.Markets))
		if err == nil && page.Revision == 0 {
			return c.genesis.Catalog(), nil
		} else if err == nil {
			err = catalog.Extend(&all, page)
		}
		if err != nil {
			return Catalog{}, fmt.Errorf("reading the ledger's catalog: %w", err)
		}
		more = page.More
	}
	c.known.keep(all)
	return all, nil
}

func (c *Client) catalogPage(ctx context.Context, fromAsset, fromMarket int) (*api.LedgerGetCatalogResponse, error) {
	return readLedger(ctx, c, func(ctx context.Context) (*api.LedgerGetCatalogResponse, error) {
		return c.ledger.Catalog(ctx, &api.LedgerGetCatalogRequest{FromAsset: uint32(fromAsset), FromMarket: uint32(fromMarket)})
	})
}

// Outstanding returns the units of an asset that exist, on the ledger and in the exchange together.
func (c *Client) Outstanding(ctx context.Context, asset uint16) (uint64, error) {
	page, err := c.catalogPage(ctx, int(asset), frame.MaxMarkets)
	if err != nil {
		return 0, err
	}
	if len(page.Outstanding) == 0 {
		return 0, connect.NewError(connect.CodeNotFound, fmt.Errorf("the chain has no asset %d", asset))
	}
	return page.Outstanding[0], nil
}

// learn returns a catalog that has something, if the ledger lists it. A run of misses costs one read for each block.
func (c *Client) learn(has func(*known) bool) (*known, error) {
	cache := &c.known
	if now := cache.Load(); has(now) {
		return now, nil
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	seen := c.height.Load()
	if !has(cache.Load()) && (seen > cache.height || time.Since(cache.asked) > c.genesis.BlockTime()/2) {
		ctx, cancel := context.WithTimeout(c.life, learnTimeout)
		defer cancel()
		_, cache.failure = c.readCatalog(ctx, cache.Load().Catalog)
		if cache.failure != nil && c.NamesFromVerifiers {
			c.learnFromVerifier(cache.Load().Catalog)
		}
		cache.asked, cache.height = time.Now(), seen
	}
	now := cache.Load()
	if has(now) {
		return now, nil
	}
	return now, cache.failure
}

// learnFromVerifier extends a catalog by a verifier's word, if it can. What the ledger has told stands.
func (c *Client) learnFromVerifier(all Catalog) {
	ctx, cancel := context.WithTimeout(c.life, learnTimeout)
	defer cancel()
	chain, err := c.chainNow(ctx)
	if err != nil || len(chain.Assets) < len(all.Assets) || len(chain.Markets) < len(all.Markets) {
		return
	}
	rest := &api.LedgerGetCatalogResponse{Revision: chain.CatalogRevision, Assets: chain.Assets[len(all.Assets):], Markets: chain.Markets[len(all.Markets):]}
	all.Assets, all.Markets = slices.Clip(all.Assets), slices.Clip(all.Markets)
	if catalog.Extend(&all, rest) == nil {
		c.readPin.Keep()
		c.known.keep(all)
	}
}

// AssetInfo returns an asset's entry, if it is listed. Its issuer may be out of date: see [Client.Catalog].
// Like every method that takes a name or a number, it asks the ledger about one that it does not know.
func (c *Client) AssetInfo(asset uint16) (AssetInfo, bool) {
	now, _ := c.learn(func(k *known) bool { return int(asset) < len(k.Assets) || asset >= frame.MaxAssets })
	if int(asset) >= len(now.Assets) {
		return AssetInfo{Symbol: fmt.Sprint("units of asset ", asset)}, false
	}
	return now.Assets[asset], true
}

// MarketInfo is [Client.AssetInfo] for a market. Its status may be out of date.
func (c *Client) MarketInfo(market uint16) (MarketInfo, bool) {
	now, _ := c.learn(func(k *known) bool { return int(market) < len(k.Markets) || market >= frame.MaxMarkets })
	if int(market) >= len(now.Markets) {
		return MarketInfo{Name: fmt.Sprint("market ", market), Base: frame.AllMarkets, Quote: frame.AllMarkets, Lot: 1, Tick: 1}, false
	}
	return now.Markets[market], true
}

// Symbol returns an asset's symbol, or its number in words if it is not listed.
func (c *Client) Symbol(asset uint16) string {
	info, _ := c.AssetInfo(asset)
	return info.Symbol
}

// MarketName returns a market's name, or its number in words if it is not listed.
func (c *Client) MarketName(market uint16) string {
	info, _ := c.MarketInfo(market)
	return info.Name
}
