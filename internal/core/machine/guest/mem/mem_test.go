package mem

import (
	"bytes"
	"testing"
	"unsafe"
)

const span = 26 // three words and a little, at every alignment

func counting() []byte {
	buffer := make([]byte, 2*span)
	for i := range buffer {
		buffer[i] = byte(i + 1)
	}
	return buffer
}

func TestPrimitivesMatchTheRuntimes(t *testing.T) {
	for n := range span {
		for to := range span {
			for from := range span {
				got, want := counting(), counting()
				Move(unsafe.Pointer(&got[to]), unsafe.Pointer(&got[from]), uintptr(n))
				copy(want[to:], want[from:from+n])
				if !bytes.Equal(got, want) {
					t.Fatalf("moving %d bytes from %d to %d gave %v", n, from, to, got)
				}

				a, b := counting(), counting()
				b[from]++
				if Equal(unsafe.Pointer(&a[to]), unsafe.Pointer(&b[to]), uintptr(n)) != bytes.Equal(a[to:to+n], b[to:to+n]) {
					t.Fatalf("comparing %d bytes at %d is wrong when byte %d differs", n, to, from)
				}
			}
			got, want := counting(), counting()
			Clear(unsafe.Pointer(&got[to]), uintptr(n))
			clear(want[to : to+n])
			if !bytes.Equal(got, want) {
				t.Fatalf("clearing %d bytes at %d gave %v", n, to, got)
			}
		}
	}
}
