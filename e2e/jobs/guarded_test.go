package jobs

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

var planCode = regexp.MustCompile(`--code ([0-9a-f]{32})`)

// treasury is a chain on which account 3 has followed docs/users/spending-controls.md. It returns what that printed.
func treasury(t *testing.T) (w *world, transcript string) {
	w = chainWith(t, exchange.Edition, 1000, func(o *devnet.Options) {
		if *full {
			o.Genesis = devnet.Sample(2 * time.Second)
		}
	})
	check(t, keyfile.Write(filepath.Join(w.dir, "ann.key"), keyOf(house)))
	w.write(t, "march.csv", heading+"500,7000.00,USD,INV-9\n501,99.10,USD,INV-9\n502,5.00,USD,\n")
	code := ""
	for line := range strings.Lines(strings.Join(blocks(t, "users/spending-controls.md"), "")) {
		output := w.shell(t, 0, strings.Replace(line, "CODE", code, 1))
		if transcript += "$ " + line + output; planCode.MatchString(output) {
			code = planCode.FindStringSubmatch(output)[1]
		}
	}
	return w, transcript
}

func (w *world) shell(t *testing.T, code int, line string) string {
	t.Helper()
	cmd := exec.CommandContext(w.ctx, "bash", "-euc", line)
	cmd.Dir, cmd.Env = w.dir, append(os.Environ(), "PATH="+programs+string(os.PathListSeparator)+os.Getenv("PATH"))
	output, _ := cmd.CombinedOutput()
	require.Equal(t, code, cmd.ProcessState.ExitCode(), "%s\n%s", line, output)
	return string(output)
}

func (w *world) public(t *testing.T, name string) string { return w.run(t, 0, "key show "+name+".key") }

// approve reads a plan and signs it, and returns what it was shown.
func (w *world) approve(t *testing.T, flags string) string {
	t.Helper()
	shown := w.run(t, 0, "approve "+flags, "Nothing is signed yet")
	w.run(t, 0, "approve "+flags+" "+planCode.FindString(shown), "you have approved")
	return shown
}

func (w *world) wantGains(t *testing.T, gains map[int]uint64) {
	t.Helper()
	w.sync(t)
	for account, gain := range gains {
		w.wantBalance(t, account, riches+gain)
	}
}

func TestATreasuryFollowsTheManual(t *testing.T) {
	t.Parallel()
	w, transcript := treasury(t)
	t.Log(transcript)
	for _, want := range []string{
		"spend everything, revoke all other keys", "key " + w.public(t, "cy"), "pay anybody up to 5,000.00 USD a day", "has spent 1,250.00 USD today",
		`pay 7,000.00 USD to account 500`, `as "INV-9 @501"`, "3 operations, which pay 7,104.10 USD in all", "All of the plan has run, as of",
	} {
		require.Contains(t, transcript, want)
	}
	w.wantGains(t, map[int]uint64{500: 700000, 501: 9910, 502: 500})
	w.run(t, 0, "statement --account 3 --out s.csv")
	signed := map[string]string{}
	for _, row := range must(csv.NewReader(strings.NewReader(w.read(t, "s.csv"))).ReadAll())(t) {
		signed[row[10]] = strings.Join(row[17:19], " by ")
	}
	require.Equal(t, []string{"signer by approver", "1002 by ", "3 by 1000"}, []string{signed["reference"], signed["INV-1"], signed["INV-9"]})

	t.Run("one key alone", w.oneKeyAlone)
	t.Run("bad plans", w.badPlans)
	t.Run("half a plan", w.halfAPlan)
	t.Run("trading", w.guardedTrading)
	t.Run("a stolen owner", w.stolenOwner)
}

