package main

// Runs the posted order through the model of the exchange, which is written from the documents and shares no code with the product.

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"github.com/tidewell/quayside/internal/lab/audit/model"
)

// Model is the exchange after some of the posted order.
type Model struct {
	*model.Exchange
	deposited Amounts
}

func newModel(start *Start) *Model {
	const dayMs, referenceRoom = 86_400_000, 1 << 24
	chain := start.Chain
	terms := model.Terms{
		Edition: int(chain.RulesEdition), DayBlocks: uint64((dayMs + chain.BlockTimeMs - 1) / chain.BlockTimeMs), Assets: assets, Width: start.Width,
		OpenAccountFee: uint64(chain.OpenAccountFee), AddKeyFee: uint64(chain.AddKeyFee), WithdrawalFee: uint64(chain.WithdrawalFee),
		Room: model.Room{NewKeys: start.Room.NewKeys, Orders: start.Room.Orders, Outbox: start.Room.Outbox, CrowdFee: start.Room.CrowdFee, References: referenceRoom},
		// No scenario sends a key that is off the curve.
		UsableKey: func(*[32]byte) bool { return true },
	}
	for _, m := range chain.Markets {
		terms.Markets = append(terms.Markets, model.Market{Base: uint16(m.Base), Quote: uint16(m.Quote), Lot: uint64(m.Lot), Tick: uint64(m.Tick)})
	}
	m := &Model{Exchange: model.New(terms)}
	for range start.Accounts {
		account := m.Open([32]byte{}) // the rules never look an account of genesis up by its key
		for asset, amount := range start.Opening[:assets] {
			m.Fund(account, uint16(asset), uint64(amount))
			m.deposited[asset] += amount
		}
	}
	return m
}

// Holdings is an account's money.
type Holdings struct{ Available, Held Amounts }

func (h Holdings) total() (sum Amounts) {
	for asset := range sum {
		sum[asset] = h.Available[asset] + h.Held[asset]
	}
	return sum
}

func (m *Model) holdings(account Num) (h Holdings) {
	for _, b := range m.Account(uint64(account)).Balances {
		h.Available[b.Asset], h.Held[b.Asset] = Num(b.Available), Num(b.Held)
	}
	return h
}

// levels is one side of a book, best price first.
func (m *Model) levels(market int, side string, height Num) []Level {
	return levelsOf(m.LiveDepth(uint16(market), side == sell, uint64(height)))
}

// resting also counts the orders that have ended, and that nobody has removed.
func (m *Model) resting(market int, side string) []Level {
	return levelsOf(m.Depth(uint16(market), side == sell))
}

func levelsOf(depth []model.Level) (levels []Level) {
	for _, level := range depth {
		levels = append(levels, Level{Price: Num(level.Price), Lots: Num(level.Lots)})
	}
	return levels
}

// replay takes the model through the posted order, and stops for each probe.
type replay struct {
	*Judge
	model  *Model
	probes []probe // by position
	next   int     // the number of the transaction to run
	clock  Num     // of the last
	made   int     // withdrawals before it
	parted bool    // the model and the chain differ, and so would all that follows
}

func (j *Judge) judgeRules(probes []probe) {
	p, frames := &replay{Judge: j, model: newModel(j.start), probes: probes}, j.framesByFirst()
	clocks := j.clocksByHeight()
	for p.look(); p.next < len(j.posted) && !p.parted; {
		tx := &j.posted[p.next]
		p.setClock(tx, clocks[tx.Height])
		frame, read := frames[tx.Number]
		switch {
		case tx.Route == upgraded:
			p.model.Upgrade(j.upgradeFrame(tx))
			p.compare(model.Result{Applied: true})
		case tx.Route == listed:
			p.compare(model.Result{Applied: true, Outcomes: []string{p.model.List(j.listing(tx.Operations[0]).frame())}})
		case tx.Route == deposited:
			p.compare(model.Result{Applied: true, Outcomes: []string{p.model.credit(tx.Operations[0])}})
		case tx.Effect == skipped || !tx.applied() && !read:
			p.advance() // POST-2 judges it
		case read:
			p.run(frame, false)
		default:
			p.runAlone(tx)
		}
		if p.model.Lost {
			p.giveUp("a cancel_all of edition 0 that ran out of work")
		}
	}
}

