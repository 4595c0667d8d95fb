package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/lab/audit/model"
)

// posted is all that is kept of a posted transaction.
type posted struct {
	id       uint64 // the first bytes of its id, or 0 if it has none
	ticket   uint64 // what a receipt gave it
	outcomes uint32 // a digest
	trades   uint32 // a digest, or 0 for none
	route    uint8
	effect   uint8
	attempts attempts
	revoked  bool // its key was, by then
}

// postedOrder is the posted order, as the model ran it.
type postedOrder struct {
	txs   []posted
	ends  []int      // by height: how many transactions are posted after that block
	byKey [][]uint32 // the number of the sequenced transaction that used each sequence number
}

// heightOf returns the block that holds the transaction with this number.
func (o *postedOrder) heightOf(number int) uint64 {
	height, _ := slices.BinarySearch(o.ends, number+1)
	return uint64(height)
}

// user returns the number of the sequenced transaction that used up a sequence number.
func (o *postedOrder) user(key, sequence uint64) (int, bool) {
	if key >= uint64(len(o.byKey)) || sequence >= uint64(len(o.byKey[key])) {
		return 0, false
	}
	return int(o.byKey[key][sequence]), true
}

func shortID(id []byte) uint64 {
	var first [shortIDBytes]byte
	copy(first[:], id)
	return binary.BigEndian.Uint64(first[:])
}

func (j *judge) idOf(domain byte, body []byte) uint64 {
	var message [256]byte
	id := sha256.Sum256(append(append(append(message[:0], domain), j.chain[:]...), body...))
	return shortID(id[:])
}

func digestOutcomes(outcomes []string) uint32 {
	var text []byte
	for _, outcome := range outcomes {
		text = append(append(text, outcome...), ',')
	}
	return crc32.Checksum(text, castagnoli)
}

// digestTrade extends a transaction's digest of trades.
func digestTrade(digest uint32, t model.Trade) uint32 {
	var fields []byte
	for _, field := range []uint64{uint64(t.Market), uint64(sideOf(t.TakerSells)), t.Price, t.Lots, t.Taker, t.Maker, uint64(t.TakerOrder), uint64(t.MakerOrder), t.TakerFee, t.MakerFee} {
		fields = binary.AppendUvarint(fields, field)
	}
	return crc32.Update(digest, castagnoli, fields) | 1
}

func sideOf(sell bool) api.OrderSide {
	if sell {
		return api.OrderSide_ORDER_SIDE_SELL
	}
	return api.OrderSide_ORDER_SIDE_BUY
}

// framesToAChecker makes each core's batch of signatures large enough to be cheap.
const framesToAChecker = 32

// decode reads a block's frames and checks their signatures, on all cores.
func (j *judge) decode(placed []frame.Placed) (frames []model.Frame, authentic []bool) {
	frames, authentic = make([]model.Frame, len(placed)), make([]bool, len(placed))
	var all sync.WaitGroup
	for first := 0; first < len(placed); first += framesToAChecker {
		all.Go(func() {
			var checker sig.Checker
			var claims []int
			for i := first; i < min(first+framesToAChecker, len(placed)); i++ {
				switch placed[i].Kind {
				case frame.Sequenced:
					frames[i] = model.DecodeSequenced(placed[i].Bytes)
				case frame.Forced:
					frames[i] = model.DecodeSingle(placed[i].Bytes)
				default:
					authentic[i] = true
				}
				if j.claim(&checker, &frames[i], placed[i].Kind == frame.Forced) {
					claims = append(claims, i)
				}
			}
			for n, valid := range checker.Check() {
				authentic[claims[n]] = valid
			}
		})
	}
	all.Wait()
	return frames, authentic
}

// claim adds a frame's signatures to checker, unless it cannot be authentic.
func (j *judge) claim(checker *sig.Checker, f *model.Frame, forced bool) bool {
	if len(f.Txs) == 0 || slices.ContainsFunc(f.Txs, func(tx model.Tx) bool { return j.exchange.Signer(tx.Key) == nil }) {
		return false
	}
	if tx := &f.Txs[0]; forced {
		checker.AddSingle(j.exchange.Signer(tx.Key), (*[64]byte)(slices.Concat(tx.R[:], f.S[:])), []byte{'F'}, j.chain[:], tx.Body)
		return true
	}
	for i := range f.Txs {
		checker.AddPart(j.exchange.Signer(f.Txs[i].Key), &f.Txs[i].R, []byte{'T'}, j.chain[:], f.Txs[i].Body)
	}
	checker.EndAggregate(&f.S)
	return true
}

// replay runs a block's frames through the model and the hasher.
func (j *judge) replay(b Block) {
	for first, span := range frame.Spans(b.Frames) {
		j.replaySpan(b, first, span)
	}
	j.order.ends = append(j.order.ends, len(j.order.txs))
	if b.Sealed != nil {
		j.game.batches = append(j.game.batches, &batch{root: j.hasher.store.Root(), sealed: b.Height, withdrawals: len(j.exchange.Withdrawals)})
		j.checkProofsOf(uint64(len(j.game.batches) - 1))
	}
	for _, key := range j.exchange.Revoked[len(j.talk.revokedIn):] {
		j.talk.revokedIn[key] = b.Height
	}
}

