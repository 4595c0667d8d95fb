package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/payrun"
)

const (
	// positionPerLoss makes a move of 10% in the price cost at most as much again as the loss that was allowed.
	positionPerLoss = 10

	limitExample = `--max-loss "500 USD" --at LAX-USD=25.00`
)

// limitFlags say what a trading key may lose.
type limitFlags struct {
	MaxLoss      string   `placeholder:"AMOUNT" help:"The most that the key may lose, such as \"500 USD\". The markets get equal shares."`
	At           []string `sep:"none" placeholder:"MARKET=PRICE" help:"A market that it may trade in, and the fair price that losses are measured against. Give it once for each market."`
	MaxPosition  string   `placeholder:"AMOUNT" help:"The most that it may buy beyond what it sells, or the reverse, valued at those prices. By default, ten times the loss."`
	MaxCrowdFees string   `placeholder:"AMOUNT" help:"The most that it may pay in crowd fees, in markets that are not priced in the fee's asset. Elsewhere they count as a loss."`
}

func (f limitFlags) given() bool {
	return f.MaxLoss != "" || len(f.At) > 0 || f.MaxPosition != "" || f.MaxCrowdFees != ""
}

// amountOf reads a flag's amount of one asset, or returns otherwise if the flag was not given.
func amountOf(c *client.Client, flag, text string, asset uint16, otherwise uint64) (uint64, error) {
	if text == "" {
		return otherwise, nil
	}
	named, units, err := c.ParseAmount(text)
	if err == nil && named != asset {
		err = fmt.Errorf("it must be in %s", c.Symbol(asset))
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", flag, err)
	}
	return units, nil
}

// limits shares the flags' amounts among their markets.
func (f limitFlags) limits(c *client.Client) (limits []client.Limit, _ error) {
	if f.MaxLoss == "" || len(f.At) == 0 {
		return nil, errors.New("a limit needs an amount and each market's price, as in " + limitExample)
	}
	quote, loss, err := c.ParseAmount(f.MaxLoss)
	if err != nil {
		return nil, fmt.Errorf("--max-loss: %w", err)
	}
	position, err := amountOf(c, "--max-position", f.MaxPosition, quote, min(loss, math.MaxUint64/2/positionPerLoss)*positionPerLoss)
	if err != nil {
		return nil, err
	}
	fees, err := amountOf(c, "--max-crowd-fees", f.MaxCrowdFees, genesis.BondAsset, 0)
	if err != nil {
		return nil, err
	}
	shares := uint64(len(f.At))
	for _, at := range f.At {
		limit, err := parseAt(c, at, quote)
		if err != nil {
			return nil, fmt.Errorf("--at %s: %w", at, err)
		}
		if slices.ContainsFunc(limits, func(l client.Limit) bool { return l.Market == limit.Market }) {
			return nil, fmt.Errorf("--at %s: that market is named twice", at)
		}
		limit.MaxLoss, limit.MaxFees = loss/shares, fees/shares
		m, _ := c.MarketInfo(limit.Market)
		limit.MaxLots = min(position, math.MaxUint64/2) / shares / m.Tick / limit.Price
		if limit.MaxLots == 0 {
			return nil, fmt.Errorf("--at %s: a position of %s is less than one lot; raise --max-position", at, c.FormatAmount(quote, position/shares))
		}
		limits = append(limits, limit)
	}
	return limits, nil
}

func parseAt(c *client.Client, text string, quote uint16) (limit client.Limit, err error) {
	name, price, found := strings.Cut(text, "=")
	if !found {
		return limit, errors.New("give a market and its price, as in LAX-USD=25.00")
	}
	if limit.Market, err = c.ListedMarket(name); err != nil {
		return limit, err
	}
	if m, _ := c.MarketInfo(limit.Market); m.Quote != quote {
		return limit, fmt.Errorf("that market is priced in %s, and the loss is in %s", c.Symbol(m.Quote), c.Symbol(quote))
	}
	limit.Price, err = c.ParsePrice(limit.Market, price)
	if err == nil && (limit.Price == 0 || limit.Price > math.MaxUint32) {
		err = fmt.Errorf("the price must be from %s to %s", c.FormatPrice(limit.Market, 1), c.FormatPrice(limit.Market, math.MaxUint32))
	}
	return limit, err
}

