// Package oldblocks keeps a ledger's old blocks, with their chunks, in an archive.
//
// A run of up to 1,000 blocks, or about 1 GiB, is one file: a [Volume]. Its name has its heights, the hash of its
// last block and that of the block before its first. So whoever knows one block can find all the earlier ones by their names,
// even among the volumes of other nodes and of a history that a restore gave up:
//
//	1-999 (…→a)    1000-1999 (a→b)    2000-2999 (b→c)    block 3000, on the node's disk, follows c
//	               1000-1999 (a→x)    is passed over
//
// A node lists the volumes that it has chosen in a catalog on its own disk, which it can always make again that way.
// A name is only a hint. Each block that is read is checked against its era's signatures, and each chunk against its block.
package oldblocks

import (
	"errors"
	"fmt"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/archive"
)

const (
	// Span is the most blocks that a volume has. None reaches over a multiple of it.
	Span = 1000
	// dirBlocks keeps a listing of the archive short.
	dirBlocks = 100 * Span
	// cachedIndexes take up to 20 KB each.
	cachedIndexes = 64
)

// Options are what a [Store] is made of.
type Options struct {
	Archive *archive.Archive
	// Dir is for the catalog, and for a volume while it is being fetched.
	Dir     string
	Genesis *genesis.Genesis
	Eras    func() era.List
	// Writer makes this store's volumes differ from another's, so that a shared archive does not take two copies for one.
	Writer genesis.Address
	// Span is [Span] or, in a test, a divisor of it.
	Span uint64
}

// Store is one node's old blocks. It is safe for concurrent use.
type Store struct {
	Options
	// Introduce, if set, is shown each block that the known validators have not signed. It may open an era.
	Introduce func(*signed.Record)

	*catalog
	prefix    string
	dirBlocks uint64
	signers   sync.Map // an era's id to its validators
	indexes   *lru.Cache[Volume, []place]
}

// Open does not touch the archive.
func Open(o Options) (*Store, error) {
	indexes, _ := lru.New[Volume, []place](cachedIndexes) // it fails only for no size
	c, err := openCatalog(o.Dir)
	return &Store{Options: o, catalog: c, prefix: fmt.Sprintf("%s/blocks", o.Genesis.ID()), dirBlocks: dirBlocks, indexes: indexes}, err
}

// SpanStart returns the first block of the span that has a height.
func (s *Store) SpanStart(height uint64) uint64 { return max(height-height%s.Span, 1) }

// Record decodes a block's record, and checks that the validators of that height signed it.
func (s *Store) Record(encoded []byte, height uint64) (*signed.Record, error) {
	record, err := s.signersAt(height).Record(encoded, height)
	if s.Introduce == nil || !errors.Is(err, signed.ErrUnsigned) {
		return record, err
	}
	if stranger, err := signed.DecodeRecord(encoded); err == nil {
		s.Introduce(stranger)
	}
	return s.signersAt(height).Record(encoded, height)
}

func (s *Store) signersAt(height uint64) *signed.Validators {
	e := s.Eras().At(height)
	v, known := s.signers.Load(e.ID)
	if !known {
		v, _ = s.signers.LoadOrStore(e.ID, signed.ValidatorsOf(s.Genesis, e))
	}
	return v.(*signed.Validators)
}
