package main

// The layout that init makes by default: challengers hold the stakes, and other processes serve reads.

import (
	"os"
	"path/filepath"
	"time"
)

func playSplitFaults(r *Run) {
	r.begin(split)
	for _, n := range r.role("challenger") {
		for _, method := range []string{"GetAccount", "GetBook", "GetStatement", "ListBatches", "ListTickers", "ProveBalance"} {
			failure := r.api.call(n, "VerifierService/"+method, readLimit, Query{}, &Answer{})
			r.check("SPLIT-1", n.Name+" refuses "+method+" as unavailable", zeroIfNil(failure).Code == "unavailable", lazy{failure})
		}
		failure := watch(r.ctx, r.api, n, "VerifierService/WatchTransactions", Query{}, func(Answer) bool { return false })
		r.check("SPLIT-1", n.Name+" refuses a feed as unavailable", zeroIfNil(failure).Code == "unavailable", lazy{failure})
	}
	for _, n := range r.verifiers() {
		_, err := os.Stat(filepath.Join(n.Home, "node.key"))
		r.check("SPLIT-1", n.Name+" has no key", os.IsNotExist(err), err)
	}
	r.observeMarkets()
	r.strikeInTurn()
}

func playSplitOutages(r *Run) {
	r.begin(Founding{Validators: 7, Verifiers: 2, Challengers: 2, BlockTime: 250 * time.Millisecond, TLS: true, Flags: []string{"--relays", r.addresses(2)}})
	r.observeMarkets()
	r.subscribe("roamer", roaming, nil)
	r.strikeWholeRoles()
}
