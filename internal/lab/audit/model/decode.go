package model

import (
	"encoding/binary"
	"math"
	"strings"
)

// The kinds of operation, by their number in a tag.
const (
	transfer = iota + 1
	placeOrder
	cancel
	cancelAll
	withdraw
	openAccount
	addKey
	revokeKey
	replace = iota + 3
	grant
	sweep
	cancelAfter
	removeEnded
	collectFees   = 0x1f
	holdTrading   = 0x2f
	resumeTrading = 0x3f

	revokePublicKey = 0x4f
	keepKey         = 0x5f
	revokeOtherKeys = 0x6f
	revokeGrants    = 0x7f
)

const (
	moreFlag      = 0x80
	sellFlag      = 0x10
	tradeOnlyFlag = 0x10
	iocFlag       = 0x20
	postOnlyFlag  = 0x40
	textFlag      = 0x10
	digestFlag    = 0x20
	aliasFlag     = 0x40
	maxFeeFlag    = 0x20
	onceFlag      = 0x10
	noLimitFlag   = 0x40
	wideTag       = 0x80
	lastBlockTag  = 0x89
	cappedTag     = 0x99
	hintedTag     = 0xa9
	saltTag       = 0x8a

	maxText     = 36
	digestBytes = 16
	hintBytes   = 8
	saltBytes   = 8

	maxOps          = 256
	maxFrameSigners = 256
	maxFrameWork    = 8192
	headerBytes     = 8
	depositBytes    = 81
	allMarkets      = 65_535
	newAccount      = math.MaxUint64
)

type op struct {
	kind, flags     byte
	asset, market   uint16
	wide, orAdd     bool
	target          uint64 // an account, a key or an order's id
	amount          uint64 // of an asset, or of lots, or the most that a key may cost
	price           uint64 // or what remains of an earmark
	owner           uint64 // of an ended order, or 1 + an earmark's arbiter
	loss, fees      uint64 // of a grant, or a paying key's amount and fees; fees also if it is capped
	capped          bool
	key             [32]byte
	reference, hint string
	aliases         []string
	after           uint64
	checked         bool
	until           uint64 // the last block of an approval or an earmark
	covered         []byte // by the approval that it uses
	orderOptions
}

// Tx is a decoded transaction. It points into the bytes that it came from.
type Tx struct {
	Key, Sequence uint64
	Body          []byte // what was signed, after the domain and the chain's id
	R             [32]byte
	ops           []op
	lastBlock     uint64
	extra         uint64 // the work that its frame keeps for it, beyond the fixed
	salted        bool
}

// Frame is a decoded sequenced or forced frame.
type Frame struct {
	Count int  // transactions that it takes up in the posted order
	Txs   []Tx // none if it is malformed
	S     [32]byte
	work  uint64
	turn  int    // of its transactions
	spare uint64 // for each of the turn's groups, and for the rest
}

type reader struct {
	rest []byte
	bad  bool
	high []byte // of the next operation's asset or market, until that is read
}

