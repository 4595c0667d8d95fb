package verifier

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

func TestEachPartyReadsListsAndIsToldOfItsEarmarks(t *testing.T) {
	t.Parallel()
	const payer, payee, arbiter, far = 1, 2, 3, 100_000
	w := newWorld(t, setup{genesis: func(g *genesis.Genesis) { g.Image = machine.OfEdition(frame.EarmarksEdition).Hash() }})
	p, ctx := w.watcher().start(), t.Context()
	on := func(kind frame.OpKind, invoice int, account, lots, amount uint64) frame.Op {
		return frame.Op{Kind: kind, Reference: frame.NewReference(strconv.Itoa(invoice)), Account: account, Lots: lots, Amount: amount, LastBlock: far}
	}
	force := func(key uint64, ops ...frame.Op) []byte {
		return frame.Sign(w.people.PrivateKey(key), w.g.ID(), frame.DomainForced, key, 0, ops)
	}
	landed := w.land(ledger.Sign(validatortest.Key("rich"), w.g.ID(), &ledger.Inbox{Forced: [][]byte{
		force(payer, on(frame.Earmark, 1, payee, 1+arbiter, 900), on(frame.Earmark, 2, payee, 0, 50), on(frame.Earmark, 3, arbiter, 1+payee, 7),
			on(frame.ReleaseEarmark, 2, payer, 50, 50), on(frame.ReleaseEarmark, 1, payer, 900, 600)),
	}}))
	p.reach(&api.Position{Height: landed.Height + w.g.Limits.InboxBlocks + 1})

	got := must(p.GetEarmark(ctx, &api.GetEarmarkRequest{Payer: payer, Reference: "1"})).Earmark
	want := &api.Earmark{Payer: payer, Reference: "1", Payee: payee, Arbiter: new(uint64(arbiter)), Amount: 900, Remaining: 300, Released: 600, LastBlock: far, Status: "open"}
	require.Equal(t, want.String(), got.String())
	listed := must(p.ListReferences(ctx, &api.ListReferencesRequest{Account: payer, Payees: []uint64{arbiter}})).References
	require.Equal(t, []uint64{0, 7}, []uint64{listed[0].Amount, listed[0].Earmark.Amount})

	for invoices, r := range map[string]*api.ListEarmarksRequest{
		"321": {Account: payee}, "21": {Account: payee, Role: "payee"}, "3": {Account: payee, Role: "arbiter"}, "": {Account: payee, Role: "payer"},
		"31": {Account: payer, Role: "payer", Open: true},
	} {
		var all string
		for r.Limit = 1; ; {
			page := must(p.ListEarmarks(ctx, r))
			require.LessOrEqual(t, len(page.Earmarks), 1)
			for _, e := range page.Earmarks {
				all += e.Reference
			}
			if r.From = page.Next; r.From == 0 {
				break
			}
		}
		require.Equal(t, invoices, all, r)
	}
	require.Empty(t, must(p.ListEarmarks(ctx, &api.ListEarmarksRequest{Account: payee, From: 1 << 60})).Earmarks)

	feed := must(p.WatchPayments(ctx, &api.WatchPaymentsRequest{From: new(uint64), Account: arbiter}))
	defer feed.Close()
	var told []string
	for len(told) < 3 && feed.Receive() {
		for _, line := range feed.Msg().Lines {
			require.True(t, line.Credit+line.Debit == 0 && line.Reference == "" && line.Counterparty == nil, "a note could pass for a payment: %v", line)
			told = append(told, line.Reason+" "+line.Earmark.Reference)
		}
	}
	require.Equal(t, []string{"earmark 1", "earmark 3", "release 1"}, told)

	errorOf := func(_ any, err error) error { return err }
	for cause, err := range map[string]error{
		"not_found: account 2 has no earmark":    errorOf(p.GetEarmark(ctx, &api.GetEarmarkRequest{Payer: payee, Reference: "1"})),
		"not_found: account 4294967297 has no":   errorOf(p.GetEarmark(ctx, &api.GetEarmarkRequest{Payer: payer + 1<<32, Reference: "1"})),
		"not_found: there is no account":         errorOf(p.ListEarmarks(ctx, &api.ListEarmarksRequest{Account: 1 << 40})),
		"the reference is missing":               errorOf(p.GetEarmark(ctx, &api.GetEarmarkRequest{Payer: payer})),
		"invalid_argument: the role must be":     errorOf(p.ListEarmarks(ctx, &api.ListEarmarksRequest{Role: "clerk"})),
		"invalid_argument: 1001 is past the lim": errorOf(p.ListEarmarks(ctx, &api.ListEarmarksRequest{Limit: 1001})),
	} {
		require.ErrorContains(t, err, cause)
	}
}
