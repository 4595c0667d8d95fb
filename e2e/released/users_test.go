package released

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// Archives from a1dfb71 on also have a trading key with an order, and a clerk's files with their journals.
const (
	clerksFolder = "clerk"
	tradersOrder = 77
)

// Every row has an amount of its own, in cents from 1 to clerksRows.
var clerksFiles = map[string]string{
	"paid.csv":        "account,amount,asset,reference\n0,0.01,USD,INV-1\n0,0.02,USD,März 2\n0,0.03,USD,\n",
	"interrupted.csv": "account,amount,asset,reference\n0,0.04,USD,INV-4\n0,0.05,USD,\n",
}

const clerksRows = 5

// trader signs with the key that the buyer added for trading only.
func (c *cluster) trader() *client.Signer {
	entry, err := c.client.KeyIn(c.ctx, addressOf("trader"), c.key("buyer").Account)
	c.check(err)
	signer, err := c.client.SignerFor(c.ctx, keyOf("trader"), entry)
	c.check(err)
	return signer
}

func (c *cluster) pay(binary, file string) *exec.Cmd {
	command := exec.CommandContext(c.ctx, binary, "pay", "--network", c.Dir, "--key", "clerk.key", file)
	command.Dir = filepath.Join(c.Dir, clerksFolder)
	return command
}

var ifPaid = regexp.MustCompile(`paid:\w+`)

// answerDoubts says that each file's last row is paid. It has no reference, so this build asks.
func (c *cluster) answerDoubts(binary string, files ...string) {
	for _, file := range files {
		rows := clerksFiles[file]
		output, err := c.pay(binary, file).CombinedOutput()
		require.Error(c.t, err)
		require.Regexp(c.t, `(?s)the same was paid under.*All 1 are in`, string(output))
		answered := strings.Replace(strings.ReplaceAll(rows, "\n", ",\n"), "reference,", "reference,answer", 1)
		c.check(os.WriteFile(filepath.Join(c.Dir, clerksFolder, file), []byte(strings.TrimSpace(answered)+ifPaid.FindString(string(output))+"\n"), 0o644))
	}
}

// wantPaidOnce gives both of the clerk's files to this build.
func (c *cluster) wantPaidOnce(binary string) {
	for file := range clerksFiles {
		output, err := c.pay(binary, file).CombinedOutput()
		require.NoError(c.t, err, "%s: %s", file, output)
	}
	clerk := c.signer("clerk")
	defer clerk.Close()
	c.do(clerk, client.Transfer(0, usd, clerksRows+1)) // so that the statement has all that was accepted
	var debits, want []uint64
	for page, err := range c.client.Statement(c.ctx, c.key("clerk").Account, nil) {
		c.check(err)
		for _, line := range page.Lines {
			if line.Debit > 0 && line.Debit <= clerksRows {
				debits = append(debits, line.Debit)
			}
		}
	}
	for cents := range uint64(clerksRows) {
		want = append(want, cents+1)
	}
	require.Equal(c.t, want, debits)
}

// wantEdition0sPaymentDoubted gives pay an invoice for the cent that the archive's payer sent before there were references.
func (c *cluster) wantEdition0sPaymentDoubted() {
	c.check(keyfile.Write(filepath.Join(c.Dir, "payer.key"), keyOf("payer")))
	c.check(os.WriteFile(filepath.Join(c.Dir, "old.csv"), []byte("account,amount,asset,reference\n0,0.01,USD,INV-0\n0,0.09,USD,INV-9\n"), 0o644))
	output, err := c.try("pay", "--key", "payer.key", "old.csv")
	require.EqualError(c.t, err, "exit status 2", output)
	require.Regexp(c.t, `(?s)row 2: .*had no references.*the same was paid with none.*All 1 are in`, output)
}
