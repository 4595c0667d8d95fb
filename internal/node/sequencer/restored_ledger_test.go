package sequencer

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
)

// The ledger goes back to before a payment, and one sequencer keeps its log.
func TestALogFromBeforeTheLedgersRestoreTakesNothingAndSaysWhy(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.ledger.Stop(0)
	backup := filepath.Join(t.TempDir(), "data")
	check(os.CopyFS(backup, os.DirFS(c.ledger.Data(0))))
	c.ledger.Restart(0)
	lost := c.pay(1, 0)
	ticket := c.post(0, lost)[0].Ticket
	c.await("s2 knows it to be posted", func() bool { return c.status(2).Posted.GetTicket() >= ticket })

	c.stop(0, 1, 2)
	c.ledger.Stop(0)
	check(os.RemoveAll(c.ledger.Data(0)))
	check(os.CopyFS(c.ledger.Data(0), os.DirFS(backup)))
	c.record = newRecord(c.record.chain) // its audit rightly fails a loss
	c.ledger.Restart(0)
	c.wipe(0, 1)
	check(os.RemoveAll(filepath.Join(c.data(2), "posted.checkpoint"))) // or it would stop when the ledger gets there
	c.start(0, 1, 2)
	for i := range c.members {
		c.awaitProblem(i, "they must declare that with `quayside act`")
		require.False(t, c.status(i).Ready)
	}
	for _, receipt := range c.record.submit(c.members[0], false, lost, c.pay(2, 0)).Receipts {
		require.NotContains(t, []api.Receipt_Status{api.Receipt_ACCEPTED, api.Receipt_POSTED, api.Receipt_USED}, receipt.Status)
	}

	c.stop(0, 1, 2)
	c.wipe(0, 1, 2)
	c.start(0, 1, 2)
	require.Equal(t, api.Receipt_POSTED, c.post(0, lost)[0].Status)
}

// The ledger stands still after its restore, as it does while the verifiers replay, so no block can show the loss.
func TestSequencersLeftRunningVouchForNothingThatTheLedgerLacks(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	sequencers, gateway := c.members[:3], c.startGateway("gateway")
	lost := c.pay(1, 0)
	c.post(gateway, lost)
	c.await("the gateway has the mark", func() bool { return c.status(gateway).Posted.GetTicket() > 0 })
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewLedgerServiceHandler(&emptyLedger{chain: c.genesis.ID()}))
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	c.ledger.Stop(0)
	check(server.Listener.Close())
	server.Listener = must(net.Listen("tcp", c.ledger.Addresses[0]))
	server.Start()
	defer server.Close()

	for i := range sequencers {
		c.awaitProblem(i, "they must declare that with `quayside act`")
	}
	for i, m := range sequencers {
		require.False(t, c.status(i).Ready)
		require.Zero(t, c.status(i).Posted.GetTicket())
		for _, receipt := range c.record.submit(m, false, lost, c.pay(2, 0)).Receipts {
			require.Equal(t, api.Refusal_UNAVAILABLE, receipt.Refusal.GetCode(), receipt)
		}
		marks := must(m.WatchPosted(t.Context(), &api.WatchPostedRequest{}))
		require.False(t, marks.Receive(), marks.Msg())
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(marks.Err()))
		c.await("it takes no work from gateways or peers", func() bool {
			return strings.Contains(strings.Join(c.status(i).Problems, " "), "is not taking transactions")
		})
	}

	c.await("the gateway shows no mark", func() bool { mark := c.status(gateway).Posted; return mark != nil && mark.Ticket == 0 })
	c.stop(2)
	c.start(2)
	c.await("a node that has restarted has its log", func() bool { return c.status(2).AcceptedTicket > 0 })
	require.Zero(t, c.status(2).Posted.GetTicket())

	check(server.Listener.Close()) // first, since the sequencers dial again at once
	server.CloseClientConnections()
	server.Close()
	c.ledger.Restart(0) // the true disk turns up
	c.awaitReady(0, 1, 2)
	c.post(0, lost, c.pay(2, 0))
}

// emptyLedger is a ledger node that has no block, and makes none.
type emptyLedger struct {
	apiconnect.UnimplementedLedgerServiceHandler
	chain frame.ChainID
}

func (l *emptyLedger) GetStatus(context.Context, *api.LedgerGetStatusRequest) (*api.LedgerGetStatusResponse, error) {
	return &api.LedgerGetStatusResponse{ChainId: l.chain[:]}, nil
}
