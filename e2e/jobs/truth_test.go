package jobs

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
)

func TestCommandsDoWhatTheyReport(t *testing.T) {
	w := found(t)
	t.Run("outputs spare keys", w.outputsSpareKeys)
	t.Run("a key added again", w.keyAddedAgain)
	t.Run("a key with two numbers", w.keyAddedTwice)
	t.Run("deposits for other keys", w.depositsForOtherKeys)
	t.Run("additions to a proof", w.additionsToAProof)
	t.Run("files named alike", w.filesNamedAlike)
	t.Run("rows that lost their references", w.lostReferences)
	t.Run("a second watch", w.secondWatch)
}

func (w *world) outputsSpareKeys(t *testing.T) {
	since, key := w.now(t), w.read(t, "4.key")
	w.write(t, "one.csv", heading+"10,1,USD,one\n")
	for _, line := range []string{"statement --account 3 --out", "proof get --account 3 --out", "pay --key 3.key one.csv --results"} {
		w.run(t, 2, line+" 4.key", "holds a private key")
		require.Equal(t, key, w.read(t, "4.key"))
	}
	w.payFile(t, 2, "escape.csv", heading+"10,1,USD,a\x1b[2Kb\n", "control character")
	w.wantPaidOnce(t, since, nil)
}

// changeKeys runs a command, and waits until every verifier shows its effect.
func (w *world) changeKeys(t *testing.T, line string, wants ...string) {
	t.Helper()
	w.run(t, 0, line, wants...)
	w.syncVerifiers(t)
}

func (w *world) keyAddedAgain(t *testing.T) {
	bot, heir := w.run(t, 0, "key new bot.key"), w.run(t, 0, "key new heir.key")
	w.changeKeys(t, "key add --key 1.key --full-rights "+bot)
	w.changeKeys(t, "key add --no-limit --key 1.key "+heir)
	for line, cause := range map[string]string{
		"--no-limit " + bot: "already has full rights", "--no-limit " + w.run(t, 0, "key show 1.key"): "already has full rights",
		"--full-rights " + heir: "already has the right to trade",
	} {
		w.run(t, 2, "key add --key 1.key "+line, cause)
	}
	w.changeKeys(t, "key revoke --key 1.key "+bot)
	w.changeKeys(t, "key add --no-limit --key 1.key "+bot, "and no other")
	w.run(t, 5, "transfer --key bot.key --account 1 --to 10 1 USD", "not_allowed")
}

func (w *world) keyAddedTwice(t *testing.T) { // RU500
	add := "key add --key 1.key --full-rights " + w.run(t, 0, "key new twice.key")
	w.changeKeys(t, add)
	w.changeKeys(t, add)
	revoke := fmt.Sprint("key revoke --key 1.key ", w.addedSigner(t, "twice.key", 1).Key)
	w.changeKeys(t, revoke, "is revoked")
	w.run(t, 8, "transfer --key twice.key --account 1 --to 10 1 USD", "revoked")

	w.changeKeys(t, add)
	w.changeKeys(t, revoke, "It also worked under another number") // RU540
	w.run(t, 8, "transfer --key twice.key --account 1 --to 10 1 USD", "revoked")
}

func (w *world) depositsForOtherKeys(t *testing.T) {
	const deposit = "deposit --from .quayside/faucet.key 7 USD --key "
	w.changeKeys(t, "key add --no-limit --key 2.key "+w.run(t, 0, "key new trader.key"))
	w.run(t, 2, deposit+"trader.key", "--account 2", "--open")

	w.changeKeys(t, "key add --key 4.key --full-rights "+w.run(t, 0, "key new successor.key"))
	w.changeKeys(t, "key revoke --key successor.key --account 4 "+w.run(t, 0, "key show 4.key"))
	w.run(t, 8, deposit+"4.key --open", "was revoked")
	_, err := w.DepositTo(w.ctx, w.cluster.Faucet, client.AddressOf(keyOf(carrier)), usd, 700)
	require.ErrorIs(t, err, client.ErrRevoked)

	t.Setenv("QUAYSIDE_ACCOUNT", "2")
	w.run(t, 0, deposit+"trader.key", "into account 2D.")
	w.run(t, 0, "balance --key trader.key", "Account 2D,")
	w.run(t, 0, "balance --key 3.key --account 1", "Account 1C,")
	w.run(t, 8, "statement --key 3.key", "QUAYSIDE_ACCOUNT is set")
	t.Setenv("QUAYSIDE_KEY", "3.key")
	w.run(t, 0, "balance", "Account 2D,")
	w.run(t, 2, deposit+"trader.key --open --account 2", "together")
	w.run(t, 0, deposit+"trader.key --open", fmt.Sprintf("into account %s.", client.FormatAccount(uint64(w.accounts))))
	check(t, os.Unsetenv("QUAYSIDE_ACCOUNT"))
	w.run(t, 2, deposit+"trader.key", "--account 2", "--open") // its thief could have opened that
}

