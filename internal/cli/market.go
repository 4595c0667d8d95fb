package cli

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/ops/founding"
	"github.com/tidewell/quayside/internal/user/amount"
)

type marketCmd struct {
	Add    marketAddCmd    `cmd:"" help:"List a new market."`
	Import marketImportCmd `cmd:"" help:"List the assets and markets of a CSV file, apart from those that are listed."`
	Halt   marketHaltCmd   `cmd:"" help:"Stop a market taking orders. Those that rest stay, and can be cancelled."`
	Reopen marketReopenCmd `cmd:"" help:"End a halt."`
	Close  marketCloseCmd  `cmd:"" help:"Close a market for ever, and cancel its orders."`
	Fees   marketFeesCmd   `cmd:"" help:"Set a market's fees, and the account that gets them."`
}

func (marketCmd) Help() string { return marketAddCmd{}.Help() }

type marketAddCmd struct {
	officeFlags
	Name  string `arg:"" help:"A letter, and up to 39 more letters, digits or any of / _ -. It is never used again."`
	Base  string `required:"" help:"The asset that is bought and sold."`
	Quote string `required:"" help:"The asset that prices are in."`
	Lot   string `default:"1" help:"The smallest size, in the base asset."`
	Tick  string `required:"" help:"The step in the price of one whole unit."`
}

func (marketAddCmd) Help() string {
	return "Example:\n\n  quayside market add SHA-MAR27-USD --base SHA-MAR27 --quote USD --tick 0.01 --key admin.key"
}

func (m marketAddCmd) Run(ctx context.Context, out *Output) error {
	return m.add(ctx, out, amount.Typed, client.Address{}, func(added *founding.Additions) error {
		return added.Add(founding.Row{Name: m.Name, Base: m.Base, Quote: m.Quote, Lot: m.Lot, Tick: m.Tick})
	})
}

type marketImportCmd struct {
	officeFlags
	issuerFlag
	markFlag
	File string `arg:"" type:"path" help:"Assets and markets, in the columns name, decimals, supply, base, quote, lot and tick."`
}

func (marketImportCmd) Help() string {
	return "Example:\n\n  quayside market import march.csv --key admin.key"
}

func (m marketImportCmd) Run(ctx context.Context, out *Output) error {
	return m.add(ctx, out, m.DecimalMark, m.Issuer, func(added *founding.Additions) error {
		unread, err := added.ReadFile(m.File)
		tellUnread(out, m.File, unread)
		return err
	})
}

// marketsArg names the markets that the admin changes.
type marketsArg struct {
	officeFlags
	Markets []string `arg:"" name:"market" help:"The markets' names."`
}

// change makes one change in each market. Done is a sentence, with a place for their names.
func (m marketsArg) change(ctx context.Context, out *Output, each client.Listing, done string) error {
	return m.inOffice(ctx, out, func(ctx context.Context, c *client.Client, admin ed25519.PrivateKey) (err error) {
		var changes []client.Listing
		var numbers []uint16
		var names []string
		for _, name := range m.Markets {
			each.Number, err = c.ListedMarket(name)
			if err != nil {
				return usage(err)
			}
			changes, numbers, names = append(changes, each), append(numbers, each.Number), append(names, c.MarketName(each.Number))
		}
		var tx *api.Transaction
		err = out.moving(func() (err error) {
			if each.Action == client.CloseMarket {
				tx, err = c.CloseMarkets(ctx, admin, numbers...)
			} else {
				tx, err = c.List(ctx, admin, changes...)
			}
			return err
		})
		if err != nil {
			return err
		}
		return out.Result(tx, done+", in block %d.", strings.Join(names, ", "), tx.Height)
	})
}

type marketHaltCmd struct{ marketsArg }

func (marketHaltCmd) Help() string {
	return "Example:\n\n  quayside market halt SHA-MAR27-USD --key admin.key"
}

func (m marketHaltCmd) Run(ctx context.Context, out *Output) error {
	return m.change(ctx, out, client.Listing{Action: client.HaltMarket}, "Halted %s")
}

type marketReopenCmd struct{ marketsArg }

func (marketReopenCmd) Help() string {
	return "Example:\n\n  quayside market reopen SHA-MAR27-USD --key admin.key"
}

func (m marketReopenCmd) Run(ctx context.Context, out *Output) error {
	return m.change(ctx, out, client.Listing{Action: client.ReopenMarket}, "Reopened %s")
}

type marketCloseCmd struct{ marketsArg }

func (marketCloseCmd) Help() string {
	return "If it is interrupted, run it again to cancel the rest.\n\nExample:\n\n  quayside market close SHA-MAR27-USD --key admin.key"
}

func (m marketCloseCmd) Run(ctx context.Context, out *Output) error {
	return m.change(ctx, out, client.Listing{Action: client.CloseMarket}, "Closed %s, and cancelled every order there")
}

// feeRate is in millionths.
type feeRate uint16

// UnmarshalText needs the percent sign, since 0.01 could mean two things.
func (r *feeRate) UnmarshalText(text []byte) error {
	percent := amount.Unit(4)
	number, signed := strings.CutSuffix(string(text), "%")
	rate, err := (&amount.Notation{Mark: amount.Point}).Parse(strings.TrimSpace(number), percent)
	if err != nil || rate > frame.MaxFeeRate || !signed && rate != 0 {
		return fmt.Errorf("%q is not a rate such as 0.05%%, with up to four decimals and at most %s%%", text, percent.Format(frame.MaxFeeRate))
	}
	*r = feeRate(rate)
	return nil
}

type marketFeesCmd struct {
	marketsArg
	Maker   feeRate `required:"" placeholder:"RATE%" help:"What a resting order pays of each trade."`
	Taker   feeRate `required:"" placeholder:"RATE%" help:"What an incoming order pays."`
	Account uint64  `required:"" type:"account" placeholder:"ACCOUNT" help:"The account that gets the fees."`
}

func (marketFeesCmd) Help() string {
	return "Example:\n\n  quayside market fees SHA-MAR27-USD --maker 0.02% --taker 0.05% --account 0 --key admin.key"
}

func (m marketFeesCmd) Run(ctx context.Context, out *Output) error {
	fees := client.Listing{Action: client.SetFees, MakerFee: uint16(m.Maker), TakerFee: uint16(m.Taker), FeeAccount: m.Account}
	return m.change(ctx, out, fees, "Set the fees of %s")
}
