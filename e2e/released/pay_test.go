package released

import (
	"context"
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

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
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

// A transfer with no reference lands long after the upgrade, as one does that waited out an outage or comes from an earlier release.
func TestRowsPaidAcrossTheUpgradeAreNotPaidAgain(t *testing.T) {
	t.Parallel()
	const payee, window, lateBlocks = 0, 60, 110
	g, binary := devnet.Sample(devnettest.BlockTime), devnettest.Binary(t)
	g.Image = machine.Editions()[0].Hash()
	g.Limits.InboxBlocks = 8
	g.Game = g.Game.Shortened(window, game.Ledger{Slots: g.Limits.GameLane.Slots, Validators: 1, BatchBlocks: g.Limits.BatchBlocks})
	c := &cluster{Cluster: devnettest.Start(t, patience, devnet.Options{Genesis: g, Binary: binary, Ledgers: 1, Sequencers: 1, Verifiers: 1}), t: t, http: serve.NewClient()}
	c.ctx = c.Context()
	var err error
	c.client, err = client.New(c.Network)
	c.check(err)
	defer c.client.Close()
	c.join("payer", usd).Close()
	payer := c.key("payer")
	pay := func(through *client.Client, key string, cents int, more ...string) error {
		path := filepath.Join(t.TempDir(), "rows.csv")
		c.check(os.WriteFile(path, fmt.Appendf(nil, "account,amount,asset,reference\n%d,0.%d,USD,INV-%[2]d\n%s", payee, cents, strings.Join(more, "")), 0o600))
		entry, err := through.KeyIn(c.ctx, addressOf(key), payer.Account)
		c.check(err)
		run := &payrun.Run{Client: through, Journal: path + ".journal"}
		run.Signer, err = through.SignerFor(c.ctx, keyOf(key), entry)
		c.check(err)
		defer run.Signer.Close()
		run.File, err = payrun.Read(path, 0, c.Genesis.Assets, "")
		c.check(err)
		return run.Pay(c.ctx, false)
	}
	c.outcome(payer, 0, client.AddKey(addressOf("colleague"), false))
	c.check(pay(c.client, "payer", 11))
	c.decreeUpgrade(c.Dir, binary)
	c.until("the upgrade is well past", func(context.Context) bool {
		rules := c.references(payer.Account, "any")
		return rules.RulesEdition == 1 && rules.Position.Height > rules.UpgradedHeight+lateBlocks
	})
	assert.ErrorContains(t, pay(c.client, "payer", 11), "0.11 USD to account 0 was paid", "before the upgrade")
	single := payrun.Single{Client: c.client, Payer: payer.Account, Payment: payrun.Payment{Account: payee, Asset: usd, Amount: 11}, Typed: "INV-11"}
	assert.ErrorIs(t, single.Check(c.ctx), payrun.ErrMayBePaid, "nor by transfer")
	single.Since = &c.references(payer.Account, "any").Position.Transactions
	assert.NoError(t, single.Check(c.ctx), "unless the user vouches for it")
	single.Since, single.Amount = nil, 10
	assert.NoError(t, single.Check(c.ctx), "another amount")

	c.outcome(payer, 0, client.Transfer(payee, usd, 12))
	assert.ErrorContains(t, pay(c.client, "payer", 12), "0.12 USD to account 0 was paid", "after it")

	network := *c.Network
	network.Sequencers = []string{c.beforeSubmit(1, func() { c.submit(payer, 0, client.Transfer(payee, usd, 13)) })}
	detour, err := client.New(&network)
	c.check(err)
	defer detour.Close()
	assert.ErrorContains(t, pay(detour, "payer", 13), "0.13 USD to account 0 was paid", "after the run's checks")

	assert.ErrorContains(t, pay(c.client, "colleague", 14), "use the oldest key", "unseen by another key")
	c.check(pay(c.client, "payer", 15))
	c.outcome(payer, 0, client.Nothing())
	require.Equal(t, "INV-15", c.lastLine(payer.Account).Reference)

	both := pay(c.client, "payer", 11, "0,0.15,USD,INV/15\n")
	assert.ErrorContains(t, both, `under "INV-15"`)
	assert.ErrorContains(t, both, "0.11 USD to account 0 was paid", "another doubt must not hide it")
}