// runAlone gives a transaction all the work that it may have. The record has the frames of each block in which work ran out.
func (p *replay) runAlone(tx *Tx) {
	signed := Signed{Key: tx.Key, Sequence: tx.Sequence, LastBlock: tx.LastBlock}
	for _, op := range tx.Operations {
		signed.Orders = append(signed.Orders, op.Order)
	}
	const frameWork = 8192
	bytes := append(signed.body(), make([]byte, 64)...)
	frame := model.DecodeSequenced(frameOf(bytes, 1, frameWork))
	if tx.Route == forced {
		frame = model.DecodeSingle(bytes)
	}
	switch {
	case len(frame.Txs) == 0:
		p.giveUp(fmt.Sprint("operations that the checker cannot write: ", lazy{tx.Operations}))
	case tx.Route == sequenced && tx.ranOut() && slices.ContainsFunc(p.events, func(e Event) bool { return zeroIfNil(e.Frames).Height == tx.Height }):
		p.giveUp("work that ran out in a block whose frames could not be read")
	default:
		p.run(frame, tx.Route == forced)
	}
}

func (p *replay) run(frame model.Frame, forced bool) {
	valid := p.model.Reads(frame) && p.model.Affords(frame, forced) && len(frame.Txs) > 0 &&
		(p.model.IsOperators(frame, forced) || !slices.ContainsFunc(frame.Txs, func(tx model.Tx) bool { return p.model.Signer(tx.Key) == nil }))
	if p.parted = !p.insist("RULE-1", valid, "number %d ran, and by the rules its frame is skipped", p.next); p.parted {
		return
	}
	p.model.Run(frame, forced, func(_ *model.Tx, result model.Result) {
		if !p.parted {
			p.compare(result)
		}
	})
}

func (m *Model) credit(op Op) string {
	d := model.Deposit{Account: uint64(op.To), Asset: uint16(op.Asset), Amount: uint64(op.Amount)}
	if op.PublicKey != "" {
		d.Account, d.Key = math.MaxUint64, key32(op.PublicKey)
	}
	d.Refund = key32(zeroIfNil(op.Withdrawal).To)
	m.deposited[op.Asset] += op.Amount
	return m.Credit(d)
}

func key32(text string) (key [32]byte) {
	bytes, _ := hex.DecodeString(text)
	copy(key[:], bytes)
	return key
}

// upgradeFrame is what the ledger should have posted, by "Posted frames" in docs/programmers/signing.md.
func (j *Judge) upgradeFrame(tx *Tx) []byte {
	chain := j.termsAt(tx.Height).Chain
	image := key32(chain.ImageHash)
	if chain.RulesEdition == 0 {
		return image[:]
	}
	frame := binary.LittleEndian.AppendUint64(image[:], uint64(tx.Height+2*j.start.InboxBlocks))
	frame = append(frame, make([]byte, 8)...)
	change := func(tag byte, value Num) { frame = binary.LittleEndian.AppendUint64(append(frame, tag), uint64(value)) }
	const nextNumberTag, revokedTag, keeperTag = 1, 10, 11
	act := j.restoreBefore(tx.Height)
	// A restore's own frame is followed by one for each key that it revokes again.
	if earlier := j.ownFramesBetween(j.postedBy(act.Cut), tx.Number); 0 < earlier && earlier <= len(act.Revoked) {
		change(revokedTag, 1+act.Revoked[earlier-1].Key)
		change(keeperTag, 1+act.Revoked[earlier-1].Keeper)
	} else if act.Skip > 0 {
		change(nextNumberTag, act.Skip)
	}
	return frame
}