// replaySpan runs the block's frames from first on, of which no later one is a first frame.
func (j *judge) replaySpan(b Block, first int, span []frame.Placed) {
	if span[0].First {
		j.exchange.BeginBlock(span[0].Height, span[0].Paid)
	}
	frames, authentic := j.decode(span)
	var hashing sync.WaitGroup
	hashing.Go(func() { j.hasher.apply(span, authentic) })
	for i, placed := range span {
		j.exchange.At(placed.Height, placed.Paid)
		switch {
		case placed.Kind == frame.Deposit:
			j.runDeposit(b, placed.Bytes)
		case placed.Kind == frame.Listing:
			j.runListing(b, placed.Bytes)
		case placed.Kind == frame.Upgrade:
			j.exchange.Upgrade(placed.Bytes)
			j.post(posted{route: uint8(api.Route_ROUTE_UPGRADE), outcomes: digestOutcomes(nil)}, nil)
		case j.exchange.IsOperators(frames[i], placed.Kind == frame.Forced) && j.exchange.Affords(frames[i], false):
			j.runOperators(frames[i])
		case authentic[i] && j.exchange.Reads(frames[i]) && j.exchange.Affords(frames[i], placed.Kind == frame.Forced):
			made := len(j.exchange.Withdrawals)
			j.runFrame(b, frames[i], placed.Kind == frame.Forced, j.bad.frames[first+i])
			for ; placed.Kind == frame.Forced && made < len(j.exchange.Withdrawals); made++ {
				j.money.forced[uint64(made)] = exit{height: b.Height, unaided: j.money.unmarked[first+i]}
			}
		default:
			j.skipFrame(b, frames[i], placed.Kind == frame.Forced, j.bad.frames[first+i])
		}
	}
	hashing.Wait()
}

// post adds the transaction that the model has just run to the posted order.
func (j *judge) post(p posted, trades []model.Trade) {
	j.sieve.sift(len(j.order.txs), trades)
	j.lists.traded(len(j.order.txs), trades)
	j.order.txs = append(j.order.txs, p)
	j.checkBookFeeds()
}

func (j *judge) runDeposit(b Block, data []byte) {
	tx := posted{route: uint8(api.Route_ROUTE_DEPOSIT)}
	assets, _ := j.exchange.Counts()
	if deposit, ok := model.DecodeDeposit(data); ok && int(deposit.Asset) < assets {
		outcome := j.exchange.Credit(deposit)
		j.Outcomes[outcome]++
		tx.outcomes = digestOutcomes([]string{outcome})
	} else {
		j.violate(InboxOnTime, "block %d places %x as a deposit", b.Height, data)
	}
	j.post(tx, nil)
}

func (j *judge) runOperators(f model.Frame) {
	j.exchange.Run(f, false, func(tx *model.Tx, result model.Result) {
		j.post(posted{id: j.idOf('T', tx.Body), outcomes: digestOutcomes(result.Outcomes), route: uint8(api.Route_ROUTE_OPERATOR)}, nil)
	})
}

func routeOf(forced bool) uint8 {
	if forced {
		return uint8(api.Route_ROUTE_FORCED)
	}
	return uint8(api.Route_ROUTE_SEQUENCED)
}

func (j *judge) skipFrame(b Block, f model.Frame, forced, hostile bool) {
	if !forced && !hostile {
		j.violate(AppliedOnce, "block %d has an operator's frame that is malformed or wrongly signed, from transaction %d", b.Height, len(j.order.txs))
	}
	for range f.Count {
		j.post(posted{route: routeOf(forced), effect: uint8(api.Effect_EFFECT_SKIPPED)}, nil)
	}
}

func (j *judge) runFrame(b Block, f model.Frame, forced, hostile bool) {
	o, domain := &j.order, byte('T')
	if forced {
		domain = 'F'
	} else {
		j.exercise(AppliedOnce, f.Count)
		o.byKey = append(o.byKey, make([][]uint32, len(j.exchange.Keys)-len(o.byKey))...)
	}
	j.exchange.Run(f, forced, func(tx *model.Tx, result model.Result) {
		p := posted{id: j.idOf(domain, tx.Body), outcomes: digestOutcomes(result.Outcomes), route: routeOf(forced), revoked: j.exchange.Keys[tx.Key].Revoked}
		for _, outcome := range result.Outcomes {
			j.Outcomes[outcome]++
		}
		for _, trade := range result.Trades {
			p.trades = digestTrade(p.trades, trade)
		}
		if !result.Applied {
			p.effect = uint8(api.Effect_EFFECT_WRONG_SEQUENCE)
		}
		if !forced && result.Applied {
			o.byKey[tx.Key] = append(o.byKey[tx.Key], uint32(len(o.txs)))
		} else if !forced && !hostile {
			j.violate(AppliedOnce, "block %d posts sequence number %d of key %d, whose next is %d", b.Height, tx.Sequence, tx.Key, len(o.byKey[tx.Key]))
		}
		j.sieve.signed(j.exchange.Keys[tx.Key].Account, len(o.txs), !forced && !hostile)
		j.post(p, result.Trades)
	})
}
