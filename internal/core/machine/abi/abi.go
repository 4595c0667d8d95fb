// Package abi is what the machine and its guest program agree on: the memory
// map, the host calls and the image file.
//
//	CodeBase  the image, read-only: instructions, then constants
//	RAMBase   the stack, growing down from StackTop, so an overflow traps
//	StackTop  the guest's workspace, up to RAMBase + RAMSize
//
// A host call is an ECALL with its number in a7 and its arguments in a0 to a2.
// It leaves its result in a0, which is zero unless the call says otherwise. A
// buffer outside RAM, or an index out of range, is a trap.
package abi

// The memory map.
const (
	CodeBase      = 0x10000
	MaxImage      = 512 << 10 // so that one JAL reaches all of it
	RAMBase       = 0x100000
	RAMSize       = 128 << 10
	StackSize     = 32 << 10
	StackTop      = RAMBase + StackSize
	WorkspaceSize = RAMSize - StackSize
)

// ImageHeader starts an image file, and ends with the format's version. The
// rest is loaded at CodeBase and entered there. The file's checksum is the
// image hash in the genesis.
const ImageHeader = "QSIMAGE1"

// Call is the number of a host call.
type Call uint64

// The host calls. Scalars and points are 32 bytes in their Ed25519 encodings,
// and points are decoded by the rules of ZIP-215.
const (
	// Halt ends the frame with the state as it stands.
	Halt Call = iota + 1
	// Label(n) says that the following steps belong to transaction n-1 of the
	// frame, or to none if n is zero. It only serves people reading a dispute.
	Label
	// LoadCell(index, *[64]byte) reads a cell of the state.
	LoadCell
	// StoreCell(index, *[64]byte) writes a cell of the state.
	StoreCell
	// LoadFrameInfo(*FrameInfo) describes the frame.
	LoadFrameInfo
	// LoadFramePage(n, *byte) copies page n of the frame: 1 KiB, or what is left.
	LoadFramePage
	// SHA512Block(state *[64]byte, block *[128]byte, first bool) compresses one
	// block. The state is big-endian, so after the last block it is the digest.
	// If first is set it starts from SHA-512's initial state.
	SHA512Block
	// ScalarMul(product, a *[64]byte, b) sets product to a·b modulo the group's order.
	ScalarMul
	// PointMulAdd(sum, scalar, point) adds [scalar]point to sum and returns 1.
	// If either is not a point it changes nothing and returns 0.
	PointMulAdd
	// CheckSignature(sum, s) returns 1 if s is canonical and [8]([s]B − sum) is the identity.
	CheckSignature
	// CheckKey(key) returns 1 if key is a point that is not of small order.
	CheckKey
)

// FrameInfo is what LoadFrameInfo writes. It has no implicit padding.
type FrameInfo struct {
	Paid   uint64
	Length uint32
	Chain  [20]byte
	Kind   uint8
	First  bool
	// The block's height, in 48 bits. The image of edition 0 has zeros here.
	HeightHigh uint16
	HeightLow  uint32
}
