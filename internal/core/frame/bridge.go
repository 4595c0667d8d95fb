package frame

import (
	"encoding/binary"
	"math"
)

// NewAccount in place of an account number opens an account for the deposit's key.
const NewAccount uint64 = math.MaxUint64

// DepositSize is the length of a deposit frame:
// u64 account ‖ key ‖ refund address ‖ u8 asset ‖ u64 amount.
// The asset's high byte follows, unless it is 0.
const DepositSize = 8 + 32 + 32 + 1 + 8

// DepositItem is the content of a deposit frame.
type DepositItem struct {
	Account   uint64   // an account number, or NewAccount
	PublicKey [32]byte // the new account's first key; unused otherwise
	Refund    [32]byte // the ledger address that is paid back if it cannot be credited
	Asset     uint16
	Amount    uint64
}

// Append appends the deposit's frame to dst.
func (d *DepositItem) Append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, d.Account)
	dst = append(append(dst, d.PublicKey[:]...), d.Refund[:]...)
	dst = binary.LittleEndian.AppendUint64(append(dst, byte(d.Asset)), d.Amount)
	if d.Asset > math.MaxUint8 {
		dst = append(dst, byte(d.Asset>>8))
	}
	return dst
}

// Decode reads a deposit frame, and reports whether data is one.
func (d *DepositItem) Decode(data []byte) bool {
	var high byte
	if len(data) == DepositSize+1 {
		high = data[DepositSize]
	}
	if len(data) != DepositSize && high == 0 {
		return false
	}
	d.Account = binary.LittleEndian.Uint64(data)
	copy(d.PublicKey[:], data[8:40])
	copy(d.Refund[:], data[40:72])
	d.Asset = uint16(high)<<8 | uint16(data[72])
	d.Amount = binary.LittleEndian.Uint64(data[73:])
	return true
}

// Withdrawal is money that has left the exchange and that the ledger will pay
// once a final root covers it.
type Withdrawal struct {
	To     [32]byte // a ledger address
	Asset  uint16
	Amount uint64
}

// withdrawalVersion also keeps a withdrawal's cell from being all zero, which is an empty cell.
const withdrawalVersion = 1

// Encode writes the withdrawal's outbox cell:
// address ‖ u64 amount ‖ u8 asset ‖ u8 version ‖ u8 the asset's high byte ‖ zeros.
func (w *Withdrawal) Encode(cell *[64]byte) {
	clear(cell[:])
	copy(cell[:], w.To[:])
	binary.LittleEndian.PutUint64(cell[32:], w.Amount)
	cell[40], cell[41], cell[42] = byte(w.Asset), withdrawalVersion, byte(w.Asset>>8)
}

// Cell returns the withdrawal's outbox cell.
func (w *Withdrawal) Cell() (cell [64]byte) {
	w.Encode(&cell)
	return cell
}

// DecodeWithdrawal reads an outbox cell, and reports whether it holds a withdrawal.
func DecodeWithdrawal(cell [64]byte) (Withdrawal, bool) {
	w := Withdrawal{To: [32]byte(cell[:]), Amount: binary.LittleEndian.Uint64(cell[32:]), Asset: uint16(cell[42])<<8 | uint16(cell[40])}
	return w, w.Cell() == cell
}
