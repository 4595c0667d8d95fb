package reads

import (
	"context"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/node/keyindex"
	"github.com/tidewell/quayside/internal/node/orderevents"
)

const (
	maxAccountKeys = 64
	maxOlderKeys   = 1024
	maxAccounts    = 128
	// maxAccountsParts balances and keys end an answer, and with it the wait of replay for the state.
	maxAccountsParts = 4096
)

// accountState is what is copied out of the state, to be described once that has been given back.
type accountState struct {
	exchange.Account
	number, cancelAfter, endedOrders uint64
	keys                             []exchange.Key
}

// accountIn is for a call from [replica.Replica.ReadHead], with its view. It leaves out the keys.
func (s *Service) accountIn(v exchange.View, number uint64) (a accountState, exists bool) {
	a.Account, exists = v.Account(number)
	a.number, a.cancelAfter = number, v.CancelAfter(number)
	if a.OpenOrders > 0 {
		a.endedOrders = uint64(len(s.endedIn(v).Of(number)))
	}
	return a, exists
}

func (s *Service) describeAccount(a *accountState, keyLimit int) *api.GetAccountResponse {
	out := &api.GetAccountResponse{Account: a.number, CancelAfter: a.cancelAfter, EndedOrders: a.endedOrders,
		OpenOrders: uint64(a.OpenOrders) - a.endedOrders, MoreKeys: len(a.keys) > keyLimit}
	for _, balance := range a.Balances {
		if int(balance.Asset) < len(s.Genesis.Assets) {
			out.Balances = append(out.Balances, orderevents.Balance(balance))
		} else {
			out.ListedBalances = append(out.ListedBalances, orderevents.Balance(balance))
		}
	}
	for _, key := range a.keys[max(0, len(a.keys)-keyLimit):] {
		out.Keys = append(out.Keys, keyindex.Describe(key))
	}
	return out
}

// GetAccount implements the API.
func (s *Service) GetAccount(ctx context.Context, r *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	if _, err := s.awaitHead(ctx, r.AtLeast); err != nil {
		return nil, err
	}
	var account accountState
	var exists, foreign bool
	limit := maxAccountKeys
	h := s.ReadHead(func(v exchange.View) {
		account, exists = s.accountIn(v, r.Account)
		if r.KeysBefore == nil {
			account.keys = v.Keys(r.Account, limit+1)
		} else if key, ok := v.Key(*r.KeysBefore); ok && key.Account == r.Account {
			limit = maxOlderKeys
			account.keys = v.KeysBefore(key.Index, limit+1)
		} else {
			foreign = true
		}
	})
	if !exists {
		return nil, s.noAccount(r.Account, h.Position)
	} else if foreign {
		return nil, s.notFound(h.Height, "account %d has no key %d as of block %d", r.Account, *r.KeysBefore, h.Height)
	}
	out := s.describeAccount(&account, limit)
	out.Position, out.Freshness = s.stamp(h.Position)
	return out, nil
}

// GetAccounts implements the API. Its turns are its own, so that it never waits for a read of history.
func (s *Service) GetAccounts(ctx context.Context, r *api.GetAccountsRequest) (*api.GetAccountsResponse, error) {
	if len(r.Accounts) > maxAccounts {
		return nil, malformed("%d accounts are past the limit of %d", len(r.Accounts), maxAccounts)
	} else if _, err := s.awaitHead(ctx, r.AtLeast); err != nil {
		return nil, err
	}
	done, err := s.accountReaders.Take(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	found, unread := make([]accountState, 0, len(r.Accounts)), r.Accounts
	h := s.ReadHead(func(v exchange.View) {
		for parts := 0; len(unread) > 0 && parts < maxAccountsParts; unread = unread[1:] {
			if account, exists := s.accountIn(v, unread[0]); exists {
				account.keys = v.Keys(unread[0], maxAccountKeys+1)
				found, parts = append(found, account), parts+len(account.Balances)+len(account.keys)
			}
		}
	})
	out := &api.GetAccountsResponse{Unread: uint32(len(unread)), Accounts: make([]*api.GetAccountResponse, len(found))}
	out.Position, out.Freshness = s.stamp(h.Position)
	for i := range found {
		out.Accounts[i] = s.describeAccount(&found[i], maxAccountKeys)
		out.Accounts[i].Position, out.Accounts[i].Freshness = out.Position, out.Freshness
	}
	return out, nil
}
