// Package retired holds the guest images that chains run. None ever changes.
//
// Images are numbered in the order of their release, and that number is the
// edition of the rules. With two retired, they are editions 0 and 1, and the
// guest that is built from the source is the draft of edition 2. A ledger node needs an old
// image to judge the disputes from before an upgrade, whether it sees them live or replays them.
package retired

import (
	"crypto/sha256"
	"embed"
	"fmt"
	"slices"
	"sync"
)

//go:embed images
var files embed.FS

// Image is the guest of one edition.
type Image struct {
	Hash          [sha256.Size]byte
	File, Symbols []byte
}

// Images returns them by edition. The caller must not change them.
var Images = sync.OnceValue(func() (images []Image) {
	for {
		name := fmt.Sprint("images/", len(images))
		file, err := files.ReadFile(name + ".img")
		if err != nil {
			return images
		}
		symbols, _ := files.ReadFile(name + ".sym") // without them, a dispute's story names no function
		images = append(images, Image{Hash: sha256.Sum256(file), File: file, Symbols: symbols})
	}
})

// Edition returns the edition of the image with this hash. One that is not
// retired is taken for the next edition's. A node stops where that comes into force.
func Edition(hash [sha256.Size]byte) uint32 {
	images := Images()
	if at := slices.IndexFunc(images, func(image Image) bool { return image.Hash == hash }); at >= 0 {
		return uint32(at)
	}
	return uint32(len(images))
}
