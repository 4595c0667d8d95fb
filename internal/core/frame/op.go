package frame

import "encoding/binary"

// OpKind says what an operation does. The numbers are part of the signed format.
type OpKind uint8

// The operations, with the fields of [Op] that each uses, in their order on the wire.
const (
	Transfer    OpKind = 1 // Asset, Account, Amount, and any Reference and Aliases
	PlaceOrder  OpKind = 2 // Side, TimeInForce (in the tag); Market, OrderID, Price, Lots, and any LastBlock or Slippage
	Cancel      OpKind = 3 // Market, OrderID
	CancelAll   OpKind = 4 // Market, which may be AllMarkets
	Withdraw    OpKind = 5 // Asset, PublicKey (the ledger address), Amount
	OpenAccount OpKind = 6 // Once (in the tag); PublicKey
	AddKey      OpKind = 7 // TradeOnly, NoLimit (in the tag); PublicKey, and MaxFee if it is not 0
	RevokeKey   OpKind = 8 // Key

	// From edition 2. Kinds 9 and 10 are the tags of a last block and a salt.

	Replace     OpKind = 11 // as PlaceOrder, but not ImmediateOrCancel; Lots includes what has been filled
	Grant       OpKind = 12 // Market, Key, Price, Lots (the position), Amount (the loss), MaxFee (the crowd fees)
	Sweep       OpKind = 13 // Key
	CancelAfter OpKind = 14 // LastBlock, or 0 to turn the dead man's switch off

	// These share kind 15 and differ in their flags, so each one's number is its whole tag.

	RemoveEnded   OpKind = 0x0f // Market, Account, OrderID
	CollectFees   OpKind = 0x1f // Market
	HoldTrading   OpKind = 0x2f // only for the operator
	ResumeTrading OpKind = 0x3f // likewise

	// From edition 3. Each says an end state, and so holds whatever has happened since it was signed.

	RevokePublicKey OpKind = 0x4f // PublicKey
	KeepKey         OpKind = 0x5f // PublicKey, Key (where to look for it), OrAdd, and with that MaxFee
	RevokeOtherKeys OpKind = 0x6f
	RevokeGrants    OpKind = 0x7f // Key
)

// Side says whether an order buys or sells its market's base asset.
type Side uint8

// The sides of a book.
const (
	Buy  Side = 0
	Sell Side = 1
)

// Opposite returns the side that s trades with.
func (s Side) Opposite() Side { return s ^ 1 }

// TimeInForce says what becomes of the part of an order that does not trade at once.
type TimeInForce uint8

// The times in force.
const (
	GoodTillCancelled TimeInForce = 0 // the remainder rests
	ImmediateOrCancel TimeInForce = 1 // the remainder is dropped
	PostOnly          TimeInForce = 2 // it rests whole, or is refused if it would trade
	FillOrKill        TimeInForce = 3 // all of it trades at once, or none; from edition 2
)

// Op is one operation. Fields that its Kind does not use are zero when decoded
// and ignored when encoded.
type Op struct {
	Kind        OpKind
	Side        Side
	TimeInForce TimeInForce
	AtMarket    bool   // the order trades only within Slippage of the best price that it finds, and never beyond Price
	Slippage    uint16 // in parts of SlippageScale
	TradeOnly   bool   // the added key may place and cancel orders, and nothing else
	NoLimit     bool   // and needs no grant for that
	Once        bool   // no account is opened if the key has opened one
	OrAdd       bool   // the key to keep has full rights, and is added if the account lacks it
	Capped      bool   // the transfer's Reference and Aliases may cost at most MaxFee; from edition 3
	Asset       uint16
	Market      uint16
	Reference   Reference // the rules refuse a second transfer from one account with the same
	OrderID     uint32    // the client's name for an order, unique among its open orders in Market
	Account     uint64    // the receiver, or an ended order's owner
	Key         uint64    // an index in the key table
	Amount      uint64    // in the asset's smallest unit
	MaxFee      uint64    // what the added key may cost, if that is over the usual fee
	Price       uint64    // in ticks
	Lots        uint64
	LastBlock   uint64 // the last in which the order, or the account's orders, may trade; below 2^32, and 0 for none
	Hint        uint64 // another name for the transfer's invoice, where a hash hides its text, or 0; only if it is Capped
	PublicKey   [32]byte
	Aliases     Aliases // only with a Reference
}

// HasReference is !op.Reference.IsZero(), without the copy.
func (op *Op) HasReference() bool { return op.Reference.form != noReference }

// Places reports whether the operation can put an order in a book.
func (op *Op) Places() bool { return op.Kind == PlaceOrder || op.Kind == Replace }

