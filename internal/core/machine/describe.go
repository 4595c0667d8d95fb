package machine

import (
	_ "embed" // for the guest's symbols
	"fmt"
	"strings"

	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/riscv"
	"github.com/tidewell/quayside/internal/core/state"
)

//go:embed guest.sym
var guestSymbols string

// Description tells a person what a step does.
type Description struct {
	Frame       uint32 `json:"frame"`
	Step        uint32 `json:"step"`
	Transaction int    `json:"transaction"`        // its index in the frame, or -1
	PC          uint64 `json:"pc,omitempty"`       // zero if the step runs no instruction
	Function    string `json:"function,omitempty"` // the Go function that PC is in
	Instruction string `json:"instruction"`        // such as "add a2, a1, a0", or "boot", "idle" or "finish"
	Detail      string `json:"detail,omitempty"`   // such as "a1 = 5, a0 = 7"
}

func (d Description) String() string {
	text := d.Instruction
	if d.Detail != "" {
		text += " (" + d.Detail + ")"
	}
	if d.Function != "" {
		text += " in " + d.Function
	}
	return text
}

// Describe reads a step from its proof. It does not check the proof.
func (image *Image) Describe(position uint64, proof []byte) (Description, error) {
	r := reader{rest: proof}
	c, _, _ := decode(&r)
	d := Description{Transaction: -1}
	d.Frame, d.Step = Split(position)
	code := image.code
	switch at := (c.pc - abi.CodeBase) / 4; {
	case r.failure != nil:
		return d, r.failure
	case c.phase == atBoundary:
		d.Instruction, d.Detail = "boot", "start a fresh machine on the state root"
	case d.Step == lastStep:
		d.Instruction, d.Detail = "finish", "leave only the frame's resulting root"
	case c.phase == halted:
		d.Instruction, d.Detail = "idle", "a halted machine steps to itself"
	case c.pc%4 != 0 || at >= uint64(len(code)):
		d.Instruction, d.Detail = "trap", fmt.Sprintf("pc %#x is outside the image", c.pc)
	default:
		d.Transaction, d.PC, d.Function = int(c.label)-1, c.pc, image.functionAt(c.pc)
		d.Instruction, d.Detail = code[at].String(), detail(code[at], &c.x)
	}
	return d, nil
}

func (image *Image) functionAt(pc uint64) (function string) {
	for line := range strings.Lines(image.symbols) {
		var start uint64
		var name string
		if _, err := fmt.Sscanf(line, "%x %s", &start, &name); err != nil || start > pc {
			break
		}
		function = name
	}
	return function
}

func detail(in riscv.Inst, x *[256]uint64) string {
	if in.Op == riscv.ECALL {
		return callDetail(abi.Call(x[riscv.A7]), x[riscv.A0])
	}
	var operands []string
	for _, register := range []uint8{in.Rs1, in.Rs2} {
		if register != riscv.Zero {
			operands = append(operands, fmt.Sprintf("%s = %d", riscv.RegisterName(register), int64(x[register])))
		}
	}
	return strings.Join(operands, ", ")
}

func callDetail(call abi.Call, argument uint64) string {
	cell := fmt.Sprintf("cell %d of region %d", argument&(1<<state.RegionBits-1), argument>>state.RegionBits)
	switch call {
	case abi.Halt:
		return "halt with the new state root"
	case abi.Label:
		return "note which transaction is running"
	case abi.LoadCell:
		return "read " + cell
	case abi.StoreCell:
		return "write " + cell
	case abi.LoadFrameInfo:
		return "read the frame's kind and length"
	case abi.LoadFramePage:
		return fmt.Sprintf("read page %d of the frame", argument)
	case abi.SHA512Block:
		return "hash one block with SHA-512"
	case abi.ScalarMul:
		return "multiply two scalars"
	case abi.PointMulAdd:
		return "multiply and add a curve point"
	case abi.CheckSignature:
		return "check the frame's signature"
	case abi.CheckKey:
		return "check that a public key is usable"
	default:
		return fmt.Sprintf("unknown host call %d", call)
	}
}
