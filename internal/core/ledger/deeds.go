package ledger

import (
	"crypto/sha256"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// Deed says who has bought a withdrawal.
type Deed struct {
	Buyer  Address
	Price  uint64 // that the payee got
	Height uint64 // of the purchase
}

// Bought is a withdrawal with its deed.
type Bought struct {
	Number uint64
	frame.Withdrawal
	Deed
}

const (
	// MaxDeeds need no pledge. With the spare ones they take 530 MB of the state, whatever the window.
	MaxDeeds = 1 << 23
	// sweptPerBlock deeds are looked at in each block, which is more than it can add.
	sweptPerBlock = 2 * BlockSales
)

// deeds keeps each deed, until its payout, in a cell of its own Merkle tree, as the bank does holdings.
type deeds struct {
	cells *state.Store
	bases []merkle.Hash // the hashes of the states before this one, oldest first
	// settled is a block through which every withdrawal is paid. So a deed that is left from then is of none.
	settled uint64
	unswept uint64 // the sweep goes on below this cell
	room    int
	lot     int // of spare deeds

	// These follow from the cells.
	index    map[merkle.Hash]state.Index
	advanced map[holding]uint64
	pledged  uint64
	before   int // how many there were when the last block ended
}

// The layout of a deed's cell, after its key. The buyer is named by a holding's place in the bank, which never changes.
const (
	deedPriceAt  = len(merkle.Hash{})
	deedHeightAt = deedPriceAt + 8
	deedBuyerAt  = deedHeightAt + 8
	deedAssetAt  = deedBuyerAt + 4
	deedPledgeAt = deedAssetAt + 2 // as a power of two
	deedSize     = deedPledgeAt + 2
)

func newDeeds() deeds {
	return deeds{cells: state.New(), room: MaxDeeds, lot: lotDeeds, index: map[merkle.Hash]state.Index{}, advanced: map[holding]uint64{}}
}

// deedKey covers the whole withdrawal. So a stranger who sells another's number, or a payee who
// overstates the amount, makes a deed that blocks nothing and is never paid.
func deedKey(number uint64, w frame.Withdrawal) merkle.Hash {
	cell := w.Cell()
	return sha256.Sum256(append(appendU64(make([]byte, 0, 8+len(cell)), number), cell[:]...))
}

// DeedOf returns the deed of a withdrawal that has been sold and is not yet paid, or nil.
func (s *State) DeedOf(number uint64, w frame.Withdrawal) *Deed {
	i, ok := s.sold.index[deedKey(number, w)]
	if !ok {
		return nil
	}
	deed, _ := s.readDeed(s.sold.cells.Get(i))
	return &deed
}

// ForSale reports whether a purchase could buy a withdrawal.
func (s *State) ForSale(number uint64, w frame.Withdrawal) bool {
	return number >= s.paid && len(s.sold.index) < s.deedRoom() && s.DeedOf(number, w) == nil
}

// Advanced returns what a buyer has paid for withdrawals of an asset that have yet to pay it back.
func (s *State) Advanced(buyer Address, asset uint16) uint64 {
	return s.sold.advanced[holding{buyer, asset}]
}

func (s *State) readDeed(cell *state.Cell) (_ Deed, asset uint16) {
	buyer := Address(s.bank.cells.Get(state.Index(le.Uint32(cell[deedBuyerAt:])))[:])
	return Deed{buyer, le.Uint64(cell[deedPriceAt:]), le.Uint64(cell[deedHeightAt:])}, le.Uint16(cell[deedAssetAt:])
}

func (s *State) recordDeed(b Bought) {
	var cell state.Cell
	key := deedKey(b.Number, b.Withdrawal)
	copy(cell[:], key[:])
	le.PutUint64(cell[deedPriceAt:], b.Price)
	le.PutUint64(cell[deedHeightAt:], b.Height)
	le.PutUint32(cell[deedBuyerAt:], uint32(s.bank.index[bond(b.Buyer)]))
	le.PutUint16(cell[deedAssetAt:], b.Asset)
	cell[deedPledgeAt] = s.pledgePower()
	s.addDeed(&cell)
}

func (s *State) addDeed(cell *state.Cell) {
	d := &s.sold
	i := state.Index(len(d.index))
	d.index[merkle.Hash(cell[:])] = i
	d.cells.Set(i, cell)
	deed, asset := s.readDeed(cell)
	d.advanced[holding{deed.Buyer, asset}] += deed.Price
	d.pledged += pledgeIn(cell)
}

// redeem removes and returns a withdrawal's deed, if it has one, and gives back its pledge.
func (s *State) redeem(number uint64, w frame.Withdrawal) *Deed {
	if i, ok := s.sold.index[deedKey(number, w)]; ok {
		deed, pledge := s.removeDeed(i)
		s.bank.credit(bond(deed.Buyer), pledge)
		return &deed
	}
	return nil
}

// sweepDeeds removes some of those that no payout will, or a stranger could fill their room for good.
func (s *State) sweepDeeds() {
	d := &s.sold
	if count := uint64(len(d.index)); d.unswept == 0 || d.unswept > count {
		d.unswept = count
	}
	for range min(d.unswept, sweptPerBlock) {
		d.unswept--
		if i := state.Index(d.unswept); le.Uint64(d.cells.Get(i)[deedHeightAt:]) <= d.settled {
			_, pledge := s.removeDeed(i)
			s.burned += pledge
		}
	}
	d.before = len(d.index)
}

// removeDeed puts the last cell in its place.
func (s *State) removeDeed(i state.Index) (_ Deed, pledge uint64) {
	d := &s.sold
	key := merkle.Hash(d.cells.Get(i)[:])
	deed, asset := s.readDeed(d.cells.Get(i))
	pledge = pledgeIn(d.cells.Get(i))
	end := state.Index(len(d.index) - 1)
	last := *d.cells.Get(end)
	d.cells.Set(i, &last)
	d.cells.Set(end, &state.Cell{})
	d.index[merkle.Hash(last[:])] = i
	delete(d.index, key)
	d.advanced[holding{deed.Buyer, asset}] -= deed.Price
	d.pledged -= pledge
	return deed, pledge
}

// digest returns what the state's hash covers of the deeds. That is nothing before sales open.
func (d *deeds) digest() []byte {
	if len(d.bases) == 0 {
		return nil
	}
	root := d.cells.Root()
	return appendU64(appendHashes(appendCount(root[:], len(d.index)), d.bases), d.settled, d.unswept)
}

// rememberBasis must come before the block's new hash is made.
func (s *State) rememberBasis() {
	if s.sized {
		s.sold.bases = append(s.sold.bases, s.Hash())
		s.sold.bases = s.sold.bases[max(0, len(s.sold.bases)-(RecentStates-1)):]
	}
}

func (d *deeds) size() int {
	return 2*lengthSize + 2*8 + len(d.bases)*len(merkle.Hash{}) + len(d.index)*deedSize
}

func (s *State) appendDeeds(b []byte) []byte {
	if !s.sized {
		return b
	}
	b = appendCount(appendU64(appendHashes(b, s.sold.bases), s.sold.settled, s.sold.unswept), len(s.sold.index))
	for i := range state.Index(len(s.sold.index)) {
		b = append(b, s.sold.cells.Get(i)[:deedSize]...)
	}
	return b
}

func (s *State) readDeeds(r *reader) (sound bool) {
	if !s.sized {
		return true
	}
	s.sold.bases, s.sold.settled, s.sold.unswept = r.hashes(), r.u64(), r.u64()
	for range r.count(deedSize) {
		var cell state.Cell
		r.read(cell[:deedSize])
		if _, twice := s.sold.index[merkle.Hash(cell[:])]; twice {
			return false
		}
		s.addDeed(&cell)
	}
	s.sold.before = len(s.sold.index)
	return len(s.sold.bases) > 0
}