func (j *Judge) ownFramesBetween(from, to Num) (count int) {
	for _, tx := range j.posted[from:to] {
		if tx.Route == upgraded {
			count++
		}
	}
	return count
}

// effects is what a transaction did, in a form that the model and the chain both give.
type effects struct {
	Applied     bool
	Outcomes    []string
	Trades      []Trade
	Withdrawals []Payout
}

func (e effects) equal(other effects) bool {
	return e.Applied == other.Applied && slices.Equal(e.Outcomes, other.Outcomes) && slices.Equal(e.Trades, other.Trades) && slices.Equal(e.Withdrawals, other.Withdrawals)
}

// effects also reports whether each trade and withdrawal is shown under the operation that made it.
func (t *Tx) effects() (e effects, placed bool) {
	e.Applied, placed = t.applied(), true
	for _, op := range t.Operations {
		if e.Applied {
			e.Outcomes, e.Trades = append(e.Outcomes, op.Outcome), append(e.Trades, op.Trades...)
		}
		if op.Withdrawal != nil {
			e.Withdrawals = append(e.Withdrawals, *op.Withdrawal)
		}
		pays := op.Kind == "withdraw" && op.Outcome == "ok" || op.Outcome == "refunded"
		stray := slices.ContainsFunc(op.Trades, func(trade Trade) bool { return trade.Market != op.Market || trade.TakerOrder != op.OrderID })
		placed = placed && !stray && pays == (op.Withdrawal != nil)
	}
	return e, placed
}

func (p *replay) compare(result model.Result) {
	tx, want := &p.posted[p.next], effects{Applied: result.Applied, Outcomes: result.Outcomes}
	for _, t := range result.Trades {
		want.Trades = append(want.Trades, Trade{tx.Number, int(t.Market), Num(t.Price), Num(t.Lots), Num(t.Taker), Num(t.TakerOrder), Num(t.Maker), Num(t.MakerOrder), Num(t.TakerFee), Num(t.MakerFee)})
	}
	for ; p.made < len(p.model.Withdrawals); p.made++ {
		w := p.model.Withdrawals[p.made]
		want.Withdrawals = append(want.Withdrawals, Payout{Num(p.made), hex.EncodeToString(w.To[:]), int(w.Asset), Num(w.Amount)})
	}
	got, placed := tx.effects()
	p.parted = !p.check("RULE-1", placed && got.equal(want), "number %d came out as %s, and by the rules as %s", p.next, lazy{tx.Operations}, lazy{want})
	if !p.parted {
		p.advance()
	}
}

func (p *replay) advance() {
	p.next++
	p.look()
}

func (p *replay) look() {
	for ; len(p.probes) > 0 && p.probes[0].after == Num(p.next); p.probes = p.probes[1:] {
		p.probes[0].look(p.model)
	}
}

// giveUp is no pass: the scenario counts as unfinished.
func (p *replay) giveUp(cause string) {
	p.parted = true
	p.Unjudged = append(p.Unjudged, fmt.Sprintf("the model stopped at number %d, for %s", p.next, cause))
}

// framesByFirst returns the recorded frames, by the numbers of their first transactions.
func (j *Judge) framesByFirst() map[Num]model.Frame {
	byFirst := map[Num]model.Frame{}
	for _, e := range j.events {
		if e.Frames == nil {
			continue
		}
		block := j.posted[j.postedBy(e.Frames.Height-1):j.postedBy(e.Frames.Height)]
		txs := slices.DeleteFunc(slices.Clone(block), func(tx Tx) bool { return tx.Route != sequenced && tx.Route != operators })
		for _, data := range e.Frames.Frames {
			frame := model.DecodeSequenced(data)
			if !j.insist("READ-2", frame.Count <= len(txs), "block %d has more sequenced transactions than the auditor's feed", e.Frames.Height) {
				break
			}
			if frame.Count > 0 {
				byFirst[txs[0].Number], txs = frame, txs[frame.Count:]
			}
		}
	}
	return byFirst
}
