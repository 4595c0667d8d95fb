package main

// `quayside onboard`, by "Onboarding" in docs/users/commands.md.

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"syscall"
)

func playOnboard(r *Run) {
	r.begin(quickish)
	const office, otherOffice, carriers = 40, 41, 900
	var keys []string
	for i := range carriers {
		keys = append(keys, checksummed(address(deriveKey(r.seed, fmt.Sprint("carrier", i)))))
	}
	file := func(name string, keys []string) string {
		return r.write(name+".csv", "\ufeffPublic Key\r\n"+strings.Join(keys, "\r\n")+"\r\n")
	}
	r.load(r.options.Rate / 3)
	backUpLive(r.Nodes...)
	run := func(payer Num, path string) func() {
		return func() {
			rng := r.random(payer)
			for range 3 {
				r.commandFor(between(rng, r.blocks(1)/2, r.blocks(3)), syscall.SIGKILL, r.as(payer, "onboard", path)...)
			}
			r.command(r.as(payer, "onboard", path)...)
		}
	}
	r.amidFaults(run(office, file("first", keys[:500])), run(otherOffice, file("second", keys[200:700])))
	all := file("all", keys)
	r.amidFaults(run(office, all))
	r.need(r.as(office, "onboard", all)...)

	rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(readFile(strings.TrimSuffix(all, "csv")+"accounts.csv"), "\ufeff"))).ReadAll()
	must(err)
	r.check("OPEN-1", "the results have a row for each key", len(rows) == 1+carriers, len(rows))
	for number := Num(accounts); number < accounts+carriers; number++ {
		var shown struct{ Keys []struct{ PublicKey string } }
		_ = r.api.call(r.verifiers()[0], "VerifierService/GetAccount", readLimit, Query{Account: &number, AtLeast: &r.account(office).Position}, &shown)
		lettered := fmt.Sprintf("%d%c", number, "ACDEFHJKLMNPRTUVWXY"[number%19])
		named := len(shown.Keys) == 1 && slices.ContainsFunc(rows, func(row []string) bool {
			return slices.Contains(row, lettered) && slices.Contains(row, checksummed(shown.Keys[0].PublicKey))
		})
		r.check("OPEN-1", "the results give account "+lettered+" to its own key", named, lazy{shown})
	}
	fees := 2*opening[0] - r.account(office).total()[0] - r.account(otherOffice).total()[0]
	r.check("OPEN-1", "the offices have paid for one account a key", fees == carriers*r.chain.OpenAccountFee, fees)

	for _, to := range []string{"1234Y", "1235Y", "1243Y"} {
		r.exits("CLI-7", "only the number that fits its check letter is paid", to == "1234Y", r.as(office, "transfer", "--to", to, "1", "USD")...)
	}
	r.owe("CLI-7", "a number had its check letter", 1, 1, Payment{"transfer", office, 1234, 1_00})
	r.owe("CLI-7", "a number had another's check letter", 0, 0, Payment{"transfer", office, 1235, 1_00}, Payment{"transfer", office, 1243, 1_00})
	r.drain()
	r.audit()
}