func (r *reader) take(n int) []byte {
	if len(r.rest) < n {
		r.bad, r.rest = true, nil
		return make([]byte, n)
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) varint() uint64 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 || size > 1 && r.rest[size-1] == 0 {
		r.bad, r.rest = true, nil
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

func (r *reader) number(o *op) uint16 {
	number := uint16(r.take(1)[0])
	if o.wide {
		number, r.high = number+256*uint16(r.high[0]), nil
		r.bad = r.bad || number < 255 || number == allMarkets
	} else if number == 255 {
		return allMarkets
	}
	return number
}

// tag reads an operation's, after its prefixes.
func (r *reader) tag(o *op) byte {
	tag := r.take(1)[0]
	if o.capped = tag == cappedTag || tag == hintedTag; o.capped {
		if tag == hintedTag {
			o.hint = string(r.take(hintBytes))
			r.bad = r.bad || o.hint == string(make([]byte, hintBytes))
		}
		o.fees, tag = r.varint(), r.take(1)[0]
	}
	if tag == wideTag {
		o.wide, r.high, tag = true, r.take(1), r.take(1)[0]
	}
	return tag
}

func (r *reader) op() (o op, more bool) {
	tag := r.tag(&o)
	o.kind, o.flags = tag&0x0f, tag&0x70
	allowed := byte(0)
	switch o.kind {
	case transfer:
		o.asset, o.target, o.amount = r.number(&o), r.varint(), r.varint()
		allowed = r.reference(&o)
	case earmarkKind:
		r.earmark(&o)
		allowed = o.flags
	case placeOrder:
		o.market, o.target, o.price, o.amount = r.number(&o), r.varint(), r.varint(), r.varint()
		allowed = sellFlag | iocFlag | postOnlyFlag
		r.options(&o)
	case replace:
		o.market, o.target, o.price, o.amount = r.number(&o), r.varint(), r.varint(), r.varint()
		allowed = sellFlag | postOnlyFlag
		r.options(&o)
	case cancelAfter:
		o.lastBlock = r.block()
	case removeEnded:
		o.kind, allowed = o.kind|o.flags, 0x70
		r.endState(&o)
		if o.kind <= collectFees {
			o.market = r.number(&o)
		}
		if o.kind == removeEnded {
			o.owner, o.target = r.varint(), r.varint()
		}
	case grant:
		o.market, o.target, o.price, o.amount = r.number(&o), r.varint(), r.varint(), r.varint()
		o.loss, o.fees = r.varint(), r.varint()
	case cancel:
		o.market, o.target = r.number(&o), r.varint()
	case cancelAll:
		o.market = r.number(&o)
	case withdraw:
		o.asset, o.key, o.amount = r.number(&o), [32]byte(r.take(32)), r.varint()
	case openAccount:
		o.key, allowed = [32]byte(r.take(32)), onceFlag
	case addKey:
		o.key, allowed = [32]byte(r.take(32)), tradeOnlyFlag|maxFeeFlag
		if o.flags&tradeOnlyFlag != 0 {
			allowed |= noLimitFlag
		}
		if o.flags&maxFeeFlag != 0 {
			o.amount = r.varint()
			r.bad = r.bad || o.amount == 0
		}
	case revokeKey, sweep:
		o.target = r.varint()
	default:
		r.control(&o)
	}
	if o.capped && o.reference == "" || r.high != nil || o.flags&^allowed != 0 || (o.kind == placeOrder || o.kind == replace || o.kind == cancel || o.kind == removeEnded) && o.target > math.MaxUint32 {
		r.bad = true
	}
	return o, tag&moreFlag != 0
}

// reference reads one, and any aliases, if the flags call for that. It returns those that it has used.
func (r *reader) reference(o *op) (allowed byte) {
	switch o.flags &^ aliasFlag {
	case textFlag:
		o.reference, allowed = string(r.take(int(r.take(1)[0]))), textFlag
		unprintable := strings.ContainsFunc(o.reference, func(c rune) bool { return c < 0x20 || c > 0x7e })
		r.bad = r.bad || o.reference == "" || len(o.reference) > maxText || unprintable
	case digestFlag:
		o.reference, allowed = string(r.take(digestBytes)), digestFlag
	}
	if allowed != 0 && o.flags&aliasFlag != 0 {
		allowed |= aliasFlag
		r.aliases(o)
	}
	return allowed
}

func (r *reader) tx() Tx {
	start := r.rest
	tx := Tx{Key: r.varint(), Sequence: r.varint()}
	if len(r.rest) > 0 && r.rest[0] == lastBlockTag {
		r.take(1)
		tx.lastBlock = r.varint()
		r.bad = r.bad || tx.lastBlock == 0
	}
	if tx.salted = len(r.rest) > 0 && r.rest[0] == saltTag; tx.salted {
		r.take(1 + saltBytes)
	}
	for more := true; more && !r.bad; {
		var o op
		o, more = r.op()
		tx.ops = append(tx.ops, o)
		r.bad = r.bad || len(tx.ops) > maxOps
	}
	r.endSteps(&tx)
	tx.Body = start[:len(start)-len(r.rest)]
	tx.R = [32]byte(r.take(32))
	return tx
}

func (r *reader) finish(f Frame) Frame {
	if f.S = [32]byte(r.take(32)); r.bad || len(r.rest) > 0 {
		f.Txs, f.turn = nil, 0
	}
	return f
}

// DecodeSingle reads one transaction as its client signed it, which is also a forced frame.
func DecodeSingle(data []byte) Frame {
	r := reader{rest: data}
	return r.finish(Frame{Count: 1, Txs: []Tx{r.tx()}, work: txWork})
}

// DecodeSequenced reads a frame that the operator posted.
func DecodeSequenced(data []byte) Frame {
	r := reader{rest: data}
	header := r.take(headerBytes)
	f := Frame{Count: int(binary.LittleEndian.Uint16(header[2:])), work: uint64(binary.LittleEndian.Uint32(header[4:]))}
	r.bad = r.bad || int(binary.LittleEndian.Uint16(header)) != len(r.rest) || f.Count > maxFrameSigners || f.work > maxFrameWork
	for i := 0; i < f.Count && !r.bad; i++ {
		f.Txs = append(f.Txs, r.tx())
	}
	if first, _ := binary.Uvarint(r.rest); len(r.rest) > len(f.S) && first > txWork {
		turn, spare := r.varint()-txWork, r.varint()
		f.turn, f.spare, r.bad = int(turn), spare, r.bad || turn > uint64(f.Count) || spare > txWork
	}
	if len(r.rest) > len(f.S) {
		var most uint64
		for i := range f.Txs {
			f.Txs[i].extra = r.varint()
			most = max(most, f.Txs[i].extra)
		}
		r.bad = r.bad || most == 0 || most > txWork
	}
	return r.finish(f)
}

// Deposit is a decoded deposit frame.
type Deposit struct {
	Account     uint64
	Key, Refund [32]byte
	Asset       uint16
	Amount      uint64
}

// DecodeDeposit reads a deposit frame, which only the ledger can make.
func DecodeDeposit(data []byte) (Deposit, bool) {
	var high uint16
	if len(data) == depositBytes+1 && data[depositBytes] != 0 {
		high, data = uint16(data[depositBytes]), data[:depositBytes]
	}
	if len(data) != depositBytes {
		return Deposit{}, false
	}
	return Deposit{
		Account: binary.LittleEndian.Uint64(data), Key: [32]byte(data[8:]), Refund: [32]byte(data[40:]),
		Asset: 256*high + uint16(data[72]), Amount: binary.LittleEndian.Uint64(data[73:]),
	}, true
}
