package main

// The users' commands, where a wrong word costs money.

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

func playCommands(r *Run) {
	r.begin(steady)
	for _, step := range []func(*Run){tryNumbers, tryTypos, tryMisnamedFields, tryFullDisk, tryKeys, trySecrets, tryProof, tryFirstDeposits, tryOtherChain, tryLateSilence, tryWithoutNodes} {
		step(r)
	}
	r.drain()
	r.audit()
}

func tryNumbers(r *Run) {
	done := r.command("transfer", "--key", r.keyFile(10), "--to", "00042", "3.33", "USD")
	r.oweByExit("CLI-1", done, Payment{"transfer", 10, 42, 3_33})
	done = r.command("transfer", "--key", r.keyFile(10), "--to", "42", "1,250.50", "usd")
	r.owe("CLI-1", done.String(), 1, 1, Payment{"transfer", 10, 42, 1_250_50})
	done = r.command("transfer", "--key", r.keyFile(10), "--to", "42", "1.005", "USD")
	r.check("CLI-1", "an amount that would be rounded is refused with 2", done.Exit == 2, done)
	done = r.command("transfer", "--key", r.keyFile(10), "--to", "42", "999999", "USD")
	r.check("EXIT-1", "an overdraft exits with 5, or before anything is sent", done.Exit == 5 || done.Exit == 2, done)
	done = r.command("balance", "--account", "9999999")
	r.check("EXIT-1", "a missing account exits with 8", done.Exit == 8, done)
}

// tryTypos changes one digit of an address, however it is written. About half of such addresses are on the curve.
func tryTypos(r *Run) {
	right := address(deriveKey(r.seed, "mistyped"))
	for i := range 12 {
		write := []func(string) string{strings.ToLower, strings.ToUpper, checksummed}[i%3]
		text, at := []byte(write(right)), r.rng.IntN(len(right))
		text[at] = map[bool]byte{true: '8', false: '7'}[text[at] == '7']
		cents := Num(100 + i)
		done := r.command("withdraw", "--key", r.keyFile(18), "--to="+string(text), dollars(cents), "USD")
		r.owe("CLI-6", done.String(), 0, 0, Payment{Kind: "withdraw", Account: 18, Amount: cents})
		done = r.command("send", "--key", filepath.Join(r.Dir, "faucet.key"), "--to="+string(text), "1", "USD")
		r.check("CLI-6", "send refuses a mistyped address", done.Exit == 2, done)
	}
}

func tryMisnamedFields(r *Run) {
	verifier, sequencer, ledger := r.verifiers()[0], r.sequencers()[0], r.ledgers()[0]
	for _, c := range []struct {
		node         *Node
		method, body string
	}{
		{verifier, "VerifierService/GetAccount", `{"account_id": 2}`},
		{verifier, "VerifierService/GetAccount", `{"Account": 2}`},
		{verifier, "VerifierService/GetAccount", `{"account": null}`},
		{verifier, "VerifierService/GetAccount", `{"account": 2, "atLeast": {"block": 99999}}`},
		{verifier, "VerifierService/GetBook", `{"symbol": "RTM-USD"}`},
		{verifier, "VerifierService/ListOrders", `{"account": 2, "markets": [1]}`},
		{verifier, "VerifierService/GetTransaction", `{"keySequence": {"key": 10, "nonce": 1}}`},
		{sequencer, "SequencerService/NextSequence", `{"key": 10}`},
		{ledger, "LedgerService/GetHeader", `{"block": 1}`},
	} {
		failure := r.api.call(c.node, c.method, readLimit, json.RawMessage(c.body), &struct{}{})
		r.check("API-2", c.method+" refuses "+c.body, zeroIfNil(failure).Code == "invalid_argument", failure)
	}
	failure := watch(r.ctx, r.api, verifier, "VerifierService/WatchTransactions", json.RawMessage(`{"accounts": [2]}`), func(Answer) bool { return false })
	r.check("API-2", "a feed refuses a misnamed filter", zeroIfNil(failure).Code == "invalid_argument", failure)
}

