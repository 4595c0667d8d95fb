//go:build !amd64

package avx512

const built = false

// These let the package compile everywhere. Enabled is false, so none is called.

func feMul(_, _, _ *uint64, _ int)                                 { unavailable() }
func feAdd(_, _, _ *uint64, _ int)                                 { unavailable() }
func feSub(_, _, _ *uint64, _ int)                                 { unavailable() }
func feSquare(_, _ *uint64, _ int)                                 { unavailable() }
func feFreeze(_, _ *uint64, _ int)                                 { unavailable() }
func accumulate(_, _ *uint64, _ *uint32, _ int)                    { unavailable() }
func sha256x16(_, _ *byte, _ int)                                  { unavailable() }
func sha512x8(*[8][8]uint64, *[8][64]byte, *[8]*[128]byte, uint64) { unavailable() }

func unavailable() { panic("avx512: used while Enabled is false") }
