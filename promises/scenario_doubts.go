package main

// Payments that come again under another spelling, and new ones that only look like old ones.

import (
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

func playDoubts(r *Run) {
	r.begin(steady)
	r.load(r.options.Rate / 5)
	r.strikeEach(Span{Kind: "minority"}, r.oneOfEach(), r.drawFaults([]string{"kill", "pause", "empty disk"}), func() { payResaved(r) })
	for _, step := range []func(*Run){paySpellingsAtOnce, payNewMonth, payAnswered} {
		step(r)
	}
	r.drain()
	r.audit()
}

// payResaved pays each file, and then runs it as a spreadsheet has saved it: in place, and for the mild changes also elsewhere.
func payResaved(r *Run) {
	type change struct {
		payer         Num
		before, after string
		elsewhere     bool
	}
	each([]change{
		{150, "000123", "123", true},
		{151, "1.50", "1.5", true},
		{152, "Überführung März 7", "ÜBERFÜHRUNG MÄRZ 7", true},
		{153, "freight from Rotterdam to Los Angeles, invoice 7", "Freight from Rotterdam to Los Angeles, Invoice 7", true},
		{154, "INV 0042", "inv-42", true},
		{155, "12345678901234567890", "1.23457E+19", false},
		{156, "2027-03-04", "3/4/2027", false},
		{157, "MAR-1", "01-Mar", false},
		{158, "1E5", "100000", false},
		{159, "+4412", "#NAME?", false},
	}, func(c change) {
		name := fmt.Sprintf("resaved/%d.csv", c.payer)
		file := func(name, reference string) payFile {
			return r.payFile(name, c.payer, []row{{20, 7_00, `"` + reference + `"`}, {21, 8_00, "steady"}})
		}
		f := file(name, c.before)
		r.insistOn("PAY-5", f.args()...)
		story := fmt.Sprintf("%q became %q: ", c.before, c.after)
		if c.elsewhere {
			story += r.command(file("other/"+name, c.after).args()...).String()
		}
		r.owe("PAY-11", story+r.command(file(name, c.after).args()...).String(), 1, 1, f.payments...)
	})
}

// paySpellingsAtOnce leaves it to the rules: neither program can see the other's payments before it sends its own.
func paySpellingsAtOnce(r *Run) {
	const payer = 160
	first := r.payFile("desk/file.csv", payer, rows(20, 30, "Rechnung für Überfahrt"))
	second := r.payFile("laptop/file.csv", payer, rows(20, 30, "RECHNUNG FÜR ÜBERFAHRT"))
	second.key = r.keyFile("laptop")
	r.need("key", "add", "--key", first.key, "--full-rights", address(deriveKey(r.seed, "laptop")))
	time.Sleep(r.blocks(3))
	var a, b *Command
	together(func() { a = r.command(first.args()...) }, func() { b = r.command(second.args("--account", fmt.Sprint(payer))...) })
	r.owe("PAY-11", fmt.Sprintf("two keys paid one file at once in two spellings: %v; %v", a, b), max(paidIfDone(a), paidIfDone(b)), 1, first.payments...)
}

// payNewMonth has standing amounts under references that are posted as hashes, and two carriers with one invoice number.
func payNewMonth(r *Run) {
	const payer = 161
	var standing []Payment
	for month, name := range []string{"März", "April", "Mai"} {
		all := append(rows(20, 40, "Rechnung "+name+" für Überfahrt"), row{70 + Num(month), 3_00 + Num(month), "1001"}, row{80, 9_00, fmt.Sprint("INV-", month)})
		f := r.payFile(name+"/invoices.csv", payer, all)
		done := r.command(f.args()...)
		r.check("PAY-12", "a month of new invoices needs no flag", done.Exit == 0, done)
		r.owe("PAY-12", done.String(), 1, 1, f.payments[40])
		standing = slices.Delete(slices.Clone(f.payments), 40, 41)
	}
	r.owe("PAY-12", "three months' standing amounts", 3, 3, standing...)
}

// payAnswered has three rows in doubt. One is new, one was paid, and the last is answered only later.
func payAnswered(r *Run) {
	const payer = 162
	f := r.payFile("answered/first.csv", payer, []row{{20, 1_00, "2027-1-11"}, {21, 2_00, "A-01"}, {22, 3_00, "B-01"}})
	r.need(f.args()...)
	run := func(answers ...string) *Command {
		text := fmt.Sprintf("account,amount,asset,reference,answer\n20,1.00,USD,2027-11-1,%s\n21,2.00,USD,a1,%s\n22,3.00,USD,b1,%s\n23,4.00,USD,C-01,\n", answers[0], answers[1], answers[2])
		return r.command("pay", "--key", f.key, r.write("answered/second.csv", text))
	}
	done := run("", "", "")
	text, _ := os.ReadFile(r.dir + "/answered/second.doubts.csv") // the check says so if there is none
	doubts, _ := csv.NewReader(strings.NewReader(strings.TrimPrefix(string(text), "\ufeff"))).ReadAll()
	if !r.check("PAY-13", "pay exits with 2, and lists the three rows in doubt", done.Exit == 2 && len(doubts) == 4, fmt.Sprint(done, doubts)) {
		return
	}
	isNew := doubts[1][len(doubts[1])-1]
	ifPaid := func(row int) string { return doubts[row][len(doubts[row])-2] }
	done = run(isNew, ifPaid(2), "")
	r.check("PAY-13", "the answers for two rows do not settle the third", done.Exit == 2, done)
	for range 2 {
		done = run(isNew, ifPaid(2), ifPaid(3))
		r.check("PAY-13", "with every row answered, pay is done", done.Exit == 0, done)
	}
	r.owe("PAY-13", "the row that was answered as new", 2, 2, f.payments[0])
	r.owe("PAY-13", "the rows that were answered as paid, and one in no doubt", 1, 1, f.payments[1], f.payments[2], Payment{"transfer", payer, 23, 4_00})
}
