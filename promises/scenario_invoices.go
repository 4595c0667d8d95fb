package main

// One invoice that comes by two ways, and two that look like one. Blocks are slow, so that two commands fit in one.

import (
	"fmt"
	"syscall"
	"time"
)

func playInvoices(r *Run) {
	r.begin(Founding{Validators: 5, Verifiers: 2, BlockTime: 2 * time.Second})
	each([]func(*Run){payPlainAndAliased, payNumberOfTwoPayees, payTwoFilesAlike}, func(step func(*Run)) { step(r) })
	forceTwiceInABlock(r)
	r.drain()
	r.audit()
}

// payPlainAndAliased has a command, which signs aliases, and a program that signs none pay one invoice, in both orders.
func payPlainAndAliased(r *Run) {
	const commandFirst, programFirst, payee, cents = 100, 101, 20, 7_00
	command := func(payer Num) *Command {
		return r.command(r.as(payer, "transfer", "--to", fmt.Sprint(payee), dollars(cents), "USD", "--reference", "INV-2027-01")...)
	}
	program := func(payer, sequence Num) string {
		return r.outcome(payer, sequence, 0, Order{Kind: "transfer", To: payee, Amount: cents, Reference: "inv 2027/1"}, func() {}).Operations[0].Outcome
	}
	r.owe("PAY-14", fmt.Sprint(command(commandFirst), "; then a program got ", program(commandFirst, 1)), 1, 1, Payment{"transfer", commandFirst, payee, cents})
	r.owe("PAY-14", fmt.Sprint("a program got ", program(programFirst, 0), "; then ", command(programFirst)), 1, 1, Payment{"transfer", programFirst, payee, cents})
}

// payNumberOfTwoPayees pays the second carrier's invoice 1001 from a file, and then by hand.
func payNumberOfTwoPayees(r *Run) {
	const payer = 102
	f := r.payFile("two-payees.csv", payer, []row{{20, 3_00, "1001"}, {21, 4_00, "1001"}})
	runs := []*Command{r.command(f.args()...)}
	for _, p := range f.payments {
		runs = append(runs, r.command(r.as(payer, "transfer", "--to", fmt.Sprint(p.To), dollars(p.Amount), "USD", "--reference", "1001")...))
	}
	r.owe("PAY-14", fmt.Sprint(runs), 1, 1, f.payments...)
}

// payTwoFilesAlike has two clerks each owe a carrier the same, with no reference.
func payTwoFilesAlike(r *Run) {
	const payer = 103
	north, south := r.payFile("north.csv", payer, []row{{20, 8_00, ""}, {21, 11, ""}}), r.payFile("south.csv", payer, []row{{22, 22, ""}, {20, 8_00, ""}})
	south.key = r.keyFile("clerk")
	r.need("key", "add", "--key", north.key, "--full-rights", address(deriveKey(r.seed, "clerk")))
	var a, b *Command
	together(func() { a = r.command(north.args()...) }, func() { b = r.command(south.args("--account", fmt.Sprint(payer))...) })
	r.owe("PAY-8", fmt.Sprintf("two files owed the same: %v; %v", a, b), max(1, paidIfDone(a)+paidIfDone(b)), 2, north.payments[0])
}

// forceTwiceInABlock stops each payer's command at another moment of a block, and gives it again at once.
// With no sequencer, the first cannot leave the inbox before the second has looked.
func forceTwiceInABlock(r *Run) {
	const payee, cents = 20, 5_00
	payers := []Num{110, 111, 112, 113}
	for _, payer := range payers {
		r.fund(int(payer), 10_00)
	}
	each(r.sequencers(), (*Node).kill)
	began := r.ledger("GetCursors", "").Height + 1
	r.reach(began)
	together(func() {
		r.reach(began + 8)
		each(r.sequencers(), (*Node).start)
	}, func() {
		each(payers, func(payer Num) {
			args := r.as(payer, "transfer", "--to", fmt.Sprint(payee), dollars(cents), "USD", "--force")
			first := r.commandFor(r.blocks(payer-payers[0]+2)/5, syscall.SIGINT, args...)
			second := r.command(args...)
			r.owe("PAY-15", fmt.Sprintf("%v; then %v", first, second), 1, 1, Payment{"transfer", payer, payee, cents})
		})
	})
	r.rejoined("NODE-1", "a kill of every sequencer", r.Nodes...)
}
