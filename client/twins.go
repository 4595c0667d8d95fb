package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"slices"
	"sync"

	hedged "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/sig"
)

// Two programs with one key can sign the same operations under one number. Such
// twins have one id, and only one of them runs. So every signature here has
// randomness in its R, which the ledger keeps, and that tells whose it was.

// keptBlocks is how many blocks' signatures a signer keeps, since one change of
// leader can leave thousands of its transactions to be looked for.
const keptBlocks = 8

type point = [frame.PointSize]byte

// signAfresh returns a valid Ed25519 signature that no other call returns.
func signAfresh(key ed25519.PrivateKey, message []byte) []byte {
	signature, err := hedged.PrivateKey(key).Sign(nil, message, &hedged.Options{AddedRandomness: true})
	if err != nil {
		panic(err) // the key has the wrong length, at which crypto/ed25519 panics too
	}
	return signature
}

// signTx returns body ‖ R ‖ s.
func (c *Client) signTx(key ed25519.PrivateKey, domain frame.Domain, index, sequence uint64, ops []Op) []byte {
	message := frame.AppendBody(frame.AppendMessage(nil, c.chain, domain, nil), index, sequence, ops)
	return append(message, signAfresh(key, message)...)[frame.PrefixSize:]
}

// signLedgerTx is [chain.Sign] for a send or an inbox transaction, with a signature of its own.
func (c *Client) signLedgerTx(key ed25519.PrivateKey, body chain.Body) []byte {
	signed := bodyOf(chain.Sign(key, c.chain, body))
	return append(signed, signAfresh(key, frame.AppendMessage(nil, c.chain, frame.DomainLedger, signed))...)
}

// bodiesAt returns what the transactions of one kind in a block ask for.
func bodiesAt[Body chain.Body](ctx context.Context, c *Client, height uint64, kind chain.Kind) (bodies []Body, _ error) {
	block, err := c.ledger.Block(ctx, height)
	if err != nil {
		return nil, err
	}
	decoder, err := chain.New(c.genesis)
	if err != nil {
		return nil, err
	}
	for _, raw := range block.Txs {
		if chain.Kind(raw[0]) != kind {
			continue
		}
		tx, err := decoder.Decode(raw)
		if err != nil {
			return nil, err
		}
		bodies = append(bodies, tx.Body.(Body))
	}
	return bodies, nil
}

// postedSignatures finds one key's signatures in ledger blocks.
type postedSignatures struct {
	mu     sync.Mutex
	blocks map[uint64]map[point]bool // by height
}

// lacks reports whether the block at height has no signature of key that starts with r.
func (p *postedSignatures) lacks(ctx context.Context, c *Client, key, height uint64, r point) (bool, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if found, read := p.blocks[height]; read {
		return !found[r], nil
	}
	chunks, err := bodiesAt[*chain.Chunk](ctx, c, height, chain.KindChunk)
	if err != nil {
		return false, err
	}
	found := map[point]bool{}
	for _, chunk := range chunks {
		for _, data := range chunk.Frames {
			reader := frame.NewReader(frame.Sequenced, data)
			for tx := (frame.Entry{}); reader.Next(&tx); {
				if tx.Key == key {
					found[*tx.R(data)] = true
				}
			}
		}
	}
	if p.blocks == nil || len(p.blocks) == keptBlocks {
		p.blocks = map[uint64]map[point]bool{}
	}
	p.blocks[height] = found
	return !found[r], nil
}

// forcedTwin reports whether a twin of tx went into the inbox before it. Tx is in
// the block at height, and was signed after all that before counts as placed.
func (c *Client) forcedTwin(ctx context.Context, key ed25519.PrivateKey, tx []byte, height uint64, before *api.LedgerGetCursorsResponse) (bool, error) {
	public, body, passed := AddressOf(key), bodyOf(tx), false
	for waiting := int(before.InboxAdded - before.InboxPlaced); height > before.Height || waiting > 0; height-- {
		added, err := bodiesAt[*chain.Inbox](ctx, c, height, chain.KindInbox)
		if err != nil {
			return false, err
		}
		for _, items := range slices.Backward(added) {
			for _, other := range slices.Backward(items.Forced) {
				if bytes.Equal(other, tx) {
					passed = true
				} else if signature, same := bytes.CutPrefix(other, body); passed && same &&
					sig.Verify(public[:], frame.AppendMessage(nil, c.chain, frame.DomainForced, body), signature) {
					return true, nil
				}
			}
			if height <= before.Height {
				waiting -= len(items.Forced) + len(items.Deposits)
			}
		}
	}
	return false, nil
}