func (w *world) oneKeyAlone(t *testing.T) {
	w.write(t, "big.csv", heading+"503,4000.00,USD,BIG-1\n")
	for _, line := range []string{"transfer --to 2 1 USD", "transfer --to 2 1 USD --force", "withdraw 1 USD", "pay big.csv", "key add --full-rights " + w.public(t, "1")} {
		w.run(t, 2, line+" --key ann.key", "the account is guarded", "--propose")
	}
	w.run(t, 5, "key revoke --key ann.key "+w.public(t, "bob"), "not_allowed", "quayside guard")
	w.run(t, 2, "withdraw --key ann.key 1 USD --propose w.plan", "--to")

	const clerk = " --key clerk.key --account 3"
	w.run(t, 2, "pay big.csv"+clerk, "this key may pay 3,750.00 USD more today")
	w.run(t, 5, "transfer --to 2 3,750.01 USD"+clerk, "over_limit")
	w.run(t, 5, "withdraw 1 USD"+clerk, "not_allowed")
	w.run(t, 2, "transfer --to 2 1 USD --propose c.plan"+clerk, "only one with full rights can propose")
	w.write(t, "big.csv", heading+"503,3750.00,USD,BIG-1\n")
	w.run(t, 0, "pay big.csv"+clerk, "1 of 1 rows are paid")
	require.Contains(t, w.shell(t, 2, "quayside key add --key ann.key --pay '9 USD' --propose c.plan "+w.public(t, "clerk")), "already has the right to pay")
}

func (w *world) badPlans(t *testing.T) {
	w.run(t, 0, "submit --key ann.key march.plan", "has run already")
	w.run(t, 0, "approve --key cy.key march.plan", "has run already")
	w.run(t, 0, "pay --key ann.key march.csv --propose march.plan", "3 of 3 rows are paid")
	w.run(t, 2, "submit --key ann.key clerk.plan", "has since sent a later plan")
	w.run(t, 2, "transfer --key ann.key --to 2 1 USD --propose march.csv", "left as it is")
	w.run(t, 2, "approve --key bob.key none.plan", "no such file")

	w.run(t, 0, "transfer --key ann.key --to 510 1 USD --propose a.plan")
	whole := w.read(t, "a.plan")
	for _, damaged := range []string{"", whole[:len(whole)/2], heading, strings.Replace(whole, `"account": 3`, `"account": 2`, 1)} {
		w.write(t, "b.plan", damaged)
		w.run(t, 2, "approve --key bob.key b.plan", "damaged or changed")
		w.run(t, 2, "submit --key ann.key b.plan", "damaged or changed")
	}
	w.run(t, 2, "submit --key ann.key a.plan", "needs the approval of a second key")
	w.run(t, 2, "approve --key ann.key a.plan", "cannot also approve")
	w.run(t, 2, "approve --key clerk.key a.plan", "needs full rights")

	code := planCode.FindString(w.run(t, 0, "approve --key bob.key a.plan"))
	w.run(t, 0, "transfer --key cy.key --account 3 --to 511 9 USD --propose a.plan") // a thief swaps the file
	w.run(t, 2, "approve --key bob.key a.plan "+code, "nothing was signed")
	w.approve(t, "--key bob.key a.plan")
	w.run(t, 2, "submit --key ann.key a.plan", "which has proposed it, can send it")
	w.run(t, 0, "approve --key bob.key a.plan --revoke", "you approve nothing")
	w.run(t, 2, "submit --key cy.key a.plan", "needs the approval of a second key")
	w.approve(t, "--key bob.key a.plan")
	w.run(t, 2, "approve --key bob.key", "name the plan's file")
	w.run(t, 0, "approve --key bob.key --account 3 --revoke", "From block")
	w.run(t, 0, "approve --key bob.key --account 3 --revoke", "nothing was signed")
	w.run(t, 2, "submit --key cy.key a.plan", "needs the approval of a second key")
	w.write(t, "carriers.csv", "public key\n"+w.run(t, 0, "key new carrier.key")+"\n")
	w.run(t, 2, "onboard --key ann.key carriers.csv", "guarded")

	w.run(t, 0, "withdraw --key ann.key 2,000,000,000 USD --propose w.plan --to "+w.public(t, "cy"))
	w.approve(t, "--key bob.key w.plan")
	w.run(t, 2, "submit --key ann.key w.plan", "Its approval stands")
	w.run(t, 0, "withdraw --key ann.key 20 USD --propose w.plan --to "+w.public(t, "cy"))
	require.Contains(t, w.approve(t, "--key bob.key w.plan"), "takes the place of your approval")
	w.approve(t, "--key cy.key w.plan")
	w.run(t, 0, "submit --key ann.key w.plan", "The ledger pays withdrawal 0")
	w.run(t, 0, "submit --key ann.key w.plan", "has run already")
	require.EqualValues(t, 1, must(w.Escrow(w.ctx))(t).Withdrawals)
	w.wantGains(t, map[int]uint64{510: 0, 511: 0})
}

