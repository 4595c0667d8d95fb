package released

import (
	"context"
	"encoding/csv"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// Archives from 80eb7e1 on also have a desk. It issues a listed asset, whose market has fees, and offers it with a limited key.
// It has paid an invoice with aliases, and sold a withdrawal that is not final. One ledger node has an archive, and there is a backup.
const (
	listedMarket = "SHA-MAR27-USD"
	listedPrice  = 200
	backupFile   = "ledger.tar"
)

func TestAChainOfEdition2OpensWholeAndKeepsItsListingsGrantsAndSales(t *testing.T) {
	t.Parallel()
	dir, binary := t.TempDir(), devnettest.Binary(t)
	was := unpack(t, "testdata/80eb7e1"+archiveSuffix, dir)
	c := open(t, dir, binary)
	c.wantBlocks(was)
	c.start(deploy.Verifier, deploy.Ledger)
	c.wantAnswers(was)
	c.wantProofs(was)
	c.start(deploy.Sequencer)
	c.wantUnposted(was)
	c.answerDoubts(binary, "paid.csv", "interrupted.csv")
	c.wantPaidOnce(binary)
	c.wantTheFirstFeesCollected()
	c.wantTheDesksTerms(1)
	require.EqualValues(t, 2, c.sequencerStatus().RulesEdition)
	c.decreeUpgrade()
	c.wantFinality(was)
	c.wantDuelWon(was)
	sold, err := c.client.Withdrawal(c.ctx, was.Withdrawals-1)
	c.check(err)
	require.Equal(t, []any{true, addressOf("provider").String()}, []any{sold.Paid, sold.GetSale().GetBuyer()})

	c.until("the new rules are in force", func(context.Context) bool { return c.references(0, "any").RulesEdition == 3 })
	c.wantPaidOnce(binary)
	c.wantOldOrdersTrade()
	c.wantTheDesksTerms(2)
	was.Withdrawals++
	c.wantFinality(was)
}

func TestABackupOfEdition2Restores(t *testing.T) { restoreTheBackup(t, "80eb7e1") }

func restoreTheBackup(t *testing.T, release string) {
	t.Parallel()
	dir := t.TempDir()
	was := unpack(t, "testdata/"+release+archiveSuffix, dir)
	c := open(t, dir, devnettest.Binary(t))
	for _, node := range c.Of(deploy.Ledger) {
		c.check(os.RemoveAll(filepath.Join(node.Home, "data")))
	}
	c.run("check-backup", backupFile)
	c.run("act", "--all", dir, "--backup", backupFile, "--yes")
	c.start(deploy.Verifier, deploy.Ledger, deploy.Sequencer)
	c.wantTheInvoicePaid()
	balance, err := c.try("balance", "--key", "desk.key")
	require.NoError(t, err, balance)
	require.Contains(t, balance, "SHA-MAR27")
	require.Equal(t, was.Archived[1], c.blockID(c.Of(deploy.Ledger)[1], 1))
}

// released runs a line of the release's own command in the cluster's folder.
func (c *cluster) released(ctx context.Context, format string, args ...any) *exec.Cmd {
	line := csv.NewReader(strings.NewReader(fmt.Sprintf(format, args...)))
	line.Comma = ' '
	words, err := line.Read()
	c.check(err)
	command := exec.CommandContext(ctx, *release, words...)
	command.Dir, command.Env = c.Dir, append(command.Environ(), "QUAYSIDE_NETWORK="+c.Dir)
	return command
}

func (c *cluster) runReleased(format string, args ...any) {
	c.t.Helper()
	output, err := c.released(c.ctx, format, args...).CombinedOutput()
	require.NoError(c.t, err, "%s: %s", format, output)
}

func (c *cluster) openTheDesk() {
	for _, name := range []string{"desk", "quoter", "provider"} {
		c.check(keyfile.Write(filepath.Join(c.Dir, name+".key"), keyOf(name)))
		c.check(c.client.LedgerSend(c.ctx, c.Faucet, addressOf(name), usd, 1_000_000))
	}
	c.join("desk", usd).Close()
	c.runReleased("asset add SHA-MAR27 --issuer %s --key admin.key", addressOf("desk").Checksummed())
	c.runReleased("market add %s --base SHA-MAR27 --quote USD --tick 0.01 --key admin.key", listedMarket)
	c.runReleased("market fees %s --maker 0.5%% --taker 1%% --account 0 --key admin.key", listedMarket)
	c.runReleased("asset issue 5000 SHA-MAR27 --key desk.key")
	c.runReleased("deposit 5000 SHA-MAR27 --key desk.key")
	c.runReleased(`key add %s --max-loss "10 USD" --at %s=2.00 --key desk.key`, addressOf("quoter").Checksummed(), listedMarket)
	c.runReleased("order place sell 40 %s --price 2.00 --key quoter.key --account %d", listedMarket, c.key("desk").Account)
	c.runReleased("transfer 3.00 USD --to 0 --reference Inv-0042 --key desk.key")
}

func (c *cluster) buyFromTheDesk(id uint32) client.Op {
	catalog, err := c.client.Catalog(c.ctx)
	c.check(err)
	return client.Place(client.Order{Market: uint16(len(catalog.Markets) - 1), ID: id, Side: client.Buy, Price: listedPrice, Lots: 5})
}

func (c *cluster) sellAWithdrawal() {
	buying, stop := context.WithCancel(c.ctx)
	provider := c.released(buying, `provide --key provider.key --verifier %s --limit "5000 USD" --listen 127.0.0.1:0`, c.Verifiers[0])
	c.check(provider.Start())
	c.until("the provider quotes", func(ctx context.Context) bool {
		return c.released(ctx, "withdraw 100 USD --fast --quote --key desk.key").Run() == nil
	})
	c.runReleased("withdraw 100 USD --fast --key desk.key")
	stop()
	require.Error(c.t, provider.Wait())
}

func (c *cluster) wantTheInvoicePaid() {
	before := c.lastLine(c.key("desk").Account)
	output, err := c.try("transfer", "3.00", "USD", "--to", "0", "--reference", "INV-0042", "--key", "desk.key")
	require.Error(c.t, err, output)
	require.Contains(c.t, output, "Inv-0042")
	require.Equal(c.t, text(before), text(c.lastLine(c.key("desk").Account)))
}

// wantTheFirstFeesCollected looks for both sides' fees from the archive's one trade, which a sequencer collects when it likes.
func (c *cluster) wantTheFirstFeesCollected() {
	c.until("the fees have reached their account", func(ctx context.Context) bool {
		page, err := c.verifier().GetStatement(ctx, &api.GetStatementRequest{Latest: true, Limit: 100})
		return err == nil && slices.ContainsFunc(page.Lines, func(l *api.StatementLine) bool { return l.Credit == 5*listedPrice*15/1000 })
	})
}

// wantTheDesksTerms tries its invoice again, goes past its grant, and pays its market's fee.
func (c *cluster) wantTheDesksTerms(round uint32) {
	c.wantTheInvoicePaid()
	output, err := c.try("order", "place", "sell", "9", listedMarket, "--price", "0.01", "--key", "quoter.key", "--account", fmt.Sprint(c.key("desk").Account))
	require.Error(c.t, err, output)
	require.Contains(c.t, output, "over_budget")

	buyer := c.signer("late")
	defer buyer.Close()
	before, err := c.client.Account(c.ctx, c.key("late").Account)
	c.check(err)
	c.until("the desk's offer trades", func(ctx context.Context) bool {
		tx, err := buyer.Do(ctx, c.buyFromTheDesk(100+round))
		if err != nil {
			require.Equal(c.t, "reopening", tx.GetOperations()[0].GetOutcome())
		}
		return err == nil
	})
	after, err := c.client.Account(c.ctx, c.key("late").Account)
	c.check(err)
	require.EqualValues(c.t, 5*listedPrice*101/100, before.Balances[usd].Available-after.Balances[usd].Available)
}
