package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

type marketsCmd struct{ clusterFlags }

func (marketsCmd) Help() string { return "Example:\n\n  quayside markets" }

func (m marketsCmd) Run(ctx context.Context, out *Output) error {
	return m.with(ctx, func(ctx context.Context, c *client.Client) error {
		listed, err := c.Catalog(ctx)
		if err != nil {
			return err
		}
		fees, err := c.Fees(ctx)
		if err != nil {
			return err
		}
		trading, err := c.TradingFees(ctx)
		if err != nil && connect.CodeOf(err) != connect.CodeUnimplemented { // an earlier release's chain has none
			return err
		}
		warnIfStale(out, trading.GetFreshness())
		const percent = frame.FeeScale / 100
		rates := map[int]string{}
		for _, m := range trading.GetMarkets() {
			rates[int(m.Market)] = fmt.Sprintf("; makers pay %g%% and takers %g%%", float64(m.MakerRate)/percent, float64(m.TakerRate)/percent)
		}
		lines := []string{"Assets:"}
		for i, asset := range listed.Assets {
			lines = append(lines, fmt.Sprintf("  %-12s in steps of %s", asset.Symbol, c.FormatAmount(uint16(i), 1)))
			if asset.Issuer != (client.Address{}) {
				lines[len(lines)-1] += ", issued by " + asset.Issuer.Checksummed()
			}
		}
		lines = append(lines, "Markets:")
		for i, market := range listed.Markets {
			lines = append(lines, fmt.Sprintf("  %-12s lots of %s, prices in steps of %s", market.Name, c.FormatLots(uint16(i), 1), c.FormatPrice(uint16(i), 1))+rates[i])
			if market.Status != client.MarketOpen {
				lines[len(lines)-1] += "; " + market.Status.String()
			}
		}
		fee := func(units uint64) string { return c.FormatAmount(genesis.BondAsset, units) }
		lines = append(lines, "Fees:",
			fmt.Sprintf("  in the exchange: %s to withdraw, %s to add a key, %s to open an account; transfers are free, and so are trades unless their market says otherwise",
				fee(fees.Withdrawal), fee(fees.AddKey), fee(fees.OpenAccount)),
			fmt.Sprintf("  when room is short: %s to rest an order in a market that is over half full, as much for a first balance of a listed asset, and rising fees for keys and references", fee(fees.Crowd)),
			fmt.Sprintf("  on the ledger: %s to send, %s to deposit or to force a transaction, and %s more if a deposit opens an account",
				fee(fees.Ledger), fee(fees.Ledger+fees.InboxItem), fee(fees.DepositToKey)))
		return out.Result(map[string]any{"chain_id": c.Genesis().ID(), "admin": listed.Admin, "assets": listed.Assets, "markets": listed.Markets, "fees": fees, "trading_fees": append([]*api.TradingFees{}, trading.GetMarkets()...)}, "%s", strings.Join(lines, "\n"))
	})
}

type bookCmd struct {
	clusterFlags
	Market string `arg:"" help:"The market's name."`
	Depth  uint32 `default:"10" help:"Prices to show on each side."`
}

func (bookCmd) Help() string { return "Example:\n\n  quayside book LAX-USD" }

func (b bookCmd) Run(ctx context.Context, out *Output) error {
	return b.with(ctx, func(ctx context.Context, c *client.Client) error {
		market, err := c.ListedMarket(b.Market)
		if err != nil {
			return usage(err)
		}
		book, err := c.Book(ctx, market, b.Depth)
		if err != nil {
			return err
		}
		warnIfStale(out, book.Freshness)
		name := c.MarketName(market)
		if book.Status != api.MarketStatus_MARKET_STATUS_OPEN {
			name += " (" + word(book.Status, "MARKET_STATUS_") + ")"
		}
		lines := []string{fmt.Sprintf("%s, as of block %d:", name, book.Position.Height)}
		add := func(side string, level *api.Level) {
			lines = append(lines, fmt.Sprintf("  %-4s %16s at %s", side, c.FormatLots(market, level.Lots), c.FormatPrice(market, level.Price)))
		}
		for _, level := range slices.Backward(book.Asks) {
			add("sell", level)
		}
		for _, level := range book.Bids {
			add("buy", level)
		}
		return out.Result(book, "%s", orNothing(lines))
	})
}
