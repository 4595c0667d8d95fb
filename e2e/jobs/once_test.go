package jobs

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/user/amount"
)

const bare = "account,amount,asset\n"

// payFile saves a file and has the house pay it. Command starts with the file's name.
func (w *world) payFile(t *testing.T, code int, command, text string, wants ...string) {
	t.Helper()
	w.write(t, strings.Fields(command)[0], text)
	w.run(t, code, "pay --key 3.key "+command, wants...)
}

// otherFolders pays parts of a file again, under other names and so with no journal.
func (w *world) otherFolders(t *testing.T) {
	since := w.now(t)
	rows, owed := payroll(3000)
	w.payFile(t, 0, "all.csv", heading+strings.Join(rows, ""))
	part := rows[:len(rows)*2/5]
	w.payFile(t, 0, "part.csv", heading+strings.Join(part, ""), amount.Count(len(part))+" of them before")
	w.payFile(t, 0, "results.csv", w.read(t, "all.results.csv"), amount.Count(len(rows))+" of them before")
	w.payFile(t, 2, "memo.csv", "account,amount,asset,memo\n"+rows[len(rows)-1], `not read: ["memo"]`, "it has no reference")
	w.wantPaidOnce(t, since, owed)
}

// twoKeys pays one file from two machines at once, each with its own key and its own order of rows.
func (w *world) twoKeys(t *testing.T) {
	w.run(t, 0, "key add --key 3.key --full-rights "+w.run(t, 0, "key new second.key"))
	since, owed := w.now(t), map[uint64]uint64{}
	var rows []string
	for account := uint64(1000); account < 1900; account++ {
		reference := []string{fmt.Sprint("race ", account), "Retainer"}[account%2]
		rows, owed[account] = append(rows, fmt.Sprintf("%d,4.44,USD,%s\n", account, reference)), 444
	}
	w.write(t, "first.csv", heading+strings.Join(rows, ""))
	slices.Reverse(rows)
	w.write(t, "second.csv", heading+strings.Join(rows, ""))
	var both sync.WaitGroup
	both.Go(func() { w.run(t, 0, "pay --key 3.key first.csv", "900 of 900 rows are paid") })
	both.Go(func() { w.run(t, 0, "pay --key second.key --account 3 second.csv", "900 of 900 rows are paid") })
	both.Wait()
	w.wantPaidOnce(t, since, owed)
}

// nextMonth pays files with no references, or with one for all, that equal earlier ones in part.
func (w *world) nextMonth(t *testing.T) {
	since := w.now(t)
	const january, february = bare + "20,500.00,USD\n21,750.00,USD\n", bare + "20,500.00,USD\n21,750.00,USD\n22,100.00,USD\n"
	w.payFile(t, 0, "retainers.csv", january, "2 of 2 rows are paid.")
	w.run(t, 0, "pay --key 3.key retainers.csv", "2 of them before")
	w.payFile(t, 2, "retainers.csv", january, "row 2: 500.00 USD to account 20C: it has no reference")
	w.payFile(t, 2, "elsewhere.csv", january, "All 2 are in")
	w.payFile(t, 2, "retainers.csv", bare+"23,500.00,USD\n21,750.00,USD\n", "All 2 are in")
	w.payFile(t, 2, "retainers.csv", bare+"23,500.00,USD\n", "now changed or gone")
	w.payFile(t, 2, "retainers.csv", heading+"20,500.00,USD,added later\n", "changed or gone")
	w.payFile(t, 2, "retainers.csv", february, "All 2 are in")
	w.answer(t, "retainers.csv")
	w.run(t, 0, "pay --key 3.key retainers.csv", "3 of 3 rows are paid.")
	w.run(t, 0, "pay --key 3.key retainers.csv", "3 of them before")
	w.payFile(t, 2, "elsewhere.csv", w.read(t, "retainers.csv"), "All 3 are in") // with last month's answers
	w.payFile(t, 2, "elsewhere.csv", january+"21,750.00,USD\n", "All 3 are in")
	w.answer(t, "elsewhere.csv", 2, 3)
	w.run(t, 0, "pay --key 3.key elsewhere.csv", "1 of 1 rows are paid.")

	const april = heading + "20,500.00,USD,April\n30,1.11,USD,April\n"
	w.payFile(t, 0, "monthly.csv", april, "2 of 2 rows are paid.")
	w.payFile(t, 2, "monthly.csv", strings.Replace(april, "30,", "31,", 1), "changed or gone")
	w.payFile(t, 2, "copy.csv", strings.Replace(april, "30,", "31,", 1), "to another account, lastly 30P")
	w.payFile(t, 0, "monthly.csv", april+"32,2.22,USD,April\n", "3 of 3 rows are paid, 2 of them before")
	may := strings.ReplaceAll(april, "April", "May") + "33,0,USD,May\nTotal,501.11,,\n"
	w.payFile(t, 0, "monthly.csv", may, "2 of 2 rows are paid.")
	w.wantPaidOnce(t, since, map[uint64]uint64{20: 4 * 50_000, 21: 3 * 75_000, 22: 10_000, 30: 2 * 111, 32: 222})
	w.syncVerifiers(t)
	require.Contains(t, w.run(t, 0, "statement --account 30"), ",May @30,May,,,,,,,,,,,,\n")
}