func (w *world) additionsToAProof(t *testing.T) {
	w.run(t, 0, "proof get --account 10 --out proof.json")
	w.run(t, 0, "proof check proof.json", "on a devnet")
	proof := w.read(t, "proof.json")
	for _, forged := range []string{
		proof + `{"balances": [{"asset": "USD", "available": "9000000.00"}]}`,
		strings.Replace(proof, `"account": 10`, `"account": 3, "ACCOUNT": 10`, 1),
		strings.Replace(proof, `"account": 10`, `"account": 3, "account": 10`, 1),
		strings.Replace(proof, `"sealed_at": `, `"sealed_at": 99, "ſealed_at": `, 1),
	} {
		w.write(t, "forged.json", forged)
		w.run(t, 9, "proof check forged.json")
	}
}

func (w *world) filesNamedAlike(t *testing.T) {
	since := w.now(t)
	const rows = bare + "11,500.00,USD\n"
	w.payFile(t, 0, "retainers.2027.01", rows)
	results := must(filepath.Glob(filepath.Join(w.dir, "retainers.*.results.csv")))(t)
	require.Len(t, results, 1)
	january := must(os.ReadFile(results[0]))(t)

	// Files that were unpacked together have one time.
	w.write(t, "retainers.2027.02", rows)
	modified := must(os.Stat(filepath.Join(w.dir, "retainers.2027.01")))(t).ModTime()
	check(t, os.Chtimes(filepath.Join(w.dir, "retainers.2027.02"), modified, modified))
	w.run(t, 2, "pay --key 3.key retainers.2027.02", mayBePaid)
	w.run(t, 2, "pay --key 3.key retainers.2027.02 --journal retainers.2027.01.journal", mayBePaid)
	w.answer(t, "retainers.2027.02")
	w.run(t, 0, "pay --key 3.key retainers.2027.02", "1 of 1 rows are paid.")
	require.Equal(t, january, must(os.ReadFile(results[0]))(t))
	w.wantPaidOnce(t, since, map[uint64]uint64{11: 100_000})
}

func (w *world) lostReferences(t *testing.T) {
	since := w.now(t)
	w.payFile(t, 0, "invoices.csv", heading+"13,6,USD,INV-13\n")
	w.payFile(t, 2, "invoices.csv", bare+"13,6,USD\n", "it has no reference", "changed or gone")
	w.payFile(t, 2, "copy.csv", bare+"13,6,USD\n", "it has no reference")
	w.wantPaidOnce(t, since, map[uint64]uint64{13: 600})
}

func (w *world) secondWatch(t *testing.T) {
	const watch = "watch --network .quayside --dir home --listen 127.0.0.1:0"
	first := w.command(watch + " --key 2.key")
	output := must(first.StdoutPipe())(t)
	first.Stderr = first.Stdout
	check(t, first.Start())
	defer func() {
		_ = first.Process.Kill()
		_, _ = io.Copy(io.Discard, output)
		_ = first.Wait()
	}()
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.Contains(lines.Text(), "In step"); {
		t.Log(lines.Text())
	}
	settings := w.read(t, "home/node.toml")
	w.run(t, 1, watch, "in use")
	require.Equal(t, settings, w.read(t, "home/node.toml"))
	require.Equal(t, w.read(t, "2.key"), w.read(t, "home/node.key"))
}