// invoices returns a payment file that gives each of 100 accounts, from first on, a hundredth of the rows.
func invoices(name string, first, rows int) (text string, gains map[int]uint64) {
	var file strings.Builder
	gains = map[int]uint64{}
	for n := range rows {
		fmt.Fprintf(&file, "%d,%d.00,USD,%s-%d\n", first+n%100, 1+n/100, name, n)
		gains[first+n%100] += uint64(100 * (1 + n/100))
	}
	return heading + file.String(), gains
}

func (w *world) halfAPlan(t *testing.T) {
	text, gains := invoices("APR", 600, 1000)
	w.write(t, "april.csv", text)
	w.run(t, 0, "pay --key ann.key april.csv --propose april.plan", "1,000 operations")
	w.approve(t, "--key bob.key april.plan")
	plan := must(client.ParsePlan([]byte(w.read(t, "april.plan"))))(t)
	w.sync(t)
	ann, approver := w.signer(t, house), *must(w.Progress(w.ctx, plan))(t).Approver
	for n := range 3 {
		must(ann.Do(w.ctx, plan.Step(n, approver)...))(t)
	}
	w.run(t, 0, "approve --key bob.key april.plan --revoke", "3 have run")
	require.Contains(t, w.approve(t, "--key cy.key april.plan"), "Its first 3 steps have run")
	w.sync(t)
	sent := must(ann.Send(w.ctx, plan.Step(3, *must(w.Progress(w.ctx, plan))(t).Approver)...))(t)
	check(t, sent.Accepted(w.ctx)) // as a command that is killed leaves it
	w.run(t, 0, "submit --key ann.key april.plan", "All of the plan has run, as of")
	w.run(t, 0, "pay --key ann.key april.csv --propose april.plan", "1,000 of 1,000 rows are paid")
	w.wantGains(t, gains)
}

func (w *world) guardedTrading(t *testing.T) {
	add := "quayside key add --key ann.key --max-loss '500 USD' --at LAX-USD=25 --propose bot.plan " + w.run(t, 0, "key new bot.key")
	for _, shown := range []string{"the right to trade within its limits", "lose 500.00 USD in LAX-USD against a price of 25.00 USD"} {
		w.shell(t, 0, add)
		require.Contains(t, w.approve(t, "--key bob.key bot.plan"), shown)
		w.run(t, 0, "submit --key ann.key bot.plan")
	}
	w.run(t, 5, "order place --key ann.key buy 1 LAX-USD --price 25", "not_allowed")
	w.run(t, 0, "order place --key bot.key --account 3 buy 1 LAX-USD --price 25")
	w.run(t, 0, "order cancel-all --key cy.key --account 3")
	w.run(t, 0, "key revoke --key cy.key --account 3 "+w.public(t, "bot"))
}

