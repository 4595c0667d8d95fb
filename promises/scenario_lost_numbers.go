package main

// What must not outlive lost blocks: their cursors, and a ledger that goes on without them.

import (
	"bytes"
	"encoding/hex"
	"fmt"
)

// tryLostCursors resumes each feed, a statement and a page of trades with the last signing id, and with none.
func (r *Run) tryLostCursors(lostID []byte) {
	each(r.verifiers(), func(n *Node) {
		refuses := func(what string, ask func() *Failure) {
			var failure *Failure
			until(readLimit, func() bool { failure = ask(); return zeroIfNil(failure).Code != "unavailable" })
			r.check("RESTORE-5", n.Name+" refuses "+what, zeroIfNil(failure).Code == "failed_precondition", lazy{failure})
		}
		for id, after := range map[string]string{"": "1-0", hex.EncodeToString(lostID): fmt.Sprintf("1-0@%x", lostID)} {
			for _, feed := range []string{"WatchTransactions", "WatchTrades", "WatchOrders", "WatchPayments"} {
				query := Query{Account: new(Num(firstTrader)), From: new(Num(1)), SigningID: id}
				refuses(fmt.Sprintf("%s under the id %q", feed, id), func() *Failure {
					return watch(r.ctx, r.api, n, "VerifierService/"+feed, query, func(struct{}) bool { return false })
				})
			}
			refuses(fmt.Sprintf("a statement under the id %q", id), func() *Failure {
				query := Query{Account: new(Num(firstTrader)), From: new(Num(1)), SigningID: id}
				return r.api.call(n, "VerifierService/GetStatement", readLimit, query, &struct{}{})
			})
			refuses("trades after "+after, func() *Failure {
				return r.api.call(n, "VerifierService/ListTrades", readLimit, MarketQuery{After: after}, &struct{}{})
			})
		}
	})
}

func (r *Run) header(height Num) []byte {
	var body []byte
	if !until(readLimit, func() (ok bool) {
		body, ok = r.api.download(r.ledgers()[0], fmt.Sprint("/v1/blocks/", height))
		return ok
	}) {
		abort("block %d could not be read: %s", height, body)
	}
	return readBlock(body).header
}

// keepHeaders returns a check that an act's last block is one of those that the ledger has now.
func (r *Run) keepHeaders() func(Act) {
	headers := map[Num][]byte{}
	for height := range r.ledger("GetCursors", "").Height {
		headers[height+1] = r.header(height + 1)
	}
	return func(act Act) {
		r.check("RESTORE-6", "a rolled-back ledger makes no block beside its readers", bytes.Equal(headers[act.Cut], r.header(act.Cut)), fmt.Sprintf("block %d is new", act.Cut))
	}
}