// tryFullDisk is a script that saves each result on a disk with no room.
func tryFullDisk(r *Run) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		r.note("no full disk was tried: %v", err)
		return
	}
	defer full.Close()
	done := r.execute(r.options.Binary, full, commandLimit, syscall.SIGKILL, r.as(17, "transfer", "--to", "42", "7", "USD"))
	r.oweByExit("EXIT-1", done, Payment{"transfer", 17, 42, 7_00})
}

func tryKeys(r *Run) {
	owner, trader, public := r.keyFile(11), r.keyFile("trader"), address(deriveKey(r.seed, "trader"))
	r.need("key", "add", "--key", owner, public, "--max-loss", "5 USD", "--at", "LAX-USD=0.50")
	time.Sleep(r.blocks(3))
	as := []string{"--key", trader, "--account", "11", "--timeout", "10s"}
	done := r.command(append([]string{"transfer", "--to", "42", "1", "USD"}, as...)...)
	r.owe("KEY-1", done.String(), 0, 0, Payment{"transfer", 11, 42, 1_00})
	done = r.command(append([]string{"withdraw", "1", "USD"}, as...)...)
	r.owe("KEY-1", done.String(), 0, 0, Payment{Kind: "withdraw", Account: 11, Amount: 1_00})
	order := append([]string{"order", "place", "buy", "1", "LAX-USD", "--price", "0.50"}, as...)
	done = r.command(order...)
	r.check("KEY-1", "a trading key places an order", done.Exit == 0, done)
	r.need("key", "revoke", "--key", owner, public)
	done = r.command(order...)
	r.check("KEY-1", "a revoked key places none", done.Exit != 0, done)
	r.readAccounts(0, 11) // the key's fee is in these
}

func trySecrets(r *Run) {
	path := filepath.Join(r.dir, "new.key")
	done := r.need("key", "new", path)
	info, err := os.Stat(path)
	must(err)
	secret := strings.Split(readFile(path), "\n")[1]
	r.check("CLI-5", "a new key is private, and is not printed", info.Mode().Perm()&0o077 == 0 && !strings.Contains(done.Result+done.Said, secret), info.Mode())

	live := filepath.Join(r.dir, "real")
	r.need("init", live, "--no-tls", "--ledger", r.addresses(5), "--sequencers", r.addresses(3), "--verifiers", r.addresses(2))
	done = r.commandFor(10*time.Second, syscall.SIGKILL, "liar", "--network", live, "--key", path)
	r.check("CLI-5", "the liar refuses a chain that is not a devnet", done.Exit > 0 && strings.Contains(done.Result+done.Said, "devnet"), done)
}

func tryProof(r *Run) {
	proof, genesis := filepath.Join(r.dir, "proof.json"), filepath.Join(r.Dir, "genesis.json")
	r.need("proof", "get", "--account", "12", "--out", proof)
	done := r.command("proof", "check", proof, "--genesis", genesis)
	r.check("CLI-4", "a proof shows the opening balance", done.Exit == 0 && strings.Contains(done.Result, dollars(opening[0])), done)
	// A cell holds a balance in little-endian hex. 1,000,000 becomes 2,048,576.
	text := readFile(proof)
	if !strings.Contains(text, "40420f00") {
		abort("the proof has no cell with the opening balance")
	}
	done = r.command("proof", "check", r.write("forged.json", strings.ReplaceAll(text, "40420f00", "40421f00")), "--genesis", genesis)
	r.check("CLI-4", "a changed proof exits with 9", done.Exit == 9, done)
}

// tryFirstDeposits has two payers open one key's account at once. Each must be told where its money went.
func tryFirstDeposits(r *Run) {
	newcomer, copied := r.keyFile("newcomer"), filepath.Join(r.dir, "copy.key")
	must(writeKey(copied, deriveKey(r.seed, "newcomer")))
	deposit := func(key, payer string, cents Num) func() {
		return func() {
			done := r.command("deposit", "--key", key, "--from", payer, dollars(cents), "USD")
			r.oweByExit("CLI-2", done, Payment{Kind: "deposit", Account: result[struct{ Account Num }](done).Account, Amount: cents})
		}
	}
	together(deposit(newcomer, r.fund("payer 1", 100_00), 11_00), deposit(copied, r.fund("payer 2", 100_00), 12_00))
}

