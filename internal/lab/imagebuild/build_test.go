package imagebuild

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const entry = `#include "textflag.h"
TEXT ·entry(SB), NOSPLIT|NOFRAME, $0-0
	CALL	·run(SB)
	UNDEF
`

// build makes an image of a program that declares run(p *[8]uint64).
func build(t *testing.T, imports, source string) (*Output, error) {
	t.Helper()
	dir := t.TempDir()
	for name, text := range map[string]string{
		"go.mod":          "module example.test/program\ngo 1.26\n",
		"entry_riscv64.s": entry,
		"main.go":         "package main\n" + imports + "\nfunc entry()\nfunc main() { entry() }\n" + source,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	return Build(t.Context(), dir)
}

func TestRefusalsNameTheirCause(t *testing.T) { // fault V6
	const noinline = "\n//go:noinline\n"
	for name, c := range map[string]struct{ imports, body, rest, want string }{
		"allocation": {"", "p[0] = *box()", noinline + "func box() *uint64 { return new(uint64) }", "main.run → main.box: calls runtime."},
		"map":        {"", "m := map[uint64]uint64{}; m[p[0]] = 1; p[1] = m[p[2]]", "", "no Go runtime"},
		"float":      {"", "p[0] = uint64(float64(p[1]) * float64(p[2]))", "", "not RV64IM"},
		"atomic":     {`import "sync/atomic"`, "atomic.AddUint64(&p[0], 1)", "", "not RV64IM"},
		"interface":  {`import "unsafe"`, "(*(*interface{ Do() })(unsafe.Pointer(p))).Do()", "", "indirect call"},
		"defer":      {"", "for range p[0] { defer func() {}() }", "", "no Go runtime"},
		"global":     {"", "count++; p[0] = count", "var count uint64", "the global main.count"},
		"string":     {"", `p[0] = uint64("freight credits"[p[1]])`, "", "read-only data"},
		"panic":      {"", `if p[0] == 0 { panic("no") }`, "", "runtime.gopanic"},
		"bit count":  {`import "math/bits"`, "p[0] = uint64(bits.Len64(p[1]))", "", "uses"},
		"system":     {`import "syscall"`, "p[0] = uint64(syscall.Getpid())", "", "syscall"},
		"recursion":  {"", "if p[0]--; p[0] > 0 { run(p); p[1]++ }", "", "recursion"},
		"deep stack": {"", "var big [5000]uint64; big[p[0]] = 1; p[1] = big[p[2]]", "", "bytes of stack"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := build(t, c.imports, "func run(p *[8]uint64) { "+c.body+" }\n"+c.rest)
			require.ErrorIs(t, err, ErrRefused)
			require.ErrorContains(t, err, c.want)
		})
	}
}

// Code that the guest does not reach moves everything in the ELF file, and puts
// trampolines between distant functions. Neither may show in the image.
func TestImageDependsOnlyOnWhatItReaches(t *testing.T) { // fault V6
	const source = `
func run(p *[8]uint64) {
	var local [600]uint64
	local[p[0]] = p[p[1]] / p[2] ^ 0x123456789abcdef1
	link((*node)(unsafe.Pointer(p)), local[p[3]])
}
type node struct { next *node; value uint64 }
//go:noinline
func link(n *node, value uint64) { n.next.next, n.value = n, value }
`
	small, err := build(t, `import "unsafe"`, source)
	require.NoError(t, err)
	large, err := build(t, `import ("unsafe"; "fmt"; "regexp")`, source+`func init() { fmt.Println(regexp.MustCompile("a")) }`)
	require.NoError(t, err)
	require.Equal(t, small, large)
	require.InDelta(t, 600*8+stackReserve, small.StackBytes, 100)
	require.False(t, strings.Contains(string(small.Symbols), "runtime."))
}
