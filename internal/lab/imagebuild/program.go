package imagebuild

import (
	"cmp"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/tidewell/quayside/internal/core/machine/riscv"
)

// symbol is a function or variable of the compiled program.
type symbol struct {
	name    string
	address uint64
	size    uint64
	bytes   []byte // nil for variables that start as zero
}

func (s *symbol) contains(address uint64) bool { return address-s.address < s.size }

func (s *symbol) decode() []riscv.Inst {
	code := make([]riscv.Inst, len(s.bytes)/4)
	for i := range code {
		code[i] = riscv.Decode(s.word(i))
	}
	return code
}

func (s *symbol) word(i int) uint32 { return binary.LittleEndian.Uint32(s.bytes[4*i:]) }

// program is an ELF file's symbols, by address.
type program []*symbol

func readProgram(path string) (program, error) {
	file, err := elf.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	symbols, err := file.Symbols()
	if err != nil {
		return nil, err
	}
	contents := make([][]byte, len(file.Sections))
	for i, section := range file.Sections {
		if section.Type == elf.SHT_PROGBITS {
			if contents[i], err = section.Data(); err != nil {
				return nil, fmt.Errorf("read section %s: %w", section.Name, err)
			}
		}
	}
	var p program
	for _, s := range symbols {
		if int(s.Section) >= len(contents) || s.Size == 0 {
			continue
		}
		found := &symbol{name: s.Name, address: s.Value, size: s.Size}
		if data, start := contents[s.Section], s.Value-file.Sections[s.Section].Addr; start+s.Size <= uint64(len(data)) {
			found.bytes = data[start : start+s.Size]
		}
		p = append(p, found)
	}
	slices.SortStableFunc(p, func(a, b *symbol) int { return cmp.Compare(a.address, b.address) })
	return p, nil
}

// at returns the symbol that holds address, or nil.
func (p program) at(address uint64) *symbol {
	i := sort.Search(len(p), func(i int) bool { return p[i].address > address })
	if i == 0 || !p[i-1].contains(address) {
		return nil
	}
	return p[i-1]
}

func (p program) named(name string) *symbol {
	if i := slices.IndexFunc(p, func(s *symbol) bool { return s.name == name }); i >= 0 {
		return p[i]
	}
	return nil
}

// callee returns the function that a jump to address enters, or nil. It looks
// through the linker's trampolines, which come and go with the layout.
func (p program) callee(address uint64) *symbol {
	s := p.at(address)
	if s == nil || s.address != address {
		return nil
	}
	if strings.Contains(s.name, "-tramp") {
		code := s.decode()
		return p.callee(address + uint64(int64(code[0].Imm)+int64(code[1].Imm)))
	}
	return s
}
