//go:build !linux

package replay

import "testing"

func dropFromCache(b *testing.B, _ string) { b.Fatal("-cold needs Linux") }
