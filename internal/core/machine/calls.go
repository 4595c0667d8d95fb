package machine

import (
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/riscv"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
)

var frameInfoSize = uint64(binary.Size(abi.FrameInfo{}))

// call makes the host call that the registers describe. See package abi.
func (m *machine) call() {
	call := abi.Call(m.x[riscv.A7])
	if m.onCall != nil {
		m.onCall(call)
	}
	a, b, c := m.x[riscv.A0], m.x[riscv.A0+1], m.x[riscv.A0+2]
	var verdict, ok bool
	switch call {
	case abi.Halt:
		m.halt()
		return
	case abi.Label:
		m.label, ok = uint32(a), true
	case abi.LoadCell:
		ok = m.loadCell(state.Index(a), m.ram.edit(b, state.CellBytes))
	case abi.StoreCell:
		ok = m.storeCell(state.Index(a), m.ram.read(b, state.CellBytes))
	case abi.LoadFrameInfo:
		_, err := binary.Encode(m.ram.edit(a, frameInfoSize), binary.LittleEndian, m.world.frameInfo())
		ok = err == nil
	case abi.LoadFramePage:
		ok = m.loadFramePage(a, b)
	case abi.SHA512Block:
		digest, block := m.ram.edit(a, 64), m.ram.read(b, 128)
		if ok = digest != nil && block != nil; ok {
			sha512Block(digest, block, c != 0)
		}
	case abi.ScalarMul:
		product, wide, factor := m.ram.edit(a, 32), m.ram.read(b, 64), m.ram.read(c, 32)
		if ok = product != nil && wide != nil && factor != nil; ok {
			scalarMul(product, wide, factor)
		}
	case abi.PointMulAdd:
		verdict, ok = m.ram.pointMulAdd(a, b, c)
	case abi.CheckSignature:
		sum, s := m.ram.read(a, 32), m.ram.read(b, 32)
		ok = sum != nil && s != nil
		verdict = ok && checkSignature(sum, s)
	case abi.CheckKey:
		key := m.ram.read(a, 32)
		ok = key != nil
		verdict = ok && sig.UsableKey((*[32]byte)(key))
	}
	m.x[riscv.A0] = flag(verdict)
	if !ok {
		m.trap("made an unknown host call, or one with a bad argument")
	}
}

func (m *machine) loadCell(i state.Index, buffer []byte) bool {
	if i >= state.Cells || buffer == nil {
		return false
	}
	*(*state.Cell)(buffer) = m.world.cell(i)
	return true
}

func (m *machine) storeCell(i state.Index, buffer []byte) bool {
	if i >= state.Cells || buffer == nil {
		return false
	}
	m.world.setCell(i, (*state.Cell)(buffer))
	return true
}

func (m *machine) loadFramePage(n, address uint64) bool {
	if n >= maxFramePages {
		return false
	}
	page := m.world.framePage(int(n))
	return page != nil && copy(m.ram.edit(address, uint64(len(page))), page) == len(page)
}

const maxFramePages = frame.MaxFrameSize / frame.PageSize

// pageBounds returns where page n lies in a frame. Past the end it is empty.
func pageBounds(n, frameLength int) (start, end int) {
	return min(n*frame.PageSize, frameLength), min((n+1)*frame.PageSize, frameLength)
}