// The thief has Cy's key, and copies Bob's posted approval, to stay an owner in his place.
func (w *world) stolenOwner(t *testing.T) {
	w.run(t, 0, "guard --key ann.key --propose new.plan --approver "+w.public(t, "bob")+" --third "+w.run(t, 0, "key new dee.key"))
	plan, stolen := must(client.ParsePlan([]byte(w.read(t, "new.plan"))))(t), must(client.ReadKey(filepath.Join(w.dir, "cy.key")))(t)
	thief := must(w.SignerFor(w.ctx, stolen, must(w.KeyIn(w.ctx, client.AddressOf(stolen), house))(t)))(t)
	defer thief.Close()
	must(thief.Do(w.ctx, plan.Approval(0)))(t)
	w.run(t, 2, "submit --key ann.key new.plan", "needs the approval of a second key")
	w.approve(t, "--key bob.key new.plan")
	w.run(t, 0, "submit --key ann.key new.plan")
	w.run(t, 8, "transfer --key cy.key --account 3 --to 2 1 USD", "revoked")

	w.run(t, 0, "unguard --key dee.key --account 3 --propose end.plan")
	w.approve(t, "--key ann.key end.plan")
	w.run(t, 0, "submit --key dee.key end.plan")
	w.run(t, 0, "transfer --key bob.key --account 3 --to 2 1 USD")
}

func TestAnApproverIsToldOfWhatHidesAmongPayments(t *testing.T) { // RU950
	t.Parallel()
	w, _ := treasury(t)
	ops := slices.Repeat([]client.Op{client.Transfer(2, usd, 1)}, 200)
	ops[70], ops[140] = client.Unguard(), client.AddPayingKey(client.AddressOf(keyOf(taker)), client.Allowance{Amount: riches}, 0)
	entry := must(w.KeyIn(w.ctx, client.AddressOf(keyOf(house)), house))(t)
	w.write(t, "may.plan", string(must(w.Propose(w.ctx, keyOf(house), entry, nil, ops...))(t).Bytes()))
	w.run(t, 0, "approve --key bob.key may.plan", "200 operations, which pay 1.98 USD in all. Some of them end the guard and add a paying key. Nothing")
}

func TestAForcedRevocationOutlastsAnApprovalOnItsWay(t *testing.T) { // RU951
	t.Parallel()
	w, _ := treasury(t)
	w.run(t, 0, "send --key .quayside/faucet.key 100 USD --to "+w.public(t, "bob"))
	w.run(t, 0, "transfer --key ann.key --to 2 1 USD --propose a.plan")
	w.shell(t, 0, "cp bob.key copy.key") // a command locks its key file
	code := planCode.FindString(w.run(t, 0, "approve --key bob.key a.plan"))
	holdUp := func(meanwhile func(release func())) {
		link, network := w.detour(t)
		held := w.command("approve --key copy.key a.plan " + code + network)
		check(t, held.Start())
		select {
		case <-link.held:
		case <-w.ctx.Done():
		}
		meanwhile(func() {
			close(link.open)
			_ = held.Wait() // the submission tells
		})
		w.sync(t)
		if w.run(t, 2, "submit --key ann.key a.plan", "needs the approval of a second key"); t.Failed() {
			t.FailNow()
		}
	}
	holdUp(func(release func()) {
		w.run(t, 0, "approve --key bob.key --revoke --force a.plan")
		release()
	})
	holdUp(func(release func()) { // it lands during the watch
		revoke := w.command("approve --key bob.key --revoke --force --account 3")
		said := bufio.NewScanner(must(revoke.StderrPipe())(t))
		check(t, revoke.Start())
		for said.Scan() {
			if strings.Contains(said.Text(), "This waits until") {
				break
			}
		}
		release()
		check(t, revoke.Wait())
	})
}

