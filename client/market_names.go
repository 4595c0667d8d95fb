package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
)

// toldMarket is a market's number by a verifier's word, which the ledger has yet to confirm.
type toldMarket struct {
	name   string
	number uint16
}

// Market returns the number of the market with this name, in any letter case. While the ledger cannot be read, it takes a
// verifier's word. The client then sends cancels in that market, but no order, grant or listing until the ledger agrees.
func (c *Client) Market(name string) (uint16, error) {
	number, err := c.ListedMarket(name)
	if !errors.Is(err, errMoreMayBeListed) {
		return number, err
	}
	ctx, cancel := context.WithTimeout(c.life, learnTimeout)
	defer cancel()
	chain, _ := c.chainNow(ctx) // the ledger's failure is the one to report
	at := slices.IndexFunc(chain.GetMarkets(), func(m *api.Market) bool { return strings.EqualFold(m.Name, name) })
	if at < len(c.known.Load().Markets) || at >= frame.MaxMarkets {
		return 0, err
	}
	c.readPin.Keep()
	c.known.told.Store(toldMarket{strings.ToUpper(name), uint16(at)}, nil)
	return uint16(at), nil
}

// confirmMarket has the ledger confirm what verifiers have said of a market's number, or of [AllMarkets].
func (c *Client) confirmMarket(market uint16) error {
	for key := range c.known.told.Range {
		told, _ := key.(toldMarket)
		if market != told.number && market != AllMarkets {
			continue
		}
		switch listed, err := c.ListedMarket(told.name); {
		case err != nil:
			return notTaken(fmt.Errorf("only a verifier says that market %d is %s: %w", told.number, told.name, err))
		case listed != told.number:
			return notTaken(fmt.Errorf("a verifier said that %s is market %d, and it is %d; open a new client", told.name, told.number, listed))
		}
		c.known.told.Delete(told)
	}
	return nil
}
