package machine

import (
	"bytes"
	"crypto/sha256"
	_ "embed" // for the guest image
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/tidewell/quayside/internal/machine/abi"
	"github.com/tidewell/quayside/internal/machine/riscv"
	"github.com/tidewell/quayside/internal/merkle"
)

//go:generate go run ./imagebuild/cmd

//go:embed guest.img
var guestFile []byte

// Image is a program for the machine. Every ledger node holds the whole of it,
// so fetching an instruction needs no proof.
type Image struct {
	hash  merkle.Hash
	bytes []byte
	code  []riscv.Inst
}

// Guest returns the exchange's rules, as this release was built with them.
var Guest = sync.OnceValue(func() *Image {
	image, err := LoadImage(guestFile)
	if err != nil {
		panic(err)
	}
	return image
})

// ImageHash returns the hash of [Guest], which a chain's genesis must name.
func ImageHash() merkle.Hash { return sha256.Sum256(guestFile) }

// LoadImage reads an image file, and keeps the slice.
func LoadImage(file []byte) (*Image, error) {
	body, ok := bytes.CutPrefix(file, []byte(abi.ImageHeader))
	if !ok {
		return nil, fmt.Errorf("the image does not start with %q: it is damaged, or of a newer version", abi.ImageHeader)
	}
	if len(body)%4 != 0 || len(file) > abi.MaxImage {
		return nil, fmt.Errorf("the image has %d bytes, and must be whole words and at most %d", len(file), abi.MaxImage)
	}
	image := &Image{hash: sha256.Sum256(file), bytes: body, code: make([]riscv.Inst, len(body)/4)}
	for i := range image.code {
		image.code[i] = riscv.Decode(binary.LittleEndian.Uint32(body[4*i:]))
	}
	return image, nil
}

// Hash returns the SHA-256 of the image's file.
func (image *Image) Hash() merkle.Hash { return image.hash }
