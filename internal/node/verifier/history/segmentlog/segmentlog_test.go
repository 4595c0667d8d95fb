package segmentlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// In these tests a payload is a list of terms.
func payloadTerms(dst []Term, r *Record) ([]Term, error) {
	for term := range slices.Chunk(r.Payload, 2) {
		dst = append(dst, Term(binary.LittleEndian.Uint16(term))<<(TermBits-16))
	}
	return dst, nil
}

// model is a log beside the plain list of all that was appended to it.
type model struct {
	t       *testing.T
	random  *rand.Rand
	dir     string
	budget  int64
	log     *Log
	start   Position // that the caller would go on from
	records []Record
	terms   int // the most in a record
}

func newModel(t *testing.T, seed uint64, budget int64) *model {
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(), budget: budget, terms: 100}
	m.reopen()
	t.Cleanup(func() { _ = m.log.Close() })
	return m
}

func (m *model) check(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *model) reopen() {
	m.t.Helper()
	if m.log != nil {
		_ = m.log.Close() // a test may have closed it already
	}
	var err error
	m.log, err = Open(m.dir, m.budget, m.start, payloadTerms, Archived{})
	m.check(err)
}

func (m *model) append() {
	end := m.log.View().End()
	var block []Record
	for range m.random.IntN(5) {
		r := Record{Kind: 1, Height: end.Height + 1, First: end.Transactions, Count: m.random.Uint32N(4)}
		for range m.random.IntN(m.terms) {
			r.Payload = binary.LittleEndian.AppendUint16(r.Payload, uint16(m.random.IntN(300)*200))
		}
		block, end.Transactions = append(block, r), r.Next()
	}
	block = append(block, Record{Kind: BlockEnd, Height: end.Height + 1, First: end.Transactions})
	m.check(m.log.Append(block))
	m.records = append(m.records, block...)
}

func (m *model) compare(what string, got iter.Seq2[*Record, error], want []Record) {
	m.t.Helper()
	for r, err := range got {
		m.check(err)
		if len(want) == 0 || r.Height != want[0].Height || r.First != want[0].First || r.Kind != want[0].Kind || !bytes.Equal(r.Payload, want[0].Payload) {
			m.t.Fatalf("%s gives %+v, with %d records to go", what, r, len(want))
		}
		want = want[1:]
	}
	if len(want) > 0 {
		m.t.Fatalf("%s leaves out %+v", what, want[0])
	}
}

// verify tries each kind of read once.
func (m *model) verify() {
	m.t.Helper()
	v := m.log.View()
	start, end := v.Start(), v.End()
	from := start.Transactions + m.random.Uint64N(end.Transactions-start.Transactions+1)
	low := Term(m.random.IntN(300)*200) << (TermBits - 16)
	high := low + Term(m.random.IntN(3)*200)<<(TermBits-16)
	var later, found, all []Record
	for _, r := range m.records {
		terms, _ := payloadTerms(nil, &r)
		match := r.Height > start.Height && slices.ContainsFunc(terms, func(t Term) bool { return low <= t && t <= high })
		if match {
			all = append(all, r)
		}
		if r.Next() > from {
			if later = append(later, r); match {
				found = append(found, r)
			}
		}
	}
	slices.Reverse(all)
	m.compare("Scan", v.Scan(from), later)
	m.compare("Find", v.Find(low, high, from), found)
	m.compare("FindNewest", v.FindNewest(low, high), all)
}

func TestReadsMatchAPlainList(t *testing.T) {
	for seed, budget := range []int64{100 << 10, 1 << 20, 32 << 20} {
		m := newModel(t, uint64(seed), budget)
		if m.terms = int(budget >> 13); m.terms < 100 {
			m.terms = 100
		}
		for i := range 400 {
			if m.append(); m.random.IntN(60) == 0 {
				m.reopen()
			}
			if i%10 == 0 {
				m.verify()
			}
		}
		if len(m.log.View().all) < 3 {
			t.Errorf("seed %d filled too few segments to test them", seed)
		}
	}
}

func TestDiskStaysWithinItsBudget(t *testing.T) {
	const budget = 200 << 10
	m := newModel(t, 1, budget)
	old := m.log.View()
	for range 800 {
		m.append()
	}
	m.start = m.log.View().End()
	m.reopen()
	var used int64
	for _, path := range m.files("*") {
		info, err := os.Stat(path)
		m.check(err)
		used += info.Size()
	}
	if used > budget*5/4 || used < budget*3/4 {
		t.Errorf("it takes %d bytes of %d", used, budget)
	}
	if err := firstError(m.log.View().Scan(0)); !errors.Is(err, ErrDropped) || old.End().Height != 0 {
		t.Errorf("the start gives %v, and an old view ends at %v", err, old.End())
	}
	m.verify()
}

func firstError(records iter.Seq2[*Record, error]) error {
	for _, err := range records {
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *model) files(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(m.dir, pattern))
	m.check(err)
	return paths
}

