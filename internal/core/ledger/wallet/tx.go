// Package wallet is the part of the ledger's formats that a user needs: the
// transactions that move their money, and the proof of the final root. It is
// apart from the ledger, which runs a whole machine that no client should link.
package wallet

import (
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/genesis"
)

// The first bytes of a user's transactions. Each goes on with the signer's key, a body and a signature.
const (
	KindSend    = 1
	KindInbox   = 2
	KindPlay    = 7
	KindReserve = 9
)

var le = binary.LittleEndian

// Send moves money between two ledger accounts.
type Send struct {
	Sequence uint64 // the signer's next, from 0
	To       genesis.Address
	Asset    uint16
	Amount   uint64
	Tip      uint64 // added to the fee, for an earlier place in the pools
}

// Append appends the body.
func (b *Send) Append(dst []byte) []byte {
	dst = append(le.AppendUint64(dst, b.Sequence), b.To[:]...)
	return AppendTip(le.AppendUint64(AppendAsset(dst, b.Asset), b.Amount), b.Tip)
}

// Inbox puts deposits, and then forced transactions, into the exchange with no
// help from the operator. Each becomes a frame of its own.
type Inbox struct {
	Sequence uint64 // the signer's next, from 0
	Deposits []Deposit
	Forced   [][]byte // each is body ‖ R ‖ s, signed in frame.DomainForced
	Tip      uint64   // added to the fee, for an earlier place in the pools
}

// Deposit moves the signer's money into the exchange. If it cannot be credited
// there, it comes back to the signer as a withdrawal.
type Deposit struct {
	Account   uint64   // an account number, or frame.NewAccount
	PublicKey [32]byte // the new account's first key
	Asset     uint16
	Amount    uint64
}

// Append appends the body.
func (b *Inbox) Append(dst []byte) []byte {
	dst = le.AppendUint32(le.AppendUint64(dst, b.Sequence), uint32(len(b.Deposits)))
	for _, d := range b.Deposits {
		dst = append(le.AppendUint64(dst, d.Account), d.PublicKey[:]...)
		dst = le.AppendUint64(AppendAsset(dst, d.Asset), d.Amount)
	}
	dst = le.AppendUint32(dst, uint32(len(b.Forced)))
	for _, forced := range b.Forced {
		dst = append(le.AppendUint32(dst, uint32(len(forced))), forced...)
	}
	return AppendTip(dst, b.Tip)
}

// Reserve sets some of the signer's bond asset aside, so that the bond need not
// cover it. Only a decree that names it gives it back.
type Reserve struct {
	Sequence uint64 // the signer's next, from 0
	Amount   uint64
	Tip      uint64 // added to the fee, for an earlier place in the pools
}

// Append appends the body.
func (b *Reserve) Append(dst []byte) []byte {
	return AppendTip(le.AppendUint64(le.AppendUint64(dst, b.Sequence), b.Amount), b.Tip)
}

// AppendAsset appends an asset's number as a varint, which for those of a genesis is one byte.
func AppendAsset(dst []byte, asset uint16) []byte { return binary.AppendUvarint(dst, uint64(asset)) }

// AppendTip leaves out a tip of 0, and so each transaction has one encoding.
func AppendTip(dst []byte, tip uint64) []byte {
	if tip == 0 {
		return dst
	}
	return le.AppendUint64(dst, tip)
}
