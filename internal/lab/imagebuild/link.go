package imagebuild

import (
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/riscv"
)

const (
	entryName  = "main.entry.abi0"
	memPackage = "github.com/tidewell/quayside/internal/core/machine/guest/mem"
	// stackReserve covers what lies above the entry's callee: the fake
	// goroutine and the space for its arguments.
	stackReserve = 256
)

// replaced names the program's own versions of the runtime's memory
// primitives. The runtime's ask the processor whether it has vectors.
var replaced = map[string]string{
	"runtime.memmove":              memPackage + ".Move",
	"runtime.memequal":             memPackage + ".Equal",
	"runtime.memclrNoHeapPointers": memPackage + ".Clear",
	"runtime.memclrHasPointers":    memPackage + ".Clear",
}

// trapped lists the prefixes of runtime functions whose calls become traps.
// Only a panic can be reached: the stack is proved deep enough, and the write
// barrier is off.
var trapped = []string{
	"runtime.morestack", "runtime.panic", "runtime.goPanic", "runtime.gcWriteBarrier", "gcWriteBarrier",
	"runtime.wbMove", "runtime.wbZero",
}

var (
	trap = riscv.Inst{Op: riscv.EBREAK}
	nop  = riscv.Inst{Op: riscv.ADDI}
)

// function is a function that has its place in the image.
type function struct {
	start int // index of its first instruction
	stack int // bytes of stack that it and its callees can use
}

// constantLoad is an AUIPC, at this index, and the load that follows it.
type constantLoad struct {
	at    int
	value uint64
}

type linker struct {
	program   program
	code      []riscv.Inst
	placed    map[*symbol]*function
	callers   []*symbol // the chain of calls being followed
	constants []constantLoad
	symbols   []byte
}

func link(p program) (*Output, error) {
	entry := p.named(entryName)
	if entry == nil {
		return nil, fmt.Errorf("%w: it has no assembly function main.entry", ErrRefused)
	}
	l := &linker{program: p, placed: map[*symbol]*function{}}
	root, err := l.place(entry)
	if err != nil {
		return nil, err
	}
	out := &Output{Image: l.image(), Symbols: l.symbols, StackBytes: root.stack + stackReserve}
	if out.StackBytes > abi.StackSize {
		return nil, fmt.Errorf("%w: it needs %d bytes of stack, and the machine has %d", ErrRefused, out.StackBytes, abi.StackSize)
	}
	if len(out.Image) > abi.MaxImage {
		return nil, fmt.Errorf("%w: the image has %d bytes, and the limit is %d", ErrRefused, len(out.Image), abi.MaxImage)
	}
	return out, nil
}

func shortName(s *symbol) string { return strings.TrimSuffix(path.Base(s.name), ".abi0") }

func (l *linker) refuse(format string, args ...any) error {
	names := make([]string, len(l.callers))
	for i, caller := range l.callers {
		names[i] = shortName(caller)
	}
	return fmt.Errorf("%w: %s: %s", ErrRefused, strings.Join(names, " → "), fmt.Sprintf(format, args...))
}

// place copies a function into the image, and then all that it calls.
func (l *linker) place(s *symbol) (*function, error) {
	if slices.Contains(l.callers, s) {
		return nil, l.refuse("calls %s again, and recursion leaves the stack without a bound", shortName(s))
	}
	if f := l.placed[s]; f != nil {
		return f, nil
	}
	code := s.decode()
	f := &function{start: len(l.code)}
	l.placed[s] = f
	l.code = append(l.code, code...)
	l.symbols = fmt.Appendf(l.symbols, "%x %s\n", abi.CodeBase+4*f.start, shortName(s))
	l.callers = append(l.callers, s)
	defer func() { l.callers = l.callers[:len(l.callers)-1] }()

	// Calls come first because their refusals say more: an allocation names
	// runtime.newobject, after loading the address of a nameless type.
	for i, in := range code {
		if err := l.mendCall(s, f, i, in); err != nil {
			return nil, err
		}
	}
	for i, in := range code {
		if err := l.mendOther(s, f, i, in); err != nil {
			return nil, err
		}
	}
	own, err := l.frameSize(code)
	f.stack += own
	return f, err
}