// Faults R1 and R2: a power loss tears either of the last two logs, and undoes their sealing.
func TestPowerLossLeavesWholeBlocks(t *testing.T) {
	for seed := range uint64(20) {
		m := newModel(t, seed, 1<<20)
		for len(m.log.View().all) < 3 || m.random.IntN(10) > 0 {
			m.append()
		}
		m.check(m.log.Close())
		segments := m.log.View().all
		torn := segments[len(segments)-1-int(seed%2)]
		_ = os.Remove(torn.path + ".meta") // the last has none
		m.check(os.Truncate(torn.path+".log", logHeaderBytes+m.random.Int64N(torn.size-logHeaderBytes+1)))

		m.reopen()
		end := m.log.View().End()
		if end.Height < torn.start.Height || m.log.View().Start() != (Position{}) {
			t.Fatalf("seed %d: it holds %v to %v, and all before %v was synced", seed, m.log.View().Start(), end, torn.start)
		}
		m.records = slices.DeleteFunc(m.records, func(r Record) bool { return r.Height > end.Height })
		for range 40 {
			m.append()
		}
		m.reopen()
		m.verify()
	}
}

func TestAnyDamageToASealedSegmentIsNoticed(t *testing.T) {
	m := newModel(t, 1, 1<<20)
	for len(m.log.View().all) < 2 {
		m.append()
	}
	m.start = m.log.View().End()
	m.check(m.log.Close())
	sound := t.TempDir()
	m.check(os.CopyFS(sound, os.DirFS(m.dir)))
	for _, path := range m.files("00000000.*") {
		for range 40 {
			m.check(errors.Join(os.RemoveAll(m.dir), os.CopyFS(m.dir, os.DirFS(sound))))
			changed, err := os.ReadFile(path)
			m.check(err)
			at := m.random.IntN(len(changed))
			changed[at] ^= 1 << m.random.IntN(8)
			m.check(os.WriteFile(path, changed, 0o600))
			m.reopen()
			v := m.log.View()
			err = errors.Join(firstError(v.Scan(0)), firstError(v.FindNewest(0, 1<<TermBits-1)))
			now, _ := os.ReadFile(path) // opening may have replaced or deleted it
			if bytes.Equal(now, changed) && !errors.Is(err, disk.ErrDamaged) {
				t.Errorf("with byte %d of %s changed: %v", at, path, err)
			} else if err == nil {
				m.verify()
			}
		}
	}
}

func TestNewerVersionIsRefused(t *testing.T) {
	dir := t.TempDir()
	header := Record{Payload: []byte("quayside reel 3\n")}
	if err := os.WriteFile(segmentPath(dir, 0)+".log", header.append(nil), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir, 1<<20, Position{}, payloadTerms, Archived{}); !errors.Is(err, disk.ErrVersion) {
		t.Errorf("got %v", err)
	}
}

func TestAViewStartsAfterSkippedBlocks(t *testing.T) {
	m := newModel(t, 1, 1<<20)
	for range 200 {
		m.append()
	}
	gap := Span{From: m.log.View().End(), To: Position{Height: 500, Transactions: 9000}}
	m.check(m.log.Skip(gap.To))
	m.records, m.start = nil, gap.To
	m.append()
	m.reopen()
	if m.log.View().Start() != gap.To || !slices.Equal(m.log.Gaps(), Spans{gap}) {
		t.Errorf("it starts at %v, with gaps %v", m.log.View().Start(), m.log.Gaps())
	}
	m.verify()
}

// Under the race detector this shows that views share nothing that the writer changes.
func TestReadersSeeGapFreeRunsWhileItIsWritten(t *testing.T) {
	m := newModel(t, 1, 8<<20)
	m.terms = 2000
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for v := m.log.View(); v.End().Height < 600; v = m.log.View() {
				next := v.Start().Transactions
				err := firstError(v.FindNewest(0, 0))
				for r, failed := range v.Scan(next) {
					if err = errors.Join(err, failed); failed == nil && r.First != next {
						t.Errorf("after %d comes %+v", next, r)
					} else if failed == nil {
						next = r.Next()
					}
				}
				if !errors.Is(err, ErrDropped) && (err != nil || next != v.End().Transactions) {
					t.Errorf("a view to %v reads to %d: %v", v.End(), next, err)
				}
			}
		})
	}
	for range 600 {
		m.append()
	}
	readers.Wait()
}

func TestLogGivesWayOnADiskThatIsNearlyFull(t *testing.T) {
	m := newModel(t, 1, 1<<20)
	for len(m.log.View().all) < 5 {
		m.append()
	}
	if start := m.log.View().Start(); start != (Position{}) {
		t.Fatalf("a log within its budget starts at %+v", start)
	}
	m.check(m.log.LeaveFree(allTheDisk))
	for last := m.log.View().last().number; m.log.View().last().number == last; {
		m.append()
	}
	if kept := len(m.log.View().all); kept != 2 {
		t.Errorf("%d segments are kept, want the last 2", kept)
	}
	m.verify()
}
