package client

import (
	"fmt"

	"github.com/tidewell/quayside/api"
)

// AccountChannel names the channel of an account's provisional order events, open orders and balances.
func AccountChannel(account uint64) string { return fmt.Sprint("provisional/account/", account) }

// LiveAccount is an account as the sequencers have it. It is the operator's word.
//
// Its updates tell each order event once, whichever nodes fail, unless a snapshot has the Reason "reset". Fills that
// were told may then have changed, and others may be missing. The orders and balances are right even so.
type LiveAccount struct {
	Orders   map[OrderName]OpenOrder
	Balances map[uint16]*api.Balance // by asset, with none that is zero
}

func (c *liveChannel) keepAccount(m *api.RelayMessage) error {
	switch {
	case m.Type == "snapshot":
		c.account = &LiveAccount{byName(m.Orders), map[uint16]*api.Balance{}}
	case c.account == nil:
		return fmt.Errorf("it sent an update of %s before any snapshot", m.Channel)
	default:
		open := OpenOrders{Orders: c.account.Orders}
		for _, e := range m.Events {
			open.apply(e)
		}
	}
	for _, b := range m.Balances {
		if c.account.Balances[uint16(b.Asset)] = b; b.Available == 0 && b.Held == 0 {
			delete(c.account.Balances, uint16(b.Asset))
		}
	}
	c.bookmark = m.Bookmark
	return nil
}
