package released

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/payrun"
)

// Another user of the key pays a file's last row just after the run's first transaction.
func TestARunOnEdition0StopsWhereAnotherTookItsNumber(t *testing.T) {
	t.Parallel()
	const rows, payee = 3 * client.MaxOps, 0
	dir := t.TempDir()
	unpack(t, "testdata/0.1.0"+archiveSuffix, dir)
	c := open(t, dir, devnettest.Binary(t))
	c.start(deploy.Verifier, deploy.Ledger, deploy.Sequencer)
	payer := c.key("payer")
	rival := client.Transfer(payee, usd, 2)
	c.outcome(payer, 0, client.Nothing()) // after what the archive has left unposted
	rules, err := c.client.References(c.ctx, payer.Account, nil)
	c.check(err)
	since := rules.Position.Transactions

	network := c.Network
	network.Sequencers = []string{c.beforeSubmit(2, func() { c.submit(payer, 0, rival) })}
	detour, err := client.New(network)
	c.check(err)
	defer detour.Close()
	run := &payrun.Run{Client: detour, Journal: filepath.Join(dir, "rows.journal"), Since: &since}
	run.Signer, err = detour.Signer(c.ctx, keyOf("payer"))
	c.check(err)
	path := filepath.Join(dir, "rows.csv")
	text := "account,amount,asset\n" + strings.Repeat(fmt.Sprintf("%d,0.01,USD\n", payee), rows-1) + fmt.Sprintf("%d,0.02,USD\n", payee)
	c.check(os.WriteFile(path, []byte(text), 0o600))
	run.File, err = payrun.Read(path, 0, c.Genesis.Assets, "")
	c.check(err)
	failure := run.Pay(c.ctx, false)

	c.outcome(payer, 0, client.Nothing()) // so that the statement has all that was accepted
	paid := 0
	for page, err := range c.client.Statement(c.ctx, payer.Account, &since) {
		c.check(err)
		for _, line := range page.Lines {
			if line.Debit == rival.Amount {
				paid++
			}
		}
	}
	require.Equal(t, 1, paid, "payments of the last row; the run said %v", failure)
	require.True(t, errors.Is(failure, payrun.ErrRefused), "%v", failure)
}

// beforeSubmit returns the address of a way to a sequencer, on which the nth Submit waits for interfere.
func (c *cluster) beforeSubmit(n int32, interfere func()) string {
	target, err := url.Parse(serve.URL(c.Sequencers[0]))
	c.check(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = c.http.Transport
	var calls atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == apiconnect.SequencerServiceSubmitProcedure && calls.Add(1) == n {
			interfere()
		}
		proxy.ServeHTTP(w, r)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	c.t.Cleanup(server.Close)
	return server.URL
}
