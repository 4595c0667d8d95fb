package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/payrun"
)

type earmarkCmd struct {
	New     earmarkNewCmd     `cmd:"" help:"Set money aside for a payee, under an invoice."`
	Release earmarkReleaseCmd `cmd:"" help:"Pay the payee, as the payer or the arbiter."`
	Return  earmarkReturnCmd  `cmd:"" help:"Give what remains back to the payer, as the payee or the arbiter."`
	Show    earmarkShowCmd    `cmd:"" help:"Show one earmark."`
	List    earmarkListCmd    `cmd:"" help:"List the earmarks that an account is a party to."`
}

type earmarkNewCmd struct {
	signerFlags
	amountArg
	proposeFlag
	To        uint64         `required:"" type:"account" placeholder:"ACCOUNT" help:"The payee. Give its check letter too, as in 1234Y, to catch a typing error."`
	Reference string         `required:"" help:"Such as an invoice's number. It is public, names the earmark, and cannot also be paid under."`
	Arbiter   *uint64        `type:"account" placeholder:"ACCOUNT" help:"A third account, which may release the money or return it."`
	For       string         `default:"30d" placeholder:"TIME" help:"When it runs out and comes back to you, such as 36h or 45d. At most 90d, and 30d by default."`
	After     *payrun.Answer `placeholder:"ANSWER" help:"When the command asks: this is none of the payments that it showed."`
}

func (earmarkNewCmd) Help() string {
	return "Example:\n\n  quayside earmark new --key shipper.key --to 2D 900 USD --reference LOAD-7 --arbiter 1 --for 30d"
}

func (n earmarkNewCmd) Run(ctx context.Context, out *Output) error {
	life, err := parseSpan(n.For)
	if err != nil || life > exchange.ReferenceDays*24*time.Hour {
		return usage(fmt.Errorf("--for is %.40q; give a time such as 36h or 45d, of at most %dd", n.For, exchange.ReferenceDays))
	} else if client.TidyReference(n.Reference) == "" {
		return usage(errors.New("the reference is empty"))
	}
	return n.with(ctx, func(ctx context.Context, c *client.Client) error {
		asset, units, err := n.parse(c)
		if err != nil {
			return err
		} else if int(asset) >= len(c.Genesis().Assets) {
			return usage(fmt.Errorf("%s was listed after the chain began, so it cannot be earmarked", c.Symbol(asset)))
		} else if _, err := c.BlocksIn(life); err != nil {
			return usage(fmt.Errorf("--for is %s, so the earmark would run out at once", n.For))
		}
		ops := []client.Op{{Kind: frame.Earmark}}
		check := func(key *heldKey) error {
			if err := n.checkParties(ctx, c, key.entry.Account); err != nil {
				return err
			}
			single := payrun.Single{Account: n.To, Asset: asset, Amount: units, Typed: n.Reference, Forced: n.Force, After: n.After}
			payment, err := checkSpelling(ctx, out, c, key, single)
			if err != nil {
				return err
			}
			lastBlock, err := c.BlockIn(ctx, life)
			if ops[0] = (client.EarmarkTerms{LastBlock: lastBlock, Arbiter: n.Arbiter}).Of(payment); ops[0].MaxFee > 0 {
				out.Progress("An earmark takes twice that room, and costs up to %s.", c.FormatAmount(genesis.BondAsset, ops[0].MaxFee))
			}
			return err
		}
		if n.Propose != "" {
			return n.proposeIf(ctx, out, c, n.keyFlags, check, ops...)
		}
		tx, err := n.doIf(ctx, out, c, check, ops...)
		if err != nil {
			return err
		}
		return reportEarmark(out, c, tx, "Earmarked")
	})
}