// references pays one invoice by hand and from a file, and both sides find it in their statements.
func (w *world) references(t *testing.T) {
	since := w.now(t)
	w.run(t, 0, "transfer --key 3.key --to 50 12.34 USD --reference INV-0050")
	w.run(t, 5, "transfer --key 3.key --to 50 12.34 USD --reference INV-0050", "duplicate_reference")
	w.run(t, 5, "transfer --key 3.key --to 51 12.34 USD --reference INV-0050", "reference_conflict")
	w.run(t, 2, "transfer --key 3.key --to 51 12.34 USD --reference=", "empty")
	w.payFile(t, 0, "invoices.csv", "Account,Amount,Invoice\n50,12.34 USD,inv-0050\n51,1.00 USD,0051\n", "2 of 2 rows are paid, 1 of them before")
	w.payFile(t, 0, "resaved.csv", "Account,Amount,Invoice\n51,1 USD,51\n", "1 of them before")
	w.payFile(t, 0, "typed.csv", heading+"52,1,USD,INV-ab-01\n53,1,USD,000000000042\n", "2 of 2 rows are paid.")
	for _, row := range []string{"52,1,USD,INV-AB-01", "52,1,USD,INV ab 1", "52,1,USD,'INV-ab-01", "53,1,USD,42"} {
		w.payFile(t, 2, "retyped.csv", heading+row+"\n", "a reference like this one")
	}
	w.payFile(t, 0, "retyped.csv", heading+"52,1,USD,INV-ab-10\n", "1 of 1 rows are paid.")
	w.payFile(t, 0, "shared.csv", heading+"54,1,USD,June\n55,1,USD,June\n", "2 of 2 rows are paid.")
	for _, again := range []string{
		"50 12.34 USD --reference inv-0050", "50 12.34 USD --reference ＩＮＶ-0050",
		"51 1 USD --reference 51", "52 1 USD --reference Inv/AB/1", "55 1 USD --reference June",
	} {
		w.run(t, 2, "transfer --key 3.key --to "+again, "already")
	}
	w.run(t, 0, "transfer --key 3.key --to 51 2 USD --reference 051")
	w.wantPaidOnce(t, since, map[uint64]uint64{50: 1234, 51: 300, 52: 200, 53: 100, 54: 100, 55: 100})
	w.syncVerifiers(t)
	for account, signer := range map[int]string{house: "3", 50: ""} {
		w.run(t, 0, fmt.Sprintf("statement --account %d --from %d", account, since), ",12.34,", ",INV-0050,,,,,,"+signer+",,,,,,\n")
	}
}

func (w *world) typing(t *testing.T) {
	since := w.now(t)
	w.run(t, 0, "transfer --key 3.key --to 00042 1 USD", "account 42")
	w.run(t, 2, "transfer --key 3.key --to 41 --to 42 1 USD", "--to is given twice")
	w.run(t, 2, "transfer --key 3.key --key 4.key --to 42 1 USD", "--key is given twice")
	w.wantPaidOnce(t, since, map[uint64]uint64{42: 100})

	address := w.run(t, 0, "key show 4.key")
	require.Equal(t, client.AddressOf(keyOf(carrier)).Checksummed(), address)
	for _, digit := range "0123456789" {
		if wrong := string(digit) + address[1:]; wrong != address {
			w.run(t, 2, "withdraw --key 3.key 1 USD --to "+wrong, "checksum")
		}
	}
	plain := strings.ToLower(w.run(t, 0, "key new unknown.key")) // as good as a typing error that gives a valid key
	for _, line := range []string{"withdraw 1 USD --to ", "send 1 USD --to ", "leave --to ", "key add "} {
		w.run(t, 2, line+plain+" --key 3.key", "has no checksum")
		w.run(t, 2, line+strings.ToUpper(plain)+" --key 3.key", "has no checksum")
	}
	w.run(t, 2, "decree operator operator.json --key "+plain, "has no checksum")
	w.run(t, 0, "balance --address "+plain, plain)
	w.run(t, 0, "withdraw --key 3.key 1 USD --to "+client.AddressOf(keyOf(house)).String())
}

func (w *world) firstDeposits(t *testing.T) {
	w.run(t, 0, "send --key .quayside/faucet.key 50 USD --to "+w.run(t, 0, "key new friend.key"))
	w.run(t, 0, "key new fresh.key")
	var both sync.WaitGroup
	accounts := make([]any, 2)
	for i, payer := range []string{".quayside/faucet.key", "friend.key"} {
		both.Go(func() { accounts[i] = w.json(t, "deposit --key fresh.key 10 USD --from "+payer)["account"] })
	}
	both.Wait()
	require.Equal(t, accounts[0], accounts[1])
	w.sync(t)
	w.wantBalance(t, int(accounts[0].(float64)), 2000)
}

// interrupt sends a command SIGINT once it has printed cue, and checks its exit code.
func (w *world) interrupt(t *testing.T, code int, line, cue string) {
	t.Helper()
	cmd := w.command(line)
	stderr := must(cmd.StderrPipe())(t)
	check(t, cmd.Start())
	for lines := bufio.NewScanner(stderr); lines.Scan() && !strings.Contains(lines.Text(), cue); {
		t.Log(lines.Text())
	}
	_ = cmd.Process.Signal(os.Interrupt)
	rest, _ := io.ReadAll(stderr)
	_ = cmd.Wait()
	require.Equal(t, code, cmd.ProcessState.ExitCode(), "%s: %s", line, rest)
}

func (w *world) lateFailures(t *testing.T) {
	since := w.now(t)
	w.interrupt(t, 4, "withdraw --key 3.key 1 USD --wait", "is posted in block")
	w.payFile(t, 4, "late.csv --results no/such/folder.csv", heading+"60,1,USD,late\n")

	closed, stdout, err := os.Pipe()
	check(t, err)
	check(t, closed.Close())
	defer stdout.Close()
	cmd := w.command("transfer --key 3.key --to 61 1 USD")
	cmd.Stdout = stdout
	check(t, cmd.Run())
	w.wantPaidOnce(t, since, map[uint64]uint64{60: 100, 61: 100})
}
