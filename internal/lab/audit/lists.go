package audit

import (
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/lab/audit/model"
)

const (
	// keptTrades of each market are as many as ListTrades gives by default.
	keptTrades = 50
	foundKeys  = 100
)

// lists is what the model's state lacks for checking the reads that search.
type lists struct {
	keys    map[[32]byte][]uint64 // the entries of each public key that was asked for
	indexed int                   // entries of the key table looked at so far
	trades  map[uint16][]numberedTrade
	blocks  []*api.BlockSummary // by height, with the fields that the audit knows
}

type numberedTrade struct {
	model.Trade
	transaction uint64
}

func newLists() lists {
	return lists{keys: map[[32]byte][]uint64{}, trades: map[uint16][]numberedTrade{}, blocks: []*api.BlockSummary{nil}}
}

func publicKeyIn(request *api.FindKeysRequest) (key [32]byte) {
	decoded, _ := hex.DecodeString(request.GetPublicKey()) // a bad one has no answer
	copy(key[:], decoded)
	return key
}

func (l *lists) traded(number int, trades []model.Trade) {
	for _, t := range trades {
		kept := l.trades[t.Market]
		l.trades[t.Market] = append(kept[max(0, len(kept)+1-keptTrades):], numberedTrade{t, uint64(number)})
	}
}

func (j *judge) faultInFoundKeys(request *api.FindKeysRequest, got *api.FindKeysResponse) string {
	l := &j.lists
	for ; l.indexed < len(j.exchange.Keys); l.indexed++ {
		public := j.exchange.Keys[l.indexed].Public
		if entries, asked := l.keys[public]; asked {
			l.keys[public] = append(entries, uint64(l.indexed))
		}
	}
	entries := l.keys[publicKeyIn(request)]
	first, _ := slices.BinarySearch(entries, request.GetFromIndex())
	if entries = entries[first:]; got.GetMore() != (len(entries) > foundKeys) {
		return fmt.Sprintf("`more` %v, where the model has %d entries", got.GetMore(), len(entries))
	}
	var want []*api.Key
	for _, index := range entries[:min(len(entries), foundKeys)] {
		want = append(want, j.key(index))
	}
	return differ(got.GetKeys(), want)
}

// faultInTrades checks a list of the default length. It takes the node to keep that much history.
func (j *judge) faultInTrades(market uint32, got *api.ListTradesResponse) string {
	var told []numberedTrade
	for _, t := range got.GetTrades() {
		told = append(told, numberedTrade{tradeOf(t), t.GetTransaction()})
	}
	if want := j.lists.trades[uint16(market)]; !slices.Equal(told, want) {
		return fmt.Sprintf("%d trades that are not the model's last %d", len(told), len(want))
	}
	return ""
}

// summarise notes a block that has been judged.
func (j *judge) summarise(b Block) {
	first := j.order.ends[len(j.order.ends)-2]
	summary := &api.BlockSummary{
		Height: b.Height, FirstTransaction: uint64(first), Transactions: uint32(len(j.order.txs) - first),
		FinalBatch: j.game.final, WithdrawalsPaid: j.money.paid,
	}
	if b.Sealed != nil {
		summary.SealedBatch = uint64(len(j.game.batches) - 1)
	}
	j.lists.blocks = append(j.lists.blocks, summary)
}

// faultInBlocks checks a list of the latest blocks.
func (j *judge) faultInBlocks(got *api.ListBlocksResponse) string {
	var told []*api.BlockSummary
	for _, b := range got.GetBlocks() {
		told = append(told, &api.BlockSummary{
			Height: b.GetHeight(), FirstTransaction: b.GetFirstTransaction(), Transactions: b.GetTransactions(),
			FinalBatch: b.GetFinalBatch(), WithdrawalsPaid: b.GetWithdrawalsPaid(), SealedBatch: b.GetSealedBatch(),
		})
	}
	return differ(told, j.lists.blocks[max(1, len(j.lists.blocks)-max(len(told), 1)):])
}