func (n earmarkNewCmd) checkParties(ctx context.Context, c *client.Client, payer uint64) error {
	if n.To == payer || n.Arbiter != nil && (*n.Arbiter == payer || *n.Arbiter == n.To) {
		return usage(errors.New("nothing was sent: " + remedies["bad_party"]))
	}
	_, err := findAccount(ctx, c, n.To)
	if err == nil && n.Arbiter != nil {
		_, err = findAccount(ctx, c, *n.Arbiter)
	}
	return err
}

// settleFlags name the earmark that a command acts on.
type settleFlags struct {
	signerFlags
	proposeFlag
	earmarkName
	To *uint64 `type:"account" placeholder:"ACCOUNT" help:"Act only if this is the payee. It is needed if several payees have an invoice of that number."`
}

// settle reads the earmark once, and sends what decide makes of it. With no operations, that has been done already.
// They name what remains, so an earlier try that lands meanwhile voids them.
func (f settleFlags) settle(ctx context.Context, out *Output, done string, decide func(*client.Client, *api.Key, *api.Earmark) ([]client.Op, error)) error {
	return f.with(ctx, func(ctx context.Context, c *client.Client) error {
		key, err := f.keyFlags.hold(ctx, out, c)
		if err != nil {
			return err
		}
		key.release()
		if err := catchUp(ctx, c, "what remains of the earmark"); err != nil {
			return err
		}
		found, err := f.find(ctx, c, &key.entry.Account)
		if err != nil {
			return err
		}
		e := found.Earmark
		ops, err := decide(c, key.entry, e)
		if err == nil {
			err = f.checkPayeeOf(ctx, c, key.entry.Account, e)
		}
		switch state := describeEarmark(c, e, found.Position.GetHeight()); {
		case err != nil:
			return usage(fmt.Errorf("nothing was sent: %w\n%s", err, state))
		case len(ops) == 0:
			return out.Result(&api.Transaction{Operations: []*api.Operation{{Earmark: e}}}, "%s already, so nothing was sent.\n%s", done, state)
		case f.Propose != "":
			return f.propose(ctx, out, c, f.keyFlags, ops...)
		}
		tx, err := f.do(ctx, out, c, ops...)
		if err != nil {
			return err
		}
		return reportEarmark(out, c, tx, done)
	})
}

// checkPayeeOf keeps one payee's invoice 1001 from being taken for another's, which is "1001 @42". The payee itself cannot mistake them.
func (f settleFlags) checkPayeeOf(ctx context.Context, c *client.Client, account uint64, e *api.Earmark) error {
	if f.To != nil && *f.To != e.Payee {
		return fmt.Errorf("its payee is not account %s; `quayside earmark list` has the references of the others", client.FormatAccount(*f.To))
	} else if f.To != nil || account == e.Payee || client.InvoiceOf(e.Reference, e.Payee) != e.Reference {
		return nil
	}
	alike, err := earmarksLike(ctx, c, account, &e.Payer, e.Reference)
	for _, other := range alike {
		if other.Payee != e.Payee {
			return fmt.Errorf("account %s has an invoice of that number too, as %q. Give that reference, or for this one add --to %s",
				client.FormatAccount(other.Payee), other.Reference, client.FormatAccount(e.Payee))
		}
	}
	return err
}

type earmarkReleaseCmd struct {
	settleFlags
	Amount     []string `arg:"" optional:"" help:"Such as 600 USD. By default, all that remains."`
	Of         string   `placeholder:"AMOUNT" help:"What remains now, such as '300 USD'. A further part needs it, so that no repeated command pays twice."`
	ReturnRest bool     `help:"As the arbiter, give the rest back to the payer."`
}

func (earmarkReleaseCmd) Help() string {
	return "It is safe to repeat.\n\nExamples:\n\n  quayside earmark release --key shipper.key LOAD-7\n" +
		"  quayside earmark release --key arbiter.key --payer 3 LOAD-7 600 USD --return-rest"
}