// mendCall points a jump out of s at its callee's place in the image.
func (l *linker) mendCall(s *symbol, f *function, i int, in riscv.Inst) error {
	if in.Op == riscv.JALR && in != (riscv.Inst{Op: riscv.JALR, Rs1: riscv.RA}) {
		return l.refuse("makes an indirect call (an interface, a function value or defer)")
	}
	target := s.address + uint64(4*i+int(in.Imm))
	if in.Op != riscv.JAL || in.Rd == riscv.Zero && s.contains(target) {
		return nil
	}
	callee := l.program.callee(target)
	if callee == nil {
		return l.refuse("jumps to %#x, which starts no function", target)
	}
	name := callee.name
	if slices.ContainsFunc(trapped, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
		l.code[f.start+i] = trap
		return nil
	}
	if own := l.program.named(replaced[name]); own != nil {
		callee = own
	} else if strings.HasPrefix(name, "runtime.") || strings.HasPrefix(name, "internal/") {
		return l.refuse("calls %s, but the guest has no Go runtime", name)
	}
	placed, err := l.place(callee)
	if err != nil {
		return err
	}
	l.code[f.start+i].Imm = int32(4 * (placed.start - f.start - i))
	f.stack = max(f.stack, placed.stack)
	return nil
}

// mendOther deals with data, and with words that the machine cannot run.
func (l *linker) mendOther(s *symbol, f *function, i int, in riscv.Inst) error {
	// A zero word is padding, and traps if it is ever reached.
	if in.Op == riscv.Illegal && s.word(i) != 0 {
		return l.refuse("holds instruction %#08x, which is not RV64IM (floating point, atomics or vectors)", s.word(i))
	}
	if in.Op == riscv.ECALL && s.name != entryName && !strings.HasPrefix(shortName(s), "hostcall.") {
		return l.refuse("makes a system call, but the guest has no operating system")
	}
	if in.Op != riscv.AUIPC {
		return nil
	}
	at := f.start + i
	use := l.code[at+1]
	data := l.program.at(s.address + uint64(4*i+int(in.Imm)+int(use.Imm)))
	isLoad := use.Op.Format() == riscv.Load && use.Rs1 == in.Rd
	switch {
	case data == nil:
		return l.refuse("uses read-only data (a string, an array literal, a table or a type)")
	case isLoad && data.name == "runtime.writeBarrier":
		l.code[at], l.code[at+1] = nop, riscv.Inst{Op: riscv.ADDI, Rd: use.Rd}
	case isLoad && strings.HasPrefix(data.name, "$i64."):
		l.constants = append(l.constants, constantLoad{at, binary.LittleEndian.Uint64(data.bytes)})
	default:
		return l.refuse("uses the global %s", data.name)
	}
	return nil
}

// frameSize returns a bound on a function's own use of the stack: the sum of
// everything that it subtracts from SP.
func (l *linker) frameSize(code []riscv.Inst) (int, error) {
	size := 0
	for i, in := range code {
		switch {
		case in.Rd != riscv.SP:
		case in.Op == riscv.ADDI && in.Rs1 == riscv.SP:
			size += max(0, -int(in.Imm))
		case in.Op == riscv.ADD && in.Rs1 == riscv.SP && i >= 2 && code[i-2].Op == riscv.LUI && code[i-1].Rd == in.Rs2:
			size += max(0, -int(code[i-2].Imm+code[i-1].Imm)) // a large frame: LUI, ADDIW, ADD
		case len(l.callers) > 1: // only the entry may set the stack up
			return 0, l.refuse("moves the stack pointer by an unknown amount: %s", in)
		}
	}
	return size, nil
}

// image returns the file: the header, the code, and a pool of 64-bit constants.
func (l *linker) image() []byte {
	var pool []uint64
	for _, load := range l.constants {
		slot := slices.Index(pool, load.value)
		if slot < 0 {
			slot, pool = len(pool), append(pool, load.value)
		}
		distance := int32(4*(len(l.code)-load.at) + 8*slot)
		upper := (distance + 0x800) &^ 0xfff
		l.code[load.at].Imm, l.code[load.at+1].Imm = upper, distance-upper
	}
	image := []byte(abi.ImageHeader)
	for _, in := range l.code {
		image = binary.LittleEndian.AppendUint32(image, in.Encode())
	}
	for _, value := range pool {
		image = binary.LittleEndian.AppendUint64(image, value)
	}
	return image
}