// tryOtherChain lists a verifier of a chain on which the user's key has a stranger's number.
func tryOtherChain(r *Run) {
	const user, stranger = 13, 1
	other, done := r.found("other", Founding{Validators: 5, Verifiers: 2, BlockTime: steady.BlockTime}, []string{r.payees[0], address(deriveKey(r.seed, user))})
	if other == nil {
		abort("%v", done)
	}
	nodes := append(other.ledgers(), other.verifiers()[0])
	for _, n := range nodes {
		n.Name = "other " + n.Name
	}
	each(nodes, (*Node).start)
	defer each(nodes, (*Node).kill)
	if problems := r.awaitReady(time.Minute, nodes...); problems != "" {
		abort("the other chain is not ready: %s", problems)
	}
	r.write("mixed/genesis.json", readFile(filepath.Join(r.Dir, "genesis.json")))
	network := r.write("mixed/network.toml", verifierList.ReplaceAllString(readFile(filepath.Join(r.Dir, "network.toml")), fmt.Sprintf("verifiers = ['%s']", other.verifiers()[0].address())))
	done = r.commandFor(20*time.Second, syscall.SIGINT, "deposit", "--network", network, "--key", r.keyFile(user), "--from", r.fund("payer 3", 100_00), "13", "USD", "--timeout", "8s")
	r.owe("CLI-3", done.String(), 0, 0, Payment{Kind: "deposit", Account: stranger, Amount: 13_00})
}

// tryLateSilence freezes the verifiers while a key's first deposit waits in the inbox.
func tryLateSilence(r *Run) {
	payer := r.fund("payer 5", 100_00)
	each(r.sequencers(), (*Node).pause)
	together(func() {
		done := r.command("deposit", "--key", r.keyFile("latecomer"), "--from", payer, "17", "USD", "--timeout", r.blocks(45).String())
		r.oweByExit("EXIT-1", done, Payment{Kind: "deposit", Account: anyAccount, Amount: 17_00})
	}, func() {
		time.Sleep(r.blocks(10))
		r.strike("pause", r.blocks(40), r.verifiers()...)
	})
	each(r.sequencers(), (*Node).resume)
	r.rejoined("NODE-1", "a freeze", r.Nodes...)
}

// tryWithoutNodes takes nodes away just as a command's money moves.
func tryWithoutNodes(r *Run) {
	payer := r.fund("payer 4", 1000_00)
	done := r.command("status", "--wait", "20s")
	r.check("STATUS-1", "status exits with 0 on a healthy cluster", done.Exit == 0, done)
	for round, missing := range [][]*Node{r.verifiers(), r.sequencers(), r.ledgers()} {
		for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT} {
			cents := Num(100*round + int(signal))
			limit := map[syscall.Signal]time.Duration{syscall.SIGKILL: 20 * time.Second, syscall.SIGINT: time.Second}[signal]
			try := func(payment Payment, args ...string) func() {
				return func() {
					payment.Amount = cents
					r.oweByExit("EXIT-1", r.commandFor(limit, signal, append(args, dollars(cents), "USD", "--timeout", "2s")...), payment)
				}
			}
			together(
				try(Payment{Kind: "transfer", Account: 14, To: 42}, "transfer", "--key", r.keyFile(14), "--to", "42"),
				try(Payment{Kind: "withdraw", Account: 15}, "withdraw", "--key", r.keyFile(15), "--to", r.payees[0]),
				try(Payment{Kind: "deposit", Account: 16}, "deposit", "--key", r.keyFile(16), "--from", payer),
				func() {
					time.Sleep(between(r.rng, r.blocks(1)/2, r.blocks(2)))
					r.strike("pause", 3*time.Second, missing...)
				})
			r.rejoined("NODE-1", "a freeze", r.Nodes...)
		}
	}
	r.verifiers()[0].kill()
	done = r.command("status")
	r.check("STATUS-1", "status exits with 6 while a verifier is down", done.Exit == 6, done)
}