// An operation starts with a tag byte: more(1) flags(3) kind(4). Marking all
// but the last operation saves the byte that a count would take.
const (
	tagKind       = 0x0f
	tagFlagsShift = 4
	tagFlags      = 0x07
	tagMore       = 0x80

	// tagLastBlock may come before the first operation, with a varint. It is no operation itself.
	tagLastBlock = tagMore | 9
	// tagSalt may come next, with saltSize bytes that only make the transaction's id its own.
	tagSalt  = tagMore | 10
	saltSize = 8
	// tagCapped may come before a transfer with a reference, and its high byte, with a varint.
	tagCapped = tagLastBlock | 1<<tagFlagsShift
	// tagHinted may come in its place, with hintSize bytes before the varint.
	tagHinted = tagLastBlock | 2<<tagFlagsShift
	hintSize  = 8
)

// openOnce is the flag of an OpenAccount.
const openOnce = 1

// The flags of an AddKey.
const (
	tradingKey   = 1
	pricedKey    = 2
	unlimitedKey = 4
)

func (op *Op) tag(more bool) byte {
	var flags byte
	switch {
	case op.Kind.isControl(), op.Kind.IsOnEarmark():
	case op.Kind > RevokeKey && op.Kind < Replace || op.Kind > RemoveEnded && op.Kind&tagKind != RemoveEnded || op.Kind > RevokeGrants:
		return 0
	case op.Kind == Transfer:
		flags = op.transferFlags()
	case op.Places() && (op.Side > Sell || op.TimeInForce > FillOrKill):
		return 0 // so that it cannot pass for a different order
	case op.Places():
		flags = op.orderFlags()
	case op.Kind == OpenAccount && op.Once:
		flags = openOnce
	case op.Kind == AddKey:
		if op.TradeOnly {
			flags = tradingKey
		}
		if op.MaxFee != 0 {
			flags |= pricedKey
		}
		if op.NoLimit {
			flags |= unlimitedKey
		}
	}
	tag := flags<<tagFlagsShift | byte(op.Kind)
	if more {
		tag |= tagMore
	}
	return tag
}

func (op *Op) transferFlags() byte {
	if op.Aliases.Count > 0 {
		return op.Reference.form | withAliases
	}
	return op.Reference.form
}

func appendTransfer(dst []byte, op *Op) []byte {
	dst = binary.AppendUvarint(append(dst, byte(op.Asset)), op.Account)
	dst = appendReference(binary.AppendUvarint(dst, op.Amount), &op.Reference)
	return appendAliases(dst, &op.Aliases)
}

func appendOp(dst []byte, op *Op, more bool) []byte {
	switch {
	case !op.Capped || op.Kind == ReleaseEarmark || op.Kind == ReturnEarmark: // whose reference costs nothing
	case op.Hint != 0:
		dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(append(dst, tagHinted), op.Hint), op.MaxFee)
	default:
		dst = binary.AppendUvarint(append(dst, tagCapped), op.MaxFee)
	}
	dst = append(appendWide(dst, op), op.tag(more))
	switch op.Kind {
	case Transfer:
		dst = appendTransfer(dst, op)
	case Earmark, ReleaseEarmark, ReturnEarmark:
		dst = appendEarmark(dst, op)
	case PlaceOrder, Replace:
		dst = binary.AppendUvarint(append(dst, byte(op.Market)), uint64(op.OrderID))
		dst = binary.AppendUvarint(dst, op.Price)
		dst = appendOptions(binary.AppendUvarint(dst, op.Lots), op)
	case Cancel:
		dst = binary.AppendUvarint(append(dst, byte(op.Market)), uint64(op.OrderID))
	case CancelAll:
		dst = append(dst, byte(op.Market))
	case Withdraw:
		dst = append(append(dst, byte(op.Asset)), op.PublicKey[:]...)
		dst = binary.AppendUvarint(dst, op.Amount)
	case OpenAccount, AddKey:
		dst = append(dst, op.PublicKey[:]...)
		if op.Kind == AddKey && op.MaxFee != 0 {
			dst = binary.AppendUvarint(dst, op.MaxFee)
		}
	case RevokePublicKey:
		dst = append(dst, op.PublicKey[:]...)
	case KeepKey:
		dst = appendKept(dst, op)
	case RevokeKey, Sweep, RevokeGrants:
		dst = binary.AppendUvarint(dst, op.Key)
	case Grant:
		dst = binary.AppendUvarint(append(dst, byte(op.Market)), op.Key)
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, op.Price), op.Lots)
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, op.Amount), op.MaxFee)
	case CancelAfter:
		dst = binary.AppendUvarint(dst, op.LastBlock)
	case RemoveEnded:
		dst = binary.AppendUvarint(append(dst, byte(op.Market)), op.Account)
		dst = binary.AppendUvarint(dst, uint64(op.OrderID))
	case CollectFees:
		dst = append(dst, byte(op.Market))
	default:
		dst = appendControl(dst, op)
	}
	return dst
}

