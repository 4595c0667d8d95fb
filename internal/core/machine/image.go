package machine

import (
	"bytes"
	"crypto/sha256"
	_ "embed" // for the guest image
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/machine/riscv"
	"github.com/tidewell/quayside/internal/core/merkle"
)

//go:generate go run ../../lab/imagebuild/cmd

//go:embed guest.img
var guestFile []byte

// Image is a program for the machine. Every ledger node holds the whole of it,
// so fetching an instruction needs no proof.
type Image struct {
	hash    merkle.Hash
	bytes   []byte
	code    []riscv.Inst
	symbols string
	packed  []instruction // code, for the interpreter
}

// Editions returns the images that a chain can have, by edition of the rules.
var Editions = sync.OnceValue(func() (images []*Image) {
	for _, old := range retired.Images() {
		images = append(images, builtIn(old.File, string(old.Symbols)))
	}
	return images
})

// Draft returns the image that is built from the source. It is the edition after [Editions], and only a devnet can have it.
var Draft = sync.OnceValue(func() *Image { return builtIn(guestFile, guestSymbols) })

// Guest returns the newest of [Editions].
func Guest() *Image { return Editions()[len(Editions())-1] }

// Named returns the one of [Editions] that has this hash, or else [Draft].
func Named(hash merkle.Hash) *Image { return OfEdition(retired.Edition(hash)) }

// OfEdition returns one of [Editions], or [Draft] for the edition after them.
func OfEdition(edition uint32) *Image {
	if int(edition) == len(Editions()) {
		return Draft()
	}
	return Editions()[edition]
}

func builtIn(file []byte, symbols string) *Image {
	image, err := LoadImage(file)
	if err != nil {
		panic(err)
	}
	image.symbols = symbols
	return image
}

// ImageHash returns the hash of [Guest], which a new chain's genesis names.
func ImageHash() merkle.Hash { return retired.Images()[len(retired.Images())-1].Hash }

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
		image.packed = append(image.packed, pack(image.code[i]))
	}
	return image, nil
}

// read returns size bytes at address, or nil if they are not all in the image.
func (image *Image) read(address, size uint64) []byte {
	offset := address - abi.CodeBase
	if offset > abi.MaxImage || offset+size > uint64(len(image.bytes)) {
		return nil
	}
	return image.bytes[offset : offset+size]
}

// Hash returns the SHA-256 of the image's file.
func (image *Image) Hash() merkle.Hash { return image.hash }
