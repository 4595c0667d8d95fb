//go:build guest

// Package hostcall makes the host calls of package abi from inside the guest.
package hostcall

import "github.com/tidewell/quayside/internal/core/machine/abi"

// The assembly reads these through go_asm.h.
const (
	callLabel          = abi.Label
	callLoadCell       = abi.LoadCell
	callStoreCell      = abi.StoreCell
	callLoadFrameInfo  = abi.LoadFrameInfo
	callLoadFramePage  = abi.LoadFramePage
	callSHA512Block    = abi.SHA512Block
	callScalarMul      = abi.ScalarMul
	callPointMulAdd    = abi.PointMulAdd
	callCheckSignature = abi.CheckSignature
	callCheckKey       = abi.CheckKey
)

// Label says that the following steps belong to transaction n-1, or to none if n is zero.
func Label(n int)

// LoadCell reads a cell of the state.
//
//go:noescape
func LoadCell(index uint64, cell *[64]byte)

// StoreCell writes a cell of the state.
//
//go:noescape
func StoreCell(index uint64, cell *[64]byte)

// LoadFrameInfo describes the frame.
//
//go:noescape
func LoadFrameInfo(info *abi.FrameInfo)

// LoadFramePage copies page n of the frame to the memory that starts at to.
//
//go:noescape
func LoadFramePage(n int, to *byte)

// SHA512Block compresses a block into digest, which starts afresh if first is set.
//
//go:noescape
func SHA512Block(digest *[64]byte, block *[128]byte, first bool)

// ScalarMul sets product to a·b modulo the group's order.
//
//go:noescape
func ScalarMul(product *[32]byte, a *[64]byte, b *[32]byte)

// PointMulAdd adds [scalar]point to sum, and reports whether both were points.
//
//go:noescape
func PointMulAdd(sum, scalar, point *[32]byte) bool

// CheckSignature reports whether s is canonical and [8]([s]B − sum) is the identity.
//
//go:noescape
func CheckSignature(sum, s *[32]byte) bool

// CheckKey reports whether key is a point that is not of small order.
//
//go:noescape
func CheckKey(key *[32]byte) bool
