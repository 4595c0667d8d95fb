// Package statement writes an account's statement as CSV, and checks as it goes that it adds up.
//
//	time,block,transaction,id,reason,counterparty,asset,credit,debit,balance,reference,invoice,market,order,side,price,fee,signer,approver,earmark,payer,payee,step,remaining
//	,,,,opening balance,,USD,,,100.00,,,,,,,,,,,,,,
//	2027-01-05T10:00:02Z,31,7,5bfd...,transfer,42,USD,,12.50,87.50,April @42,April,,,,,,7,,,,,,
//	,33,,,closing balance,,USD,,,87.50,,,,,,,,,,,,,,
package statement

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/sheet"
)

// Summary says what a statement covers: transactions numbered from From, up to but not including Next.
type Summary struct {
	Lines     int               `json:"lines"`
	From      uint64            `json:"from"`
	Next      uint64            `json:"next"`
	SigningID string            `json:"signing_id"` // under which those numbers hold
	Height    uint64            `json:"height"`
	Closing   map[string]string `json:"closing"` // by symbol
	Freshness *api.Freshness    `json:"-"`
}

// Catalog names a chain's assets and markets.
type Catalog interface {
	AssetInfo(uint16) (genesis.Asset, bool)
	MarketInfo(uint16) (client.MarketInfo, bool)
	// FormatPrice writes a price, and then its asset.
	FormatPrice(market uint16, ticks uint64) string
}

type writer struct {
	*sheet.Writer
	account  uint64
	catalog  Catalog
	balances []uint64
	used     map[uint16]opened
}

// opened is an asset that has its opening row.
type opened struct {
	symbol string
	unit   amount.Step
}

// Write writes the pages of one statement, which ends before a time unless that is zero. It fails if they do not add up.
func Write(w io.Writer, account uint64, catalog Catalog, before time.Time, pages iter.Seq2[*api.GetStatementResponse, error]) (Summary, error) {
	out := &writer{
		Writer: sheet.NewWriter(w, "time", "block", "transaction", "id", "reason", "counterparty", "asset", "credit", "debit", "balance", "reference", "invoice",
			"market", "order", "side", "price", "fee", "signer", "approver", "earmark", "payer", "payee", "step", "remaining"),
		account: account, catalog: catalog, used: map[uint16]opened{},
	}
	summary := Summary{Closing: map[string]string{}}
	for page, err := range pages {
		if err == nil && out.balances == nil {
			summary.From, summary.Next = page.From, page.From
			out.balances = out.byAsset(page.Opening)
			for _, opening := range page.Opening {
				err = cmp.Or(err, out.open(uint16(opening.Asset)))
			}
		}
		if err == nil {
			err = out.page(page, summary.Next)
		}
		if err != nil {
			return summary, err
		}
		summary.Lines += len(page.Lines)
		summary.Next, summary.Height, summary.Freshness = page.Next, page.Position.GetHeight(), page.Freshness
	}
	when, block := "", number(summary.Height)
	if !before.IsZero() {
		when, block = before.UTC().Format(time.RFC3339), ""
	}
	for _, asset := range slices.Sorted(maps.Keys(out.used)) {
		out.balanceRow("closing balance", when, block, asset)
		summary.Closing[out.used[asset].symbol] = out.used[asset].unit.Plain(out.balances[asset])
	}
	return summary, out.Flush()
}

func (w *writer) byAsset(amounts []*api.AssetAmount) []uint64 {
	balances := make([]uint64, frame.MaxAssets)
	for _, a := range amounts {
		if int(a.Asset) < len(balances) {
			balances[a.Asset] = a.Amount
		}
	}
	return balances
}

func (w *writer) open(asset uint16) error {
	if _, used := w.used[asset]; used {
		return nil
	}
	listed, known := w.catalog.AssetInfo(asset)
	if !known {
		return fmt.Errorf("the statement has asset %d, and the ledger does not say what that is", asset)
	}
	w.used[asset] = opened{listed.Symbol, amount.Unit(listed.Decimals)}
	w.balanceRow("opening balance", "", "", asset)
	return nil
}

