package data

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

const (
	// roomBlocks is how many full blocks of chunks may wait. One more is kept for chunks
	// that follow on from the ledger's last, so that later ones cannot keep them out.
	roomBlocks = ledger.PoolBlocks
	// frameCost is the memory that a frame takes beside its bytes.
	frameCost = 128
	// So many posted chunks stay in memory, for readers at the tip.
	recentBytes, recentChunks = 256 << 20, 128
	// renewAfter is the age in blocks at which a receipt is replaced, if its chunk is offered again.
	renewAfter = ledger.ReceiptBlocks / 3
)

// ErrDisk marks a failure of the disk, after which a validator must stop.
var ErrDisk = errors.New("store chunk")

// Store is one validator's chunks: those that wait for a block, with all validators'
// receipts for them, and those that blocks have taken. It is safe for concurrent use.
type Store struct {
	*Files
	// Receipted is notified when this validator has signed a receipt, and Heard when a peer has for a chunk that it lacks.
	Receipted, Heard clock.Signal

	rules     *ledger.State // only for the checks that need no lock
	key       ed25519.PrivateKey
	blockTime time.Duration

	mu       sync.Mutex
	era      era.Era // of the next block
	self     int     // this validator's place in it, or -1
	height   uint64
	cursor   ledger.Cursor
	entries  map[ledger.Summary]*entry
	used     int                          // of the room
	inMemory map[merkle.Hash]*ledger.Data // what waits, and recent
	linked   map[merkle.Hash]bool         // what follows has found, since a chunk was last held or a block applied
	recent   []*ledger.Data
	cached   int   // bytes of recent
	reported []int // by validator: the entries that have its receipt
	claims   *lru.Cache[merkle.Hash, *claim]
}

// entry is a chunk that no block has taken yet, and that this validator has or has heard of.
type entry struct {
	label    ledger.Label
	data     *ledger.Data // nil until it is on the disk
	receipts []*receipt   // by validator
	quorumAt time.Time    // when a quorum's receipts were first in
	fetchAt  time.Time    // when it is next worth fetching from a peer

	// promisedAt is the height for which this node last promised to keep it. One that is no validator signs nothing, and keeps it as long.
	promisedAt *uint64

	needed  bool // a decided block names it
	charged int  // of the room
	putting int  // calls of Put in progress
	writing sync.Mutex
}

// Open returns the store of the validator with that key, whose last saved block gave state.
// The chunks that waited when it stopped wait again, since their receipts may still be good.
func Open(files *Files, state *ledger.State, key ed25519.PrivateKey, log *slog.Logger) (*Store, error) {
	g := state.Genesis()
	claims, _ := lru.New[merkle.Hash, *claim](ledger.MaxPooledChunks) // it fails only for no size
	s := &Store{
		Files: files, rules: state, key: key, blockTime: g.BlockTime(),
		height: state.Height(), cursor: state.Cursor(), entries: map[ledger.Summary]*entry{}, inMemory: map[merkle.Hash]*ledger.Data{},
		linked: map[merkle.Hash]bool{}, claims: claims,
	}
	s.enter(state.Era())
	paths, err := files.after(s.cursor.Number)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		// More files than could have waited are from an unfinished move to a peer's checkpoint. They stay, and are served.
		if s.used > (roomBlocks+3)*s.blockBytes() {
			break
		}
		label, d, err := files.load(path)
		if errors.Is(err, disk.ErrDamaged) {
			log.Warn("dropped a chunk that was damaged or not fully written", "cause", err)
			err = disk.Remove(path)
		} else if err == nil {
			e := s.entry(label)
			s.charge(e)
			s.hold(e, d)
		}
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *Store) blockBytes() int { return s.rules.Limits().BlockBytes }

// cost is what a chunk takes of the room. Small ones are rounded up, which bounds their number.
func (s *Store) cost(of ledger.Summary) int {
	return max(footprint(of), roomBlocks*s.blockBytes()/ledger.MaxPooledChunks)
}

func footprint(of ledger.Summary) int { return of.Bytes + frameCost*of.Frames }

func (s *Store) entry(label ledger.Label) *entry {
	e := s.entries[label.Summary]
	if e == nil {
		e = &entry{label: label, receipts: make([]*receipt, len(s.reported))}
		s.entries[label.Summary] = e
	}
	if label.Signer == s.cursor.Operator { // the same chunk is signed again after a change of key
		e.label = label
	}
	return e
}

func (s *Store) charge(e *entry) {
	if e.charged == 0 {
		e.charged = s.cost(e.label.Summary)
		s.used += e.charged
	}
}

func (s *Store) hold(e *entry, d *ledger.Data) {
	e.data, s.inMemory[d.Hash] = d, d
	clear(s.linked)
	s.renew(e)
}

// admits says why the store would not keep a chunk, if it would not.
func (s *Store) admits(label ledger.Label) error {
	e := s.entries[label.Summary]
	if e != nil && e.needed {
		return nil
	}
	if !s.rules.Limits().References() {
		return fmt.Errorf("%w: this chain takes no data until it has been moved", ledger.ErrPaused)
	}
	if err := s.cursor.Admits(label); err != nil || e != nil && e.charged > 0 {
		return err
	}
	over := s.used + s.cost(label.Summary) - roomBlocks*s.blockBytes()
	if over > 0 && (over > s.blockBytes() || !s.follows(label.Summary)) {
		return fmt.Errorf("%w: %d bytes of chunks are waiting; send it again after a block", ledger.ErrPoolFull, s.used)
	}
	return nil
}

