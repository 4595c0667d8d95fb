package uplink

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/wake"
)

// NodeStatus is what one node says of itself, or why it said nothing.
type NodeStatus struct {
	Address string
	Status  *api.LedgerGetStatusResponse
	Err     error
}

// Statuses asks every node at once, and refreshes [Client.Tip].
func (c *Client) Statuses(ctx context.Context) []NodeStatus {
	statuses := make([]NodeStatus, len(c.nodes))
	var calls sync.WaitGroup
	for i, n := range c.nodes {
		calls.Go(func() {
			status, err := c.status(ctx, n)
			statuses[i] = NodeStatus{Address: n.url, Status: status, Err: err}
		})
	}
	calls.Wait()
	return statuses
}

func (c *Client) sameChain(id []byte) error {
	if got := fmt.Sprintf("%x", id); got != c.validators.ChainName {
		return fmt.Errorf("it serves chain %.40s, not %s", got, c.validators.ChainName)
	}
	return nil
}

// Account returns an address's balances and next sequence number, as more nodes
// give them than may lie (or all, if the client knows fewer). The answer may be
// a block or two old.
func (c *Client) Account(ctx context.Context, address genesis.Address) (*api.LedgerGetAccountResponse, error) {
	return agreed(ctx, c, func(ctx context.Context, n *node) (*api.LedgerGetAccountResponse, error) {
		return n.api.GetAccount(ctx, &api.LedgerGetAccountRequest{Address: address[:]})
	})
}

// Cursors says how far chunks, the inbox, batches and payouts have come. Nodes
// must agree on it as for [Client.Account].
func (c *Client) Cursors(ctx context.Context) (*api.LedgerGetCursorsResponse, error) {
	return agreed(ctx, c, func(ctx context.Context, n *node) (*api.LedgerGetCursorsResponse, error) {
		return n.api.GetCursors(ctx, &api.LedgerGetCursorsRequest{})
	})
}

// agreed asks every node, again and again for up to callTimeout, until enough of
// them have given the very same answer. Nodes that are a block apart soon do.
func agreed[T proto.Message](ctx context.Context, c *Client, ask func(context.Context, *node) (T, error)) (T, error) {
	type answer struct {
		from  *node
		value T
		err   error
	}
	limited, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	answers := make(chan answer)
	for _, n := range c.nodes {
		go func() {
			for again := true; again; again = wake.Sleep(limited, retryPause) {
				value, err := ask(limited, n)
				select {
				case answers <- answer{n, value, err}:
				case <-limited.Done():
				}
			}
		}()
	}
	var (
		none    T
		need    = min(len(c.nodes), c.faulty()+1)
		given   = map[string]map[*node]bool{}
		problem = fmt.Errorf("fewer than %d gave the same answer", need)
	)
	for {
		select {
		case a := <-answers:
			var key []byte
			if a.err == nil {
				key, a.err = proto.Marshal(a.value)
			}
			if a.err != nil {
				if limited.Err() == nil {
					problem = fmt.Errorf("fewer than %d gave the same answer; %s: %w", need, a.from.url, a.err)
				}
				continue
			}
			if given[string(key)] == nil {
				given[string(key)] = map[*node]bool{}
			}
			if given[string(key)][a.from] = true; len(given[string(key)]) >= need {
				return a.value, nil
			}
		case <-limited.Done():
			return none, errors.Join(ctx.Err(), fmt.Errorf("%w: %w", ErrUnreachable, problem))
		}
	}
}
