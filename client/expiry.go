package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Forever is the [Client.OrderBlocks], or the last block, of a transaction that never expires.
const Forever = math.MaxUint64

// byDefault leaves the last block to [Client.OrderBlocks]. No block has this number.
const byDefault = 0

// newsPerLife is how often in an order's life the ledger's height must be learnt anew.
const newsPerLife = 8

// ErrOldRules means that the transaction needs a later edition of the rules than the chain has. Nothing was sent.
var ErrOldRules = errors.New("this chain's rules are too old for that until they are upgraded")

// standing is what a verifier said of the chain. Expiry guards against the
// sequencers, so they have no say in it.
type standing struct {
	height  uint64 // a block that the ledger had reached
	edition uint32
	fee     uint64 // for a reference
	learnt  time.Time
}

// Rules says what the rules in force can do. An upgrade only adds to that.
type Rules struct{ References, Expiry, Grants, EndStates, Controls bool }

// Rules returns what the chain's rules can do now.
func (c *Client) Rules(ctx context.Context) (Rules, error) {
	found, err := c.References(ctx, 0, nil)
	edition := found.GetRulesEdition()
	return Rules{References: edition > 0, Expiry: edition > 0, Grants: edition >= grantsEdition, EndStates: edition >= frame.EndStateEdition, Controls: edition >= frame.ControlsEdition}, err
}

// References returns those of up to 1,024 references that an account has used. It needs no history.
// One that has an Earmark is paid only if that is "released", and its Amount is what has been.
func (c *Client) References(ctx context.Context, account uint64, references []string) (*api.FindReferencesResponse, error) {
	request := &api.FindReferencesRequest{Account: account, AtLeast: c.atLeast()}
	for _, text := range references {
		request.References = append(request.References, ReferenceOf(text))
	}
	found, err := read(ctx, c, verifier.FindReferences, request)
	if err == nil {
		c.referenceFee.learn(found.Fee)
	}
	return found, err
}

func (c *Client) orderBlocks() uint64 { return cmp.Or(c.OrderBlocks, c.genesis.Limits.InboxBlocks) }

// lifeOf returns the blocks after which a transaction expires by default, or [Forever].
func (c *Client) lifeOf(ops []Op) uint64 {
	life := uint64(Forever)
	if slices.ContainsFunc(ops, func(op Op) bool { return op.Places() }) {
		life = c.orderBlocks()
	}
	if slices.ContainsFunc(ops, givesRights) {
		life = min(life, c.rightsBlocks())
	}
	return life
}

func (c *Client) expires(ops []Op, asked uint64) bool {
	return asked == byDefault && c.lifeOf(ops) != Forever
}

// news is what each edition of the rules adds to a transaction.
var news = [...]string{1: "references, expiry and spare keys", 2: "the newer kinds of order, replacements, grants and aliases", 3: "highest fees for references, and the newer operations on keys,",
	4: "earmarks, paying keys, approvals and guards"}

func oldRules(needed, has uint32) error {
	return fmt.Errorf("%w: %s need edition %d, and it has edition %d", ErrOldRules, news[needed], needed, has)
}

// editionFor returns the first edition of the rules that can read a transaction, which has been checked.
func editionFor(ops []Op, asked uint64) uint32 {
	if asked == Forever {
		asked = 0
	}
	var small [128]byte
	tx, _ := frame.ParseBody(frame.AppendExpiringBody(small[:0], 0, 0, asked, ops))
	return tx.Edition
}

// lastBlock returns what to sign: 0 for none. An order lives from a height that the ledger
// has reached, so by default it is dead before a later [Client.ForceCancel] returns.
func (c *Client) lastBlock(at *standing, ops []Op, asked uint64) (uint64, error) {
	switch needed := editionFor(ops, asked); {
	case at.edition < needed:
		return 0, oldRules(needed, at.edition)
	case at.edition > 0 && c.expires(ops, asked):
		from := max(at.height, c.height.Load())
		return from + min(c.lifeOf(ops), Forever-from), nil
	case asked == Forever:
		return 0, nil
	}
	return asked, nil
}

func (c *Client) standing(ctx context.Context) (*standing, error) {
	found, err := read(ctx, c, verifier.FindReferences, &api.FindReferencesRequest{AtLeast: c.atLeastSeen()})
	if err != nil {
		return nil, notTaken(err)
	}
	return &standing{height: found.GetPosition().GetHeight(), edition: found.RulesEdition, fee: found.Fee, learnt: time.Now()}, nil
}

// suffices reports whether a standing is new enough to sign these transactions by.
func (c *Client) suffices(at *standing, txs [][]Op, asked uint64) bool {
	aged := time.Since(at.learnt) > time.Duration(min(c.orderBlocks(), c.genesis.Limits.InboxBlocks))*c.genesis.BlockTime()/newsPerLife
	return !slices.ContainsFunc(txs, func(ops []Op) bool { return aged && c.expires(ops, asked) || at.edition < editionFor(ops, asked) })
}

// forcedTerms returns the operations and the last block to sign, for a transaction that first waits in the inbox.
func (c *Client) forcedTerms(ctx context.Context, ops []Op) ([]Op, uint64, error) {
	if reduces(ops) || !c.expires(ops, byDefault) && editionFor(ops, byDefault) == 0 {
		return ops, 0, nil
	}
	at, err := c.standing(ctx)
	if err != nil {
		return nil, 0, err
	}
	if at.edition >= frame.CapsEdition {
		ops = capAll(ops, at.fee)
	}
	if c.lifeOf(ops) < c.rightsBlocks() || !slices.ContainsFunc(ops, givesRights) { // whose life allows for the inbox
		at.height += c.genesis.Limits.InboxBlocks
	}
	lastBlock, err := c.lastBlock(at, ops, byDefault)
	return ops, lastBlock, err
}