// follows reports whether an unbroken run of waiting chunks leads from the ledger's last to this one.
// It remembers its answers, since a peer can ask about thousands of chunks at the end of one long run.
func (s *Store) follows(c ledger.Summary) bool {
	if c.Number <= s.cursor.Number+1 {
		return c.Prev == s.cursor.Hash
	}
	before := s.inMemory[c.Prev]
	if before == nil || before.Number != c.Number-1 {
		return false
	}
	linked, known := s.linked[before.Hash]
	if !known {
		linked = s.follows(before.Summary)
		s.linked[before.Hash] = linked
	}
	return linked
}

// Put keeps a chunk whose label has been checked, and signs a receipt once it is on the disk.
// Its error is [ErrDisk], or else a refusal of package ledger's.
func (s *Store) Put(label ledger.Label, d *ledger.Data) error {
	s.mu.Lock()
	if err := s.admits(label); err != nil {
		s.mu.Unlock()
		return err
	}
	e := s.entry(label)
	s.charge(e)
	e.putting++
	s.mu.Unlock()

	e.writing.Lock()
	defer e.writing.Unlock()
	var err error
	if e.data == nil { // only the holder of writing sets it
		err = s.Write(label, d)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	e.putting--
	switch {
	case err != nil:
	case s.entries[label.Summary] != e && e.data == nil: // a block has taken its number meanwhile
		err = s.remove(label.Summary)
	case e.data == nil:
		s.hold(e, d)
	case s.entries[label.Summary] == e:
		s.renew(e)
	}
	if err != nil {
		return fmt.Errorf("%w %d: %w", ErrDisk, label.Number, err)
	}
	return nil
}

// Need marks the chunks that a decided block names, which need no room, and returns those that are not on the disk.
func (s *Store) Need(labels []ledger.Label) (lacking []ledger.Label) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, label := range labels {
		if label.Number <= s.cursor.Number {
			continue // the block has been applied meanwhile
		}
		e := s.entry(label)
		e.needed = true
		if e.data == nil {
			lacking = append(lacking, label)
		}
	}
	return lacking
}

// Retain keeps these chunks, whether they wait now or arrive later, though their receipts run out. A later block on the disk names them.
func (s *Store) Retain(labels []ledger.Label) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, label := range labels {
		if label.Number > s.cursor.Number {
			e := s.entry(label)
			s.used -= e.charged
			e.needed, e.charged = true, 0
		}
	}
}

// NeedsAny reports whether a decided block waits for one of these chunks.
func (s *Store) NeedsAny(labels []ledger.Label) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(labels, func(label ledger.Label) bool {
		e := s.entries[label.Summary]
		return e != nil && e.needed && e.data == nil
	})
}

// InMemory returns a chunk that waits or was posted just now, or else nil. It is on the disk too.
func (s *Store) InMemory(hash merkle.Hash) *ledger.Data {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.inMemory[hash]
}

// enter begins an era. Receipts name their signers by place, so all start afresh. A chunk whose label was
// signed before a restore can never be posted, so it is promised no more, and goes with the next block.
func (s *Store) enter(next era.Era) {
	restored := next.SigningID != s.era.SigningID
	s.era, s.self, s.reported = next, next.Validators.Index(keyfile.Public(s.key)), make([]int, len(next.Validators))
	for _, e := range s.entries {
		promised := e.promisedAt != nil && (!restored || s.rules.CheckLabel(e.label) == nil)
		e.receipts, e.quorumAt, e.promisedAt = make([]*receipt, len(s.reported)), time.Time{}, nil
		if promised {
			s.renew(e)
		}
	}
}

// Advance follows each block that is applied, and the era that it leaves the state in. It removes the rivals of the chunks that the
// block took, which no block can ever name, and the chunks whose receipts have run out.
func (s *Store) Advance(height uint64, cursor ledger.Cursor, taken []ledger.TakenChunk) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.height, s.cursor = height, cursor
	clear(s.linked)
	if next := s.rules.Era(); next.ID != s.era.ID {
		s.enter(next)
	}
	posted := map[merkle.Hash]bool{}
	for _, chunk := range taken {
		posted[chunk.Hash] = true
	}
	for summary, e := range s.entries {
		s.dropOldReceipts(e)
		promised := e.needed || e.putting > 0 || e.promisedAt != nil && s.current(ledger.Receipt{Height: *e.promisedAt})
		switch {
		case summary.Number > cursor.Number && (promised || e.data == nil && e.count() > 0):
			continue
		case e.data != nil && e.needed && posted[summary.Hash]:
			s.recent, s.cached = append(s.recent, e.data), s.cached+footprint(summary)
		case e.data != nil:
			delete(s.inMemory, summary.Hash)
			err = errors.Join(err, s.remove(summary)) // under the lock, or it might remove a new copy
		}
		s.forget(e)
	}
	slices.SortFunc(s.recent, func(a, b *ledger.Data) int { return cmp.Compare(a.Number, b.Number) })
	for s.cached > recentBytes || len(s.recent) > recentChunks {
		s.cached -= footprint(s.recent[0].Summary)
		delete(s.inMemory, s.recent[0].Hash)
		s.recent[0], s.recent = nil, s.recent[1:]
	}
	s.Receipted.Notify()
	s.Heard.Notify()
	return err
}

func (s *Store) forget(e *entry) {
	for validator := range e.receipts {
		s.setReceipt(e, uint8(validator), nil)
	}
	s.used -= e.charged
	delete(s.entries, e.label.Summary)
}

// Waiting returns how many chunks are on the disk and in no block, and their bytes.
func (s *Store) Waiting() (chunks, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.entries {
		if e.data != nil {
			chunks, bytes = chunks+1, bytes+e.data.Bytes
		}
	}
	return chunks, bytes
}
