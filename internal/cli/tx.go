package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/merkle"
)

type txCmd struct {
	clusterFlags
	ID string `arg:"" help:"Its id, or its number in the posted order, as a statement gives them."`
	numberFlags
}

func (txCmd) Help() string { return "Example:\n\n  quayside tx 1042" }

func (t txCmd) find(ctx context.Context, c *client.Client) (*api.GetTransactionResponse, error) {
	var id merkle.Hash
	if id.UnmarshalText([]byte(t.ID)) == nil {
		return c.Transaction(ctx, id.String())
	}
	number, err := strconv.ParseUint(t.ID, 10, 64)
	if err != nil {
		return nil, usage(fmt.Errorf("%q is neither an id, which has 64 hex digits, nor a number", t.ID))
	}
	found, err := t.history(c).TransactionNumbered(ctx, number)
	return found, adviseSigningID(err)
}

func (t txCmd) Run(ctx context.Context, out *Output) error {
	return t.with(ctx, func(ctx context.Context, c *client.Client) error {
		found, err := lookUp(ctx, c, whetherPosted, func() (*api.GetTransactionResponse, error) { return t.find(ctx, c) })
		if client.IsNotFound(err) {
			return fmt.Errorf("%w\nA transaction that was sent can still be posted until its own sequence number is used. "+
				"One with --force does not use the number of one without, nor the reverse", err)
		} else if err != nil {
			return err
		}
		warnIfStale(out, found.Freshness)
		tx := found.Transaction
		lines := []string{
			fmt.Sprintf("Transaction %d, in block %d, is %s.", tx.Number, tx.Height, describeState(c, found.State, found.BlocksToFinal)),
		}
		if tx.Route == api.Route_ROUTE_OPERATOR {
			lines = append(lines, fmt.Sprintf("  id %s, the sequencer's own", tx.Id))
		} else if tx.Id != "" {
			lines = append(lines, fmt.Sprintf("  id %s, %s, signed by key %d of account %s", tx.Id, word(tx.Route, "ROUTE_"), tx.Key, client.FormatAccount(tx.Account)))
		}
		if tx.Effect != api.Effect_EFFECT_APPLIED {
			lines = append(lines, "  it changed nothing: "+word(tx.Effect, "EFFECT_"))
		}
		for _, op := range tx.Operations {
			lines = append(lines, fmt.Sprintf("  %s: %s", describeOperation(c, tx, op), op.Outcome))
			for _, trade := range describeTrades(c, op.Trades) {
				lines = append(lines, "  "+trade)
			}
			for _, e := range op.OrderEvents {
				if e.Kind != "filled" {
					lines = append(lines, fmt.Sprintf("    account %s's %s", client.FormatAccount(e.Account), describeEvent(c, e)))
				}
			}
		}
		return out.Result(found, "%s", strings.Join(lines, "\n"))
	})
}