func TestAGuardedAccountLeavesWithOnlyTheLedger(t *testing.T) {
	t.Parallel()
	w, _ := treasury(t)
	for _, name := range []string{"ann", "bob"} {
		w.run(t, 0, "send --key .quayside/faucet.key --to "+w.public(t, name)+" "+w.FormatAmount(usd, 2*w.Genesis().Game.MinBond))
	}
	w.sync(t)
	owned, vault := w.balance(t, house)-w.Genesis().Setup().Fees.Withdrawal, w.run(t, 0, "key new vault.key")
	for _, node := range w.cluster.Nodes {
		if node.Role != deploy.Ledger {
			node.Kill()
		}
	}
	w.run(t, 2, "leave --key ann.key --dir a", "it is guarded", "--propose")
	w.run(t, 0, "leave --key ann.key --dir a --propose exit.plan --to "+vault)
	require.Contains(t, w.approve(t, "--key bob.key --dir b exit.plan"), "withdraw "+w.FormatAmount(usd, owned)+" to "+vault)
	w.run(t, 0, "submit --key ann.key --dir a exit.plan", "All of the plan has run, as of")
	w.run(t, 0, "leave --key ann.key --dir a", "nothing is left")
	w.run(t, 0, "balance --ledger --address "+vault, w.FormatAmount(usd, owned))
}

func TestOneApprovalCoversAFileOfAnySize(t *testing.T) {
	t.Parallel()
	w, _ := treasury(t)
	for i, rows := range []int{10, sized(5_000, 100_000)} {
		text, gains := invoices(fmt.Sprint("F", i), 600+100*i, rows)
		w.write(t, fmt.Sprint(rows, ".csv"), text)
		code := ""
		for _, line := range []string{
			fmt.Sprintf("pay --key ann.key %d.csv --propose f.plan", rows), "approve --key bob.key f.plan", "approve --key bob.key f.plan CODE", "submit --key ann.key f.plan",
		} {
			done := timed(t, fmt.Sprintf("%s, of %d rows", line, rows))
			output := w.run(t, 0, strings.Replace(line, "CODE", code, 1))
			if done(); planCode.MatchString(output) {
				code = planCode.FindString(output)
				require.Equal(t, rows, strings.Count(output, "\n  pay "))
			}
		}
		w.wantGains(t, gains)
	}
}

func TestBeforeEdition4SpendingControlsAreRefusedByName(t *testing.T) {
	t.Parallel()
	withGateway := func(o *devnet.Options) { o.Gateways = 1 }
	w, other := chainWith(t, frame.ControlsEdition-1, 10, withGateway), chainWith(t, exchange.Edition, 10, withGateway)
	const refusal = "paying keys, approvals and guards need edition 4, and it has edition 3"
	require.Contains(t, w.shell(t, 3, "quayside key add --key 3.key --pay '5 USD' "+w.public(t, "1")), refusal)
	w.run(t, 3, "transfer --key 3.key --to 2 1 USD --propose a.plan", refusal)

	other.run(t, 0, "transfer --key 3.key --to 2 1 USD --propose a.plan")
	w.write(t, "a.plan", other.read(t, "a.plan"))
	w.run(t, 2, "approve --key 1.key a.plan", "it is for chain "+other.Genesis().ID().String())

	for _, chain := range []*world{w, other} {
		id := chain.Genesis().ID()
		tx := frame.Sign(keyOf(maker), id, frame.DomainSequenced, maker, 0, []client.Op{client.AddPayingKey(client.AddressOf(keyOf(taker)), client.Allowance{Amount: 1}, 0)})
		for _, node := range slices.Concat(chain.cluster.Of(deploy.Gateway), chain.cluster.Of(deploy.Sequencer)) {
			sequencer := apiconnect.NewSequencerServiceClient(serve.NewClient(), serve.URL(node.Address))
			receipt := must(sequencer.Submit(chain.ctx, &api.SubmitRequest{ChainId: id[:], Transactions: [][]byte{tx}}))(t).Receipts[0]
			require.Equal(t, chain == w, receipt.Refusal.GetCode() == api.Refusal_OLD_RULES, receipt)
			require.Equal(t, chain == w, receipt.Status == api.Receipt_REFUSED, receipt)
		}
	}
}
