package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
)

const heldAccount, absentAccount = 1000, 7

// manyAccounts gives each account as many open orders as its number. It never answers for heldAccount.
type manyAccounts struct {
	apiconnect.UnimplementedVerifierServiceHandler
	spoil    func(*api.GetAccountsResponse) error
	held     chan struct{}
	together atomic.Int64
}

func (m *manyAccounts) GetAccount(ctx context.Context, r *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	switch r.Account {
	case heldAccount:
		m.held <- struct{}{}
		<-ctx.Done()
	case absentAccount:
		return nil, connect.NewError(connect.CodeNotFound, errors.New("there is no such account"))
	}
	return &api.GetAccountResponse{Account: r.Account, OpenOrders: r.Account, Position: &api.Position{Height: r.AtLeast.Height}}, nil
}

func (m *manyAccounts) GetAccounts(_ context.Context, r *api.GetAccountsRequest) (*api.GetAccountsResponse, error) {
	m.together.Add(int64(len(r.Accounts)))
	out := &api.GetAccountsResponse{Position: &api.Position{Height: r.AtLeast.Height}}
	for _, account := range r.Accounts {
		if account != absentAccount {
			out.Accounts = append(out.Accounts, &api.GetAccountResponse{Account: account, OpenOrders: account, Position: out.Position})
		}
	}
	return out, m.spoil(out)
}

func TestReadsThatShareARequestEachGetTheirOwnCurrentAnswer(t *testing.T) {
	for name, spoil := range map[string]func(*api.GetAccountsResponse) error{
		"whole": func(*api.GetAccountsResponse) error { return nil },
		"cut short": func(out *api.GetAccountsResponse) error {
			out.Accounts = out.Accounts[:len(out.Accounts)/2]
			return nil
		},
		"stale": func(out *api.GetAccountsResponse) error {
			out.Freshness = &api.Freshness{Stale: true}
			for _, old := range out.Accounts {
				old.OpenOrders++
			}
			return nil
		},
		"refused": func(*api.GetAccountsResponse) error { return connect.NewError(connect.CodeUnavailable, nil) },
		"too old": func(*api.GetAccountsResponse) error { return connect.NewError(connect.CodeUnimplemented, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			node := &manyAccounts{spoil: spoil, held: make(chan struct{})}
			c := among(t, handler(apiconnect.NewVerifierServiceHandler(node)))
			c.saw(9)
			for range mergeBeyond {
				go func() { _, _ = c.Account(t.Context(), heldAccount) }() // it ends with the test
				<-node.held
			}
			var readers sync.WaitGroup
			for i := range uint64(3 * maxMerged) {
				readers.Go(func() {
					account := i % 50
					got, err := c.Account(t.Context(), account)
					if account == absentAccount {
						assert.True(t, IsNotFound(err), err)
					} else if assert.NoError(t, err) {
						assert.Equal(t, []uint64{account, account, 9}, []uint64{got.Account, got.OpenOrders, got.Position.Height})
						got.OpenOrders++ // no other caller may see this
					}
				})
			}
			readers.Wait()
			require.Positive(t, node.together.Load())
		})
	}
}