func describeOperation(c *client.Client, tx *api.Transaction, op *api.Operation) string {
	// Anyone can post an operation for an asset or a market that does not exist.
	if _, known := c.AssetInfo(uint16(op.Asset)); !known {
		return fmt.Sprintf("%s of asset %d", op.Kind, op.Asset)
	}
	amount, market := c.FormatAmount(uint16(op.Asset), op.Amount), uint16(op.Market)
	m, known := c.MarketInfo(market)
	switch {
	case op.Kind == client.ListAsset.String():
		return "list asset " + c.Symbol(uint16(op.Asset))
	case tx.Route == api.Route_ROUTE_LISTING:
		return strings.ReplaceAll(op.Kind, "_", " ") + " " + m.Name
	case op.Kind == "transfer" && op.Reference != "":
		return fmt.Sprintf("transfer of %s to account %s, for %q", amount, client.FormatAccount(op.To), op.Reference)
	case op.Kind == "transfer":
		return fmt.Sprintf("transfer of %s to account %s", amount, client.FormatAccount(op.To))
	case op.Kind == "earmark":
		return fmt.Sprintf("earmark %s for account %s, as %q, %s, until block %d", amount, client.FormatAccount(op.To), op.Reference, describeArbiter(op.Arbiter), op.LastBlock)
	case op.Kind == "release_earmark" && op.Earmark != nil:
		return fmt.Sprintf("release %s of the earmark %s", c.FormatAmount(uint16(op.Earmark.Asset), op.Amount), nameEarmark(op.Earmark))
	case op.Kind == "return_earmark" && op.Earmark != nil:
		return fmt.Sprintf("return %s of the earmark %s", c.FormatAmount(uint16(op.Earmark.Asset), op.Earmark.Returned), nameEarmark(op.Earmark))
	case op.Payer != nil:
		return fmt.Sprintf("%s %q of account %s", strings.ReplaceAll(op.Kind, "_", " "), op.Reference, client.FormatAccount(*op.Payer))
	case op.Kind == "deposit" && tx.Account == exchange.NoAccount:
		return "deposit of " + amount
	case op.Kind == "deposit":
		return fmt.Sprintf("deposit of %s into account %s", amount, client.FormatAccount(tx.Account))
	case op.Kind == "withdraw" && op.Withdrawal != nil:
		return fmt.Sprintf("withdrawal %d, of %s to %s", op.Withdrawal.Number, amount, checksummed(op.PublicKey))
	case op.Kind == "withdraw":
		return fmt.Sprintf("withdrawal of %s to %s", amount, checksummed(op.PublicKey))
	case op.Kind == "place_order" && known:
		return fmt.Sprintf("order %d, to %s, %s", op.OrderId, describeOrder(c, op.Market, op.Side, op.Lots, op.Price), describeTerms(op))
	case op.Kind == "replace" && known:
		return fmt.Sprintf("replace order %d, to %s, %s", op.OrderId, describeOrder(c, op.Market, op.Side, op.Lots, op.Price), describeTerms(op))
	case op.Kind == "grant" && known:
		return fmt.Sprintf("let key %d lose %s in %s, against a price of %s, with a position of up to %s",
			op.Key, c.FormatAmount(m.Quote, op.Amount), m.Name, c.FormatPrice(market, op.Price), c.FormatLots(market, op.Lots))
	case op.Kind == "cancel_after" && op.LastBlock == 0:
		return "turn the dead man's switch off"
	case op.Kind == "cancel_after":
		return fmt.Sprintf("end all orders with block %d", op.LastBlock)
	case op.Kind == "remove_ended" && known:
		return fmt.Sprintf("remove ended order %d of account %s in %s", op.OrderId, client.FormatAccount(op.To), m.Name)
	case op.Kind == "collect_fees" && known:
		return "collect the fees of " + m.Name
	case op.Kind == "sweep":
		return fmt.Sprintf("sweep ended orders, for key %d", op.Key)
	case op.Kind == "cancel" && known:
		return fmt.Sprintf("cancel order %d in %s", op.OrderId, m.Name)
	case op.Kind == "cancel_all" && known:
		return "cancel all in " + m.Name
	case op.Kind == "add_paying_key":
		return fmt.Sprintf("let key %s pay %s", checksummed(op.PublicKey), describeAllowance(c, uint16(op.Asset), op.Amount, op.MaxFees))
	case op.Kind == "approve":
		return fmt.Sprintf("approve step %.16s for key %d, until block %d", printable(op.StepHash), op.Key, op.LastBlock)
	case op.Kind == "use_approval":
		return fmt.Sprintf("use the approval of key %d", op.Key)
	case op.Kind == "revoke_grants":
		return fmt.Sprintf("revoke the grants of key %d", op.Key)
	case op.Kind == "revoke_key":
		return fmt.Sprintf("revoke key %d", op.Key)
	}
	return strings.TrimSpace(strings.ReplaceAll(op.Kind, "_", " ") + " " + checksummed(op.PublicKey))
}

func describeTerms(order *api.Operation) string {
	switch {
	case order.Slippage != nil:
		return fmt.Sprintf("%s, within %s%% of the best price", order.TimeInForce, basisPoint.Plain(uint64(*order.Slippage)))
	case order.LastBlock != 0:
		return fmt.Sprintf("%s, until block %d", order.TimeInForce, order.LastBlock)
	}
	return order.TimeInForce
}
