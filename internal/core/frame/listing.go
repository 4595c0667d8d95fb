package frame

import "encoding/binary"

// ListingEdition is the first edition of the rules that reads a [ListingItem].
const ListingEdition = 2

// ListingAction is what the admin does to the catalog. The numbers are part of the signed format.
type ListingAction uint8

// The actions, with the fields of [ListingItem] that each uses besides Number.
const (
	ListAsset    ListingAction = 1 // Symbol, Decimals
	ListMarket   ListingAction = 2 // Base, Quote, Lot, Tick
	HaltMarket   ListingAction = 3
	ReopenMarket ListingAction = 4
	CloseMarket  ListingAction = 5 // it can be repeated, to remove more of the book
	SetFees      ListingAction = 6 // MakerFee, TakerFee, FeeAccount
)

// MarketStatus says whether a market takes orders.
type MarketStatus uint8

// The statuses. A closed market never opens again.
const (
	Open MarketStatus = iota
	Halted
	Closed
)

// MaxSymbol is the length of an asset's longest symbol.
const MaxSymbol = 16

// ListingItem is the content of a listing frame. Its fields are encoded in this order, each at its full width.
type ListingItem struct {
	Action             ListingAction
	Decimals           uint8
	Number             uint16 // of the asset or the market
	Base, Quote        uint16
	MakerFee, TakerFee uint16 // in millionths
	Lot, Tick          uint64
	FeeAccount         uint64
	Symbol             [MaxSymbol]byte // padded with zeros
}

// ListingSize is the length of a listing frame.
const ListingSize = 2 + 5*2 + 3*8 + MaxSymbol

// Append appends the listing's frame to dst.
func (l *ListingItem) Append(dst []byte) []byte {
	dst = append(dst, byte(l.Action), l.Decimals)
	for _, field := range [...]uint16{l.Number, l.Base, l.Quote, l.MakerFee, l.TakerFee} {
		dst = binary.LittleEndian.AppendUint16(dst, field)
	}
	for _, field := range [...]uint64{l.Lot, l.Tick, l.FeeAccount} {
		dst = binary.LittleEndian.AppendUint64(dst, field)
	}
	return append(dst, l.Symbol[:]...)
}

// Decode reads a listing frame, and reports whether data is one.
func (l *ListingItem) Decode(data []byte) bool {
	if len(data) != ListingSize {
		return false
	}
	le := binary.LittleEndian
	l.Action, l.Decimals, l.Number = ListingAction(data[0]), data[1], le.Uint16(data[2:])
	l.Base, l.Quote, l.MakerFee, l.TakerFee = le.Uint16(data[4:]), le.Uint16(data[6:]), le.Uint16(data[8:]), le.Uint16(data[10:])
	l.Lot, l.Tick, l.FeeAccount = le.Uint64(data[12:]), le.Uint64(data[20:]), le.Uint64(data[28:])
	copy(l.Symbol[:], data[36:])
	return l.Action >= ListAsset && l.Action <= SetFees
}

// Work returns what a frame with this action is charged. A close pays for removing orders.
func (a ListingAction) Work() uint32 {
	if a == CloseMarket {
		return TxWork
	}
	return DepositWork
}

func listingWork(data []byte) uint32 {
	if len(data) == 0 {
		return DepositWork
	}
	return ListingAction(data[0]).Work()
}

func (a ListingAction) String() string {
	return name(a, "", "list_asset", "list_market", "halt_market", "reopen_market", "close_market", "set_fees")
}

func (s MarketStatus) String() string { return name(s, "open", "halted", "closed") }

// MarshalText returns the status's name.
func (s MarketStatus) MarshalText() ([]byte, error) { return []byte(s.String()), nil }
