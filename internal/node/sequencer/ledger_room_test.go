package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

// smallBlock is how many transactions the chunks of a block hold, under the least caps that a genesis allows.
const smallBlock = 504

func smallBlocks(g *genesis.Genesis) {
	g.Limits.InboxItems, g.Limits.BlockSignatures, g.Limits.Floor = 4, smallBlock+2*4, genesis.Floor{}
}

// payer sends one request at a time, each with a payment from a tenth of a block's worth of accounts in turn.
type payer struct {
	*cluster
	account uint64
	nonces  [accounts - 1]uint64
}

// offer returns the last refusal, or nil if all were taken.
func (p *payer) offer(node int) (refusal *api.Refusal) {
	var payers []uint64
	var txs [][]byte
	for range smallBlock / 10 {
		p.account = (p.account + 1) % uint64(len(p.nonces))
		payers, txs = append(payers, p.account), append(txs, p.pay(p.account, p.nonces[p.account]))
	}
	for i, receipt := range p.record.submit(p.members[node], false, txs...).Receipts {
		if taken(receipt) || receipt.Status == api.Receipt_USED {
			p.nonces[payers[i]]++
		} else if receipt.Refusal != nil {
			refusal = receipt.Refusal
		}
	}
	return refusal
}

// No verifier runs, so no batch is decided, and the ledger stops at its limit.
func TestAllThatIsAcceptedIsPostedBeforeTheLedgersBacklogIsFull(t *testing.T) {
	t.Parallel()
	c := startSteadyCluster(t, smallBlocks, func(g *genesis.Genesis) {
		g.Limits.BatchBlocks, g.Limits.InboxBlocks = 2, 4
		validatortest.Shorten(g, 40)
	})
	leader, _, _ := c.roles()
	p, up := &payer{cluster: c}, c.ledger.Client()
	full := func() bool { return must(up.Cursors(t.Context())).Backlogged }
	for !full() { // however slowly, so long as it goes on
		c.await("more is accepted, or the ledger is full", func() bool { return p.offer(leader) == nil || full() })
		for refused := false; !refused; {
			refused = p.offer(leader) != nil
		}
	}
	c.awaitHeight(leader, c.height()+5)
	require.Equal(t, api.Refusal_PAUSED, p.offer(leader).GetCode())
	c.pruned = true // the audit waits for a node that is ready
	status := c.status(leader)
	c.await("all that was accepted is posted", func() bool { return c.status(leader).Posted.GetTicket() == status.AcceptedTicket })
}

// The leader asks for two blocks' intake with each trip through its backlog, so a long one would let a full inbox fall due.
func TestTheBacklogIsKeptShortWhileAnInboxItemIsLate(t *testing.T) {
	t.Parallel()
	const inboxBlocks = 120
	c := startSteadyCluster(t, smallBlocks, func(g *genesis.Genesis) { g.Limits.InboxBlocks = inboxBlocks })
	leader, _, _ := c.roles()
	_, released := c.withholdChunks()
	c.sendToLedger("rich", &ledger.Inbox{Deposits: []ledger.Deposit{{Account: 1, Amount: 500}}})
	up := c.ledger.Client()
	c.await("the deposit is in the inbox", func() bool { return must(up.Cursors(t.Context())).InboxAdded > 0 })
	c.awaitHeight(leader, must(up.Cursors(t.Context())).Height+inboxBlocks/3+1)

	p := &payer{cluster: c}
	for range 20 { // two blocks' worth, of which none is refused otherwise
		p.offer(leader)
	}
	require.Less(t, c.status(leader).AcceptedTicket, uint64(smallBlock))
	released.Store(true)
	c.await("it takes traffic again", func() bool { return p.offer(leader) == nil })
}
