package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

// The pause outlasts the chunks' receipts, and their leader. The audit then requires every ticket to be posted, in order.
func TestWhatWasAcceptedOutlastsALongPause(t *testing.T) {
	t.Parallel()
	c := startCluster(t, pausing)
	up := c.ledger.Client()
	height := func() uint64 { return must(up.Cursors(t.Context())).Height }
	decree := func(d *ledger.Decree) {
		d.Votes = []ledger.Vote{d.Vote(validatortest.Keys(1)[0], c.record.chain)}
		c.sendToLedger("rich", d)
	}
	c.post(0, c.pay(3, 0)) // with no verifier its batch is never final, so the pause cannot end
	c.ledgerLinks(severed)
	for sequence := range uint64(5) {
		c.accept(0, c.pay(1, sequence), c.pay(2, sequence))
	}
	pause := height() + 2*c.genesis.Game.Window + 200
	decree(&ledger.Decree{Action: ledger.ScheduleUpgrade, Upgrade: ledger.Upgrade{Image: afterPausing, Height: pause}})
	for at := height(); at <= pause; at = height() {
		c.await("there is another block", func() bool { return height() > at })
	}
	c.ledgerLinks(passing)
	c.awaitHeight(0, height()+2*ledger.ReceiptBlocks)
	for i := range c.members { // one of them leads
		c.stop(i)
		c.start(i)
		c.awaitProblem(i, "upgrade")
		c.await("it has a leader", func() bool { return c.status(i).Leader != "" })
	}
	c.awaitHeight(0, height()+2*ledger.ReceiptBlocks)
	require.Equal(t, uint64(1), c.status(0).Posted.GetTicket(), "the pause held nothing back")
	decree(&ledger.Decree{Serial: 1, Action: ledger.CancelUpgrade})
	require.Equal(t, uint64(11), c.awaitOneLog().Ticket)
}

var afterPausing = retired.Images()[2].Hash

// pausing is a chain of edition 1, whose upgrade pauses data until every batch is final. With no verifier that is for ever.
func pausing(g *genesis.Genesis) { g.BlockMillis, g.Image = 20, retired.Images()[1].Hash }
