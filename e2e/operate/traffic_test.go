package operate

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
	"github.com/tidewell/quayside/internal/user/network"
)

const (
	usd            = 0
	feeAccount     = 0
	payee          = 1
	payers         = 4 // the accounts after it
	paymentsAPayer = 100
)

// traffic is a steady flow of one-cent payments, 400 a second, which no fault slows down.
type traffic struct {
	*site
	opening uint64 // the payee's cents
	sent    atomic.Uint64
	posted  atomic.Uint64
	stop    func()
}

func (s *site) pay() *traffic {
	s.t.Helper()
	return s.payThrough(s.dial())
}

func (s *site) payThrough(c *client.Client) *traffic {
	s.t.Helper()
	tr := &traffic{site: s, opening: s.cents(s.client, payee)}
	var flows sync.WaitGroup
	done := make(chan struct{})
	tr.stop = sync.OnceFunc(func() {
		close(done)
		flows.Wait()
	})
	s.t.Cleanup(func() {
		if s.t.Failed() {
			c.Close()
		}
		tr.stop()
	})
	for i := range uint64(payers) {
		signer, err := c.Signer(s.ctx, seeded.PrivateKey(loadSeed, payee+1+i))
		require.NoError(s.t, err)
		inFlight := make(chan *client.Sent, paymentsAPayer*int(patience.Seconds()))
		flows.Go(func() { tr.send(signer, inFlight, done) })
		flows.Go(func() { tr.confirm(inFlight) })
	}
	return tr
}

func (tr *traffic) send(signer *client.Signer, inFlight chan<- *client.Sent, done <-chan struct{}) {
	defer close(inFlight)
	for tick := time.Tick(time.Second / paymentsAPayer); ; {
		select {
		case <-tick:
		case <-done:
			return
		}
		sent, err := signer.Send(tr.ctx, client.Transfer(payee, usd, 1))
		if err != nil {
			tr.t.Error(err)
			return
		}
		tr.sent.Add(1)
		inFlight <- sent
	}
}

func (tr *traffic) confirm(inFlight <-chan *client.Sent) {
	for sent := range inFlight {
		if err := sent.Posted(tr.ctx); err != nil {
			tr.t.Error(err)
			return
		}
		tr.posted.Add(1)
	}
}

// flows waits until more payments are posted than have been sent so far.
func (tr *traffic) flows() {
	tr.t.Helper()
	sent := tr.sent.Load()
	tr.until("new payments are posted", func() bool { return tr.posted.Load() > sent })
}

// finish checks that every payment was posted, and was paid once by every verifier's books.
func (tr *traffic) finish() {
	tr.t.Helper()
	tr.flows()
	tr.stop()
	require.Equal(tr.t, tr.sent.Load(), tr.posted.Load())
	tr.t.Logf("%d payments", tr.sent.Load())
	height := tr.settle().Height
	n, err := network.Load(tr.path("cluster"))
	require.NoError(tr.t, err)
	for _, address := range n.Verifiers {
		require.Equal(tr.t, tr.opening+tr.sent.Load(), tr.cents(tr.reader(address, height), payee), address)
	}
}

// reader returns a client of one verifier, once that has replayed a block.
func (s *site) reader(address string, height uint64) *client.Client {
	s.t.Helper()
	c, err := client.New(&client.Network{Genesis: s.Genesis, Ledger: s.Ledger, Verifiers: []string{address}, Roots: s.Roots})
	require.NoError(s.t, err)
	s.t.Cleanup(c.Close)
	s.until(address+" has caught up", func() bool { return s.account(c, payee).Position.Height >= height })
	return c
}

func (s *site) account(c *client.Client, number uint64) *api.GetAccountResponse {
	s.t.Helper()
	account, err := c.Account(s.ctx, number)
	require.NoError(s.t, err)
	return account
}

func (s *site) cents(c *client.Client, number uint64) uint64 {
	s.t.Helper()
	return s.account(c, number).Balances[usd].Available
}
