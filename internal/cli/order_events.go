package cli

import (
	"fmt"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

var whyCancelled = map[string]string{
	"self_trade":   ", since an order of the same account met it",
	"closed":       ", since its market was closed",
	"replaced":     ", and replaced",
	"revoked":      ", since its key was revoked",
	"new_grant":    ", since its key has a new limit",
	"expired":      ", since its last block has come",
	"cancel_after": ", since the dead man's switch has tripped",
}

// withEvents puts a line for each event under a heading.
func withEvents(c *client.Client, heading string, events []*api.OrderEvent) string {
	lines := []string{heading}
	for _, e := range events {
		lines = append(lines, "  "+describeEvent(c, e))
	}
	return strings.Join(lines, "\n")
}

// ownEvents returns what a transaction did to its signer's orders.
func ownEvents(tx *api.Transaction) (events []*api.OrderEvent) {
	for _, op := range tx.GetOperations() {
		for _, e := range op.OrderEvents {
			if e.Account == tx.Account {
				events = append(events, e)
			}
		}
	}
	return events
}

func describeEvent(c *client.Client, e *api.OrderEvent) string {
	lots, price := c.FormatLots(uint16(e.Market), e.Lots), c.FormatPrice(uint16(e.Market), e.Price)
	switch e.Kind {
	case "rested":
		return fmt.Sprintf("order %d: %s rests at %s", e.OrderId, lots, price)
	case "filled":
		if e.Fee > 0 {
			market, _ := c.MarketInfo(uint16(e.Market))
			price += ", for a fee of " + c.FormatAmount(market.Quote, e.Fee)
		}
		return fmt.Sprintf("order %d: traded %s at %s", e.OrderId, lots, price)
	case "reduced":
		return fmt.Sprintf("order %d: %s is taken off, and the rest keeps its place at %s", e.OrderId, lots, price)
	case "dropped":
		return fmt.Sprintf("order %d: %s is dropped", e.OrderId, lots)
	}
	return fmt.Sprintf("order %d: to %s, is %s%s", e.OrderId, describeOrder(c, e.Market, e.Side, e.Lots, e.Price), e.Kind, whyCancelled[e.Reason])
}