// checkLimits refuses a chain or a market that cannot keep them, and warns of a price that the book shows to hide more than the loss allowed.
func checkLimits(ctx context.Context, out *Output, c *client.Client, limits []client.Limit) error {
	rules, err := c.Rules(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrNotTaken, err)
	} else if !rules.Grants {
		return fmt.Errorf("%w: limits need edition 2. Until then, give the program an account of its own, or add its key with --no-limit", client.ErrOldRules)
	}
	for _, l := range limits {
		book, err := c.Book(ctx, l.Market, 1)
		if err != nil {
			return fmt.Errorf("%w: %w", client.ErrNotTaken, err)
		}
		if book.Status == api.MarketStatus_MARKET_STATUS_CLOSED {
			return usage(fmt.Errorf("--at: %s is closed", c.MarketName(l.Market)))
		}
		fair := l.Price
		for _, bid := range book.Bids {
			fair = max(fair, bid.Price)
		}
		for _, ask := range book.Asks {
			fair = min(fair, ask.Price)
		}
		m, _ := c.MarketInfo(l.Market)
		if high, hidden := bits.Mul64(max(fair, l.Price)-min(fair, l.Price), l.MaxLots*m.Tick); high != 0 || hidden > l.MaxLoss {
			out.Progress("Warning: %s is quoted at %s, far from %s. If the book is right, the key can lose over twice its limit: run `quayside key limit` with that price.",
				m.Name, c.FormatPrice(l.Market, fair), c.FormatPrice(l.Market, l.Price))
		}
	}
	return nil
}

// workingEntries returns those of a public key in an account, oldest first.
func workingEntries(ctx context.Context, c *client.Client, public client.Address, account uint64) (entries []*api.Key, _ error) {
	_, err := c.FindKey(ctx, public, func(entry *api.Key) bool {
		if client.Signs(&account)(entry) {
			entries = append(entries, entry)
		}
		return false
	})
	return entries, err
}

func describeLimits(c *client.Client, limits []client.Limit) (text string) {
	for _, l := range limits {
		m, _ := c.MarketInfo(l.Market)
		text += fmt.Sprintf("\n  in %s it may lose %s against a price of %s, with a position of up to %s. Each 1%% that the fair price moves adds at most %s.",
			m.Name, c.FormatAmount(m.Quote, l.MaxLoss), c.FormatPrice(l.Market, l.Price), c.FormatLots(l.Market, l.MaxLots),
			c.FormatAmount(m.Quote, (l.MaxLots*l.Price*m.Tick+99)/100))
	}
	return text
}

func describeGrant(c *client.Client, g *api.Grant) string {
	market := uint16(g.Market)
	m, _ := c.MarketInfo(market)
	return fmt.Sprintf("%s, against %s: has lost %s of %s, and its orders could lose %s; may buy %s and sell %s", m.Name, c.FormatPrice(market, g.Price),
		c.FormatAmount(m.Quote, g.Lost), c.FormatAmount(m.Quote, g.MaxLoss), c.FormatAmount(m.Quote, g.Reserved), c.FormatLots(market, g.MayBuy), c.FormatLots(market, g.MaySell))
}

type keyLimitCmd struct {
	watchFlags
	PublicKey string `arg:"" help:"The trading key, as from 'quayside key list'."`
	limitFlags
	proposeFlag
}

func (keyLimitCmd) Help() string {
	return "This takes the place of the key's earlier limits in the same asset. Its count of losses starts anew, and its open orders there end.\n\n" +
		"Example:\n\n  quayside key limit --key owner.key $(quayside key show trader.key) " + limitExample
}

func (k keyLimitCmd) Run(ctx context.Context, out *Output) error {
	public, err := parseAddress(k.PublicKey)
	if err != nil {
		return err
	}
	return k.with(ctx, func(ctx context.Context, c *client.Client) error {
		limits, err := k.limits(c)
		if err != nil {
			return usage(err)
		}
		account, err := accountFlags{Key: k.Key, Account: k.Account}.account(ctx, c)
		if err != nil {
			return err
		}
		if err := checkLimits(ctx, out, c, limits); err != nil {
			return err
		}
		if err := catchUp(ctx, c, whereKeyWorks(public)); err != nil { // an entry that it missed would stay as it is
			return err
		}
		entries, err := workingEntries(ctx, c, public, account)
		if err == nil && len(entries) == 0 {
			if err = payrun.AwaitPending(ctx, c, account, addsKey(public)); err == nil {
				entries, err = workingEntries(ctx, c, public, account)
			}
		}
		switch {
		case err != nil:
			return err
		case len(entries) == 0:
			return errNoSuchKey(account, public)
		case slices.ContainsFunc(entries, func(entry *api.Key) bool { return entry.Paying }):
			return usage(fmt.Errorf("key %s can only pay; to change its limit, end it with `quayside key revoke`, and then add it", public.Short()))
		case slices.ContainsFunc(entries, func(entry *api.Key) bool { return !entry.TradeOnly }):
			return usage(fmt.Errorf("key %s has full rights, which no limit can bound; end them with `quayside key revoke`, and then add it", public.Short()))
		case k.Propose != "":
			return k.proposeLimits(ctx, out, c, k.keyFlags, public, entries[0], limits)
		}
		done, err := k.setLimits(ctx, out, c, public, entries[0], limits)
		if err != nil {
			return err
		}
		heading := fmt.Sprintf("Key %s is limited, from block %d:%s", public.Short(), done.Transaction.Height, describeLimits(c, limits))
		return out.Result(done.Transaction, "%s", withEvents(c, heading, done.Events))
	})
}
