package light

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

// Account returns an address's balances and next sequence number, as more nodes
// give them than may lie (or all, if the client knows fewer). The answer may be
// a block or two old.
func (c *Client) Account(ctx context.Context, address genesis.Address) (*api.LedgerGetAccountResponse, error) {
	out, err := present(ctx, c, func(ctx context.Context, n node) (*api.LedgerGetAccountResponse, error) {
		return n.pinned.GetAccount(ctx, &api.LedgerGetAccountRequest{Address: address[:]})
	})
	if err != nil {
		return nil, err
	}
	out.Balances, out.ListedBalances = append(out.Balances, out.ListedBalances...), nil
	return out, nil
}

// Cursors says how far chunks, the inbox, batches and payouts have come. Nodes
// must agree on it as for [Client.Account].
func (c *Client) Cursors(ctx context.Context) (*api.LedgerGetCursorsResponse, error) {
	return present(ctx, c, func(ctx context.Context, n node) (*api.LedgerGetCursorsResponse, error) {
		return n.pinned.GetCursors(ctx, &api.LedgerGetCursorsRequest{})
	})
}

// Forced returns the transactions in the inbox that name a key. Nodes must agree on it as for [Client.Account].
func (c *Client) Forced(ctx context.Context, key uint64) (*api.LedgerListForcedResponse, error) {
	return present(ctx, c, func(ctx context.Context, n node) (*api.LedgerListForcedResponse, error) {
		return n.pinned.ListForced(ctx, &api.LedgerListForcedRequest{Key: key})
	})
}

// Outline returns that of a block which the ledger has made. Nodes must agree on its counts as for [Client.Account].
func (c *Client) Outline(ctx context.Context, height uint64) (Outline, error) {
	told, err := agreed(ctx, c, func(ctx context.Context, n node) (*api.LedgerGetOutlineResponse, error) {
		told, err := n.pinned.GetOutline(ctx, &api.LedgerGetOutlineRequest{Height: height})
		if err == nil {
			_, err = c.Eras.Outline(ctx, n.signed, told, height)
		}
		// Each node may hold other signatures of the block.
		return &api.LedgerGetOutlineResponse{Hashes: told.GetHashes(), InboxItems: told.GetInboxItems()}, err
	})
	return Outline{told}, err
}

// BlockHash returns that of a block which the ledger has made. Nodes must agree on it as for [Client.Account],
// so it holds even if the block's signers have retired, and their keys have signed another.
func (c *Client) BlockHash(ctx context.Context, height uint64) (merkle.Hash, error) {
	told, err := agreed(ctx, c, func(ctx context.Context, n node) (*wrapperspb.BytesValue, error) {
		told, err := n.signed.GetOutline(ctx, &api.LedgerGetOutlineRequest{Height: height})
		if err != nil {
			return nil, err
		}
		header, err := c.Eras.Header(ctx, n.signed, told.SignedHeader)
		return wrapperspb.Bytes(header.Hash[:]), err
	})
	return toHash(told.GetValue()), err
}

// present is [agreed] for an answer about the ledger as it is now, which no block from before the newest era can give.
func present[T interface {
	proto.Message
	GetHeight() uint64
}](ctx context.Context, c *Client, ask func(context.Context, node) (T, error)) (T, error) {
	return agreed(ctx, c, func(ctx context.Context, n node) (T, error) {
		told, err := ask(ctx, n)
		return told, cmp.Or(err, c.Eras.CheckRecent(told.GetHeight()))
	})
}

// vouchedAnswer is a node's answer, with the key that signed it, if any did.
type vouchedAnswer[T any] struct {
	answer[T]
	from   int
	signer genesis.Address
	signed bool
}

// keepAsking asks every node again and again, until ctx ends.
func keepAsking[T any](ctx context.Context, c *Client, ask func(context.Context, node) (T, error)) <-chan vouchedAnswer[T] {
	answers := make(chan vouchedAnswer[T])
	for i, n := range c.nodes {
		go func() {
			learn := sync.OnceFunc(func() { _ = c.Eras.LearnFrom(ctx, n.signed) }) // failing that, its key counts for nothing
			failed, differed := retry.Backoff{First: firstPause}, retry.Backoff{First: firstPause, Longest: 2 * firstPause}
			for again := true; again; {
				vouched, voucher := withVoucher(ctx)
				value, err := ask(vouched, n)
				signer, signed := voucher.signer()
				if signed && !c.Eras.List().Newest().Validators.Has(signer) {
					learn()
				}
				select {
				case answers <- vouchedAnswer[T]{answer[T]{value, err}, i, signer, signed}:
				case <-ctx.Done():
				}
				if err != nil {
					again = failed.After(ctx, err)
				} else { // nodes that are a block apart agree only for part of a block
					again = differed.Wait(ctx)
				}
			}
		}()
	}
	return answers
}

// agreed asks every node, again and again for up to callTimeout, until enough of
// them have given the very same answer. Nodes that are a block apart soon do.
func agreed[T proto.Message](ctx context.Context, c *Client, ask func(context.Context, node) (T, error)) (none T, _ error) {
	limited, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	answers := keepAsking(limited, c, ask)
	var (
		given   = map[[32]byte]voices{}
		heard   = newVoices()
		began   = time.Now()
		strays  = map[int]bool{}
		problem error
	)
	for {
		need := c.witnesses() // an answer may have brought a new era
		select {
		case a := <-answers:
			var encoded []byte
			if a.err == nil {
				encoded, a.err = proto.Marshal(a.value)
			}
			if errors.Is(a.err, call.ErrOtherChain) {
				strays[a.from] = true
				if len(c.nodes)-len(strays) < need {
					return none, fmt.Errorf("ledger node %s: %w", c.nodes[a.from].url, a.err)
				}
			}
			if a.err != nil {
				if limited.Err() == nil {
					problem = fmt.Errorf("too few of the %d listed nodes gave the same answer; %s: %s", len(c.nodes), c.nodes[a.from].url, a.err.Error())
				}
				continue
			}
			key := sha256.Sum256(encoded)
			if _, known := given[key]; !known {
				given[key] = newVoices()
			}
			given[key].add(a.from, a.signer, a.signed)
			heard.add(a.from, a.signer, a.signed)
			if c.believes(given[key]) || time.Since(began) > objectionTime && c.settlesFor(given[key], heard) {
				return a.value, nil
			}
		case <-limited.Done():
			problem = cmp.Or(problem, fmt.Errorf("too few of the %d listed nodes gave the same answer", len(c.nodes)))
			return none, errors.Join(ctx.Err(), fmt.Errorf("%w: %w", ErrUnreachable, problem))
		}
	}
}
