package cli

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

type earmarkName struct {
	Reference string  `arg:"" help:"The earmark's reference."`
	Payer     *uint64 `type:"account" placeholder:"ACCOUNT" help:"The account that made it. By default, your own."`
}

var payeeEnding = regexp.MustCompile(` @(\d+)(/\d)?$`)

// find returns only the earmark of just that name, since one that looks like it may be another invoice's. Reader may be nil if the payer is named.
func (n earmarkName) find(ctx context.Context, c *client.Client, reader *uint64) (*api.GetEarmarkResponse, error) {
	reference, payer := client.TidyReference(n.Reference), reader
	if reference == "" {
		return nil, usage(errors.New("the reference is empty"))
	} else if ending := payeeEnding.FindStringSubmatch(reference); ending != nil {
		payee, _ := strconv.ParseUint(ending[1], 10, 64) // one that is too large is no payee's
		reference = client.ShortReference(reference, payee)
	}
	if n.Payer != nil {
		payer = n.Payer
	}
	found, err := lookUp(ctx, c, "whether it has been earmarked", func() (*api.GetEarmarkResponse, error) { return c.Earmark(ctx, *payer, reference) })
	if client.IsNotFound(err) && reader != nil {
		alike, _ := earmarksLike(ctx, c, *reader, n.Payer, reference) // only for advice
		for _, e := range alike[:min(len(alike), failuresShown)] {
			err = fmt.Errorf("%w\nThere is %q with --payer %s, for account %s", err, e.Reference, client.FormatAccount(e.Payer), client.FormatAccount(e.Payee))
		}
	}
	return found, err
}

// earmarksLike returns an account's open earmarks, from one payer or any, whose invoices are spelled like a reference.
func earmarksLike(ctx context.Context, c *client.Client, account uint64, payer *uint64, reference string) (alike []*api.Earmark, _ error) {
	posted, aliases := client.ReferenceOf(reference), client.AliasesOf(reference)
	for page, err := range c.Earmarks(ctx, account, client.EarmarkFilter{Open: true}) {
		if err != nil {
			return nil, err
		}
		for _, e := range page.Earmarks {
			invoice := client.InvoiceOf(e.Reference, e.Payee)
			if (payer == nil || e.Payer == *payer) && (invoice == posted || slices.Contains(aliases, client.AliasesOf(invoice)[0])) {
				alike = append(alike, e)
			}
		}
	}
	return alike, nil
}

type earmarkShowCmd struct {
	accountFlags
	earmarkName
}

func (earmarkShowCmd) Help() string {
	return "Example:\n\n  quayside earmark show --key carrier.key --payer 3 LOAD-7"
}

func (s earmarkShowCmd) Run(ctx context.Context, out *Output) error {
	return s.with(ctx, func(ctx context.Context, c *client.Client) error {
		var reader *uint64
		if s.Payer == nil || s.Key != "" || s.Account != nil {
			account, err := s.account(ctx, c)
			if err != nil {
				return err
			}
			reader = &account
		}
		found, err := s.find(ctx, c, reader)
		if err != nil {
			return err
		}
		e, height := found.Earmark, found.Position.GetHeight()
		if warnIfStale(out, found.Freshness); reader != nil && *reader != e.Payer && *reader != e.Payee && (e.Arbiter == nil || *reader != *e.Arbiter) {
			out.Progress("This earmark is NOT for account %s.", client.FormatAccount(*reader))
		}
		return out.Result(found, "As of block %d:\n%s", height, describeEarmark(c, e, height))
	})
}

type earmarkListCmd struct {
	accountFlags
	Role string `enum:"any,payer,payee,arbiter" default:"any" help:"Only those of which the account is the payer, the payee or the arbiter."`
	All  bool   `help:"Also those that were wholly released or returned. They are remembered for 90 days from their making."`
}

func (earmarkListCmd) Help() string {
	return "Anybody can earmark any amount under any reference, so check the payer.\n\nExample:\n\n  quayside earmark list --key carrier.key --role payee"
}

func (l earmarkListCmd) Run(ctx context.Context, out *Output) error {
	return l.with(ctx, func(ctx context.Context, c *client.Client) error {
		account, err := l.account(ctx, c)
		if err == nil {
			_, err = findAccount(ctx, c, account)
		}
		if err != nil {
			return err
		}
		all, lines := new(api.ListEarmarksResponse), []string{""}
		for page, err := range c.Earmarks(ctx, account, client.EarmarkFilter{Role: strings.TrimPrefix(l.Role, "any"), Open: !l.All}) {
			if err != nil {
				return err
			} else if all.Position == nil {
				all.Position, all.Freshness = page.Position, page.Freshness
			}
			all.Earmarks = append(all.Earmarks, page.Earmarks...)
			for _, e := range page.Earmarks {
				lines = append(lines, describeEarmark(c, e, page.Position.GetHeight()))
			}
		}
		warnIfStale(out, all.Freshness)
		lines[0] = fmt.Sprintf("Account %s's earmarks, as of block %d:", client.FormatAccount(account), all.Position.GetHeight())
		return out.Result(all, "%s", orNothing(lines))
	})
}

// describeEarmark gives one line.
func describeEarmark(c *client.Client, e *api.Earmark, height uint64) string {
	if e == nil {
		return "  The verifier does not say what remains."
	}
	money := func(units uint64) string { return c.FormatAmount(uint16(e.Asset), units) }
	var parts []string
	if e.Released > 0 {
		parts = append(parts, money(e.Released)+" released")
	}
	if e.Returned > 0 {
		parts = append(parts, money(e.Returned)+" returned")
	}
	switch {
	case e.Remaining == 0:
	case e.LastBlock <= height:
		parts = append(parts, fmt.Sprintf("%s has run out with block %d, and goes back to the payer", money(e.Remaining), e.LastBlock))
	default:
		parts = append(parts, fmt.Sprintf("%s set aside until block %d, in about %s", money(e.Remaining), e.LastBlock, blocksTime(c, e.LastBlock-height)))
	}
	return fmt.Sprintf("  %s, %s: %s", nameEarmark(e), describeArbiter(e.Arbiter), strings.Join(parts, "; "))
}

func nameEarmark(e *api.Earmark) string {
	return fmt.Sprintf("%q from account %s to account %s", e.Reference, client.FormatAccount(e.Payer), client.FormatAccount(e.Payee))
}

func describeArbiter(arbiter *uint64) string {
	if arbiter == nil {
		return "with no arbiter"
	}
	return "with arbiter " + client.FormatAccount(*arbiter)
}