// op decodes one operation and reports whether another follows it. It sets only the fields that the operation has.
func (c *cursor) op(op *Op) (more bool) {
	tag, high := c.byte(), byte(0)
	if op.Capped, op.Hint = tag == tagCapped || tag == tagHinted, 0; op.Capped {
		if tag == tagHinted && c.skip(hintSize) {
			if op.Hint = binary.LittleEndian.Uint64(c.data[c.at-hintSize:]); op.Hint == 0 {
				c.fail(flawHint)
			}
		}
		op.MaxFee, tag, c.edition = c.uvarint(), c.byte(), max(c.edition, CapsEdition)
	}
	wide := tag == tagWide
	if wide {
		high, tag = c.byte(), c.byte()
	}
	flags := tag >> tagFlagsShift & tagFlags
	op.Kind = OpKind(tag & tagKind)
	var maxFlags byte
	switch op.Kind {
	case Transfer:
		op.Asset, op.Account, op.Amount = c.number(), c.uvarint(), c.uvarint()
		form := flags &^ withAliases
		if form == textReference || form == digestReference {
			maxFlags = flags
			c.reference(&op.Reference, form)
			if flags != form {
				c.aliases(&op.Aliases)
			}
		}
	case PlaceOrder, Replace:
		maxFlags = tagFlags
		c.order(op, flags)
	case Cancel:
		op.Market, op.OrderID = c.number(), c.uvarint32()
	case CancelAll:
		op.Market = c.number()
	case Withdraw:
		op.Asset = c.number()
		c.key(&op.PublicKey)
		op.Amount = c.uvarint()
	case OpenAccount:
		maxFlags, op.Once = openOnce, flags == openOnce
		if op.Once {
			c.edition = max(c.edition, 2)
		}
		c.key(&op.PublicKey)
	case AddKey:
		maxFlags = c.addKey(op, flags)
	case RevokeKey, Sweep:
		op.Key = c.uvarint()
	case Grant:
		op.Market, op.Key, op.Price = c.number(), c.uvarint(), c.uvarint()
		op.Lots, op.Amount, op.MaxFee = c.uvarint(), c.uvarint(), c.uvarint()
	case CancelAfter:
		op.LastBlock = c.block()
	case RemoveEnded:
		maxFlags, op.Kind = tagFlags, OpKind(tag&^tagMore)
		c.wholeTagged(op)
	default:
		maxFlags = c.control(op, tag)
	}
	if wide {
		c.widen(op, high)
	}
	if op.Kind >= Replace {
		c.edition = max(c.edition, 2)
	}
	if op.Capped && (op.Kind != Transfer && op.Kind != Earmark || flags == noReference) {
		c.fail(flawCap)
	}
	if flags > maxFlags {
		c.fail(flawFlags)
	}
	return tag&tagMore != 0 && c.flaw == flawNone
}

// wholeTagged decodes the fields of an operation that shares kind 15.
func (c *cursor) wholeTagged(op *Op) {
	if op.Kind >= RevokePublicKey {
		c.endState(op)
	}
	if op.Kind <= CollectFees {
		op.Market = c.number()
	}
	if op.Kind == RemoveEnded {
		op.Account, op.OrderID = c.uvarint(), c.uvarint32()
	}
}

func (c *cursor) addKey(op *Op, flags byte) (maxFlags byte) {
	maxFlags, op.TradeOnly = tradingKey|pricedKey, flags&tradingKey != 0
	op.NoLimit = op.TradeOnly && flags&unlimitedKey != 0
	if op.NoLimit {
		maxFlags, c.edition = maxFlags|unlimitedKey, max(c.edition, 2)
	}
	c.key(&op.PublicKey)
	if op.MaxFee = 0; flags&pricedKey != 0 {
		op.MaxFee = c.positive(flawFee)
	}
	return maxFlags
}

func (c *cursor) order(op *Op, flags byte) {
	op.Side, op.TimeInForce = Side(flags&1), TimeInForce(flags>>1)
	op.Market, op.OrderID, op.Price, op.Lots = c.number(), c.uvarint32(), c.uvarint(), c.uvarint()
	if flags&withOptions == withOptions {
		c.options(op)
	}
	if op.Kind == Replace && !op.TimeInForce.Rests() {
		c.fail(flawFlags)
	}
}