func (r earmarkReleaseCmd) Run(ctx context.Context, out *Output) error {
	if r.ReturnRest && len(r.Amount) == 0 {
		return usage(errors.New("--return-rest needs the amount to release"))
	}
	return r.settle(ctx, out, "Released", func(c *client.Client, by *api.Key, e *api.Earmark) ([]client.Op, error) {
		units, err := amountIn(c, e, r.Amount, e.Remaining)
		if err != nil {
			return nil, err
		}
		of, err := r.remainder(c, e)
		switch arbiter := e.Arbiter != nil && *e.Arbiter == by.Account; {
		case err != nil:
			return nil, err
		case by.Account != e.Payer && !arbiter:
			return nil, errors.New("only its payer or its arbiter can release it")
		case e.Status == "released" && (len(r.Amount) == 0 || units == e.Amount):
			return nil, nil
		case e.Remaining == 0:
			return nil, errors.New("none of it remains")
		case units > e.Remaining:
			return nil, fmt.Errorf("only %s of it remains", c.FormatAmount(uint16(e.Asset), e.Remaining))
		case of != e.Remaining:
			return nil, fmt.Errorf("%s of it remains, and not %s, so this part may have been released already. For a further one, give --of '%[1]s'",
				c.FormatAmount(uint16(e.Asset), e.Remaining), c.FormatAmount(uint16(e.Asset), of))
		case !r.ReturnRest:
			return []client.Op{client.ReleaseEarmark(e, units)}, nil
		}
		return client.SplitEarmark(e, units), mayReturn(by, e)
	})
}

// remainder returns what the user takes to remain. A part is of the whole amount unless --of says otherwise.
func (r earmarkReleaseCmd) remainder(c *client.Client, e *api.Earmark) (uint64, error) {
	if r.Of != "" {
		return amountIn(c, e, []string{r.Of}, 0)
	} else if len(r.Amount) > 0 {
		return e.Amount, nil
	}
	return e.Remaining, nil
}

// amountIn reads an amount in an earmark's asset, if one was typed.
func amountIn(c *client.Client, e *api.Earmark, typed []string, otherwise uint64) (uint64, error) {
	if len(typed) == 0 {
		return otherwise, nil
	}
	asset, units, err := amountArg{typed}.parse(c)
	if err == nil && uint32(asset) != e.Asset {
		err = fmt.Errorf("it is in %s, and not in %s", c.Symbol(uint16(e.Asset)), c.Symbol(asset))
	}
	return units, err
}

type earmarkReturnCmd struct{ settleFlags }

func (earmarkReturnCmd) Help() string {
	return "Anybody can return one that has run out, and the sequencer does.\n\nExample:\n\n  quayside earmark return --key carrier.key --payer 3 LOAD-7"
}

func (r earmarkReturnCmd) Run(ctx context.Context, out *Output) error {
	return r.settle(ctx, out, "Returned", func(_ *client.Client, by *api.Key, e *api.Earmark) ([]client.Op, error) {
		switch {
		case e.Status == "returned":
			return nil, nil
		case e.Remaining == 0:
			return nil, errors.New("none of it remains")
		case by.Owner && r.Propose == "" && e.Status != "run_out" && mayReturn(by, e) == nil:
			return nil, errors.New("the account is guarded, so a second owner must approve this. Add --propose FILE")
		}
		return []client.Op{client.ReturnEarmark(e)}, mayReturn(by, e)
	})
}

func mayReturn(by *api.Key, e *api.Earmark) error {
	party := by.Account == e.Payee || e.Arbiter != nil && *e.Arbiter == by.Account
	if e.Status != "run_out" && (!party || by.Paying || by.TradeOnly) {
		return errors.New("until it runs out, only its payee or its arbiter can return it, by a key with full rights")
	}
	return nil
}

func reportEarmark(out *Output, c *client.Client, tx *api.Transaction, done string) error {
	last := tx.Operations[len(tx.Operations)-1]
	return out.Result(tx, "%s, as posted in block %d.\n%s", done, tx.Height, describeEarmark(c, last.Earmark, tx.Height))
}