func (w *writer) balanceRow(reason, when, block string, asset uint16) {
	w.Row(when, block, "", "", reason, "", w.used[asset].symbol, "", "", w.used[asset].unit.Plain(w.balances[asset]), "", "", "", "", "", "", "", "", "", "", "", "", "", "")
}

func (w *writer) page(page *api.GetStatementResponse, from uint64) error {
	wrong := func(where uint64) error {
		return fmt.Errorf("the verifier's statement does not add up at transaction %d; do not rely on it, and ask another verifier", where)
	}
	if page.From != from || !slices.Equal(w.byAsset(page.Opening), w.balances) {
		return wrong(from)
	}
	for _, line := range page.Lines {
		asset := uint16(line.Asset)
		if int(line.Asset) >= len(w.balances) || w.balances[asset]+line.Credit-line.Debit != line.Balance {
			return wrong(line.Transaction)
		}
		if err := w.open(asset); err != nil {
			return err
		}
		w.balances[asset] = line.Balance
		unit := w.used[asset].unit
		credit, debit := unit.Plain(line.Credit), ""
		if line.Debit > 0 {
			credit, debit = "", unit.Plain(line.Debit)
		} else if line.Credit == 0 && line.Earmark != nil { // a note
			credit = ""
		}
		var earmark, payer, payee, step, remaining string
		if e := line.Earmark; e != nil {
			earmark, payer, payee, step, remaining = e.Reference, number(e.Payer), number(e.Payee), unit.Plain(line.EarmarkStep), unit.Plain(e.Remaining)
		}
		market, order, side, price, fee := w.trade(line)
		w.Row(time.UnixMilli(line.TimeMs).UTC().Format(time.RFC3339), number(line.Height), number(line.Transaction), line.TransactionId,
			line.Reason, numberIfAny(line.Counterparty), w.used[asset].symbol, credit, debit, unit.Plain(line.Balance), line.Reference, w.invoice(line),
			market, order, side, price, fee, numberIfAny(line.Signer), numberIfAny(line.Approver), earmark, payer, payee, step, remaining)
	}
	if !slices.Equal(w.byAsset(page.Closing), w.balances) {
		return wrong(page.Next)
	}
	return nil
}

// trade returns a line's last cells. Only one of a trade's lines has its fee, so that the column can be summed.
func (w *writer) trade(line *api.StatementLine) (market, order, side, price, fee string) {
	fill := line.Fill
	if fill == nil {
		return "", "", "", "", ""
	}
	m, _ := w.catalog.MarketInfo(uint16(fill.Market))
	price, _, _ = strings.Cut(w.catalog.FormatPrice(uint16(fill.Market), fill.Price), " ")
	side = "buy"
	if fill.Side == api.OrderSide_ORDER_SIDE_SELL {
		side = "sell"
	}
	if line.Asset == uint32(m.Base) {
		quote, _ := w.catalog.AssetInfo(m.Quote)
		fee = amount.Unit(quote.Decimals).Plain(fill.Fee)
	}
	return m.Name, number(uint64(fill.OrderId)), side, strings.ReplaceAll(price, ",", ""), fee
}

// invoice returns a line's reference without the payee's number that pay may have added. One that was typed looks the same.
func (w *writer) invoice(line *api.StatementLine) string {
	if line.Reference == "" {
		return ""
	}
	payee := w.account
	if line.Debit > 0 {
		payee = line.GetCounterparty()
	}
	return client.InvoiceOf(line.Reference, payee)
}

func number(n uint64) string { return strconv.FormatUint(n, 10) }

func numberIfAny(n *uint64) string {
	if n == nil {
		return ""
	}
	return number(*n)
}
