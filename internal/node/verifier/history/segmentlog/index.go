package segmentlog

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
	"sort"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// Term is something that records can be looked up by, in [TermBits] bits.
// Terms that are hashes can collide, so a reader checks the records it gets.
type Term uint64

// TermBits are enough for the archive's largest indexes. A segment's ignores the lowest FineBits of them.
const (
	TermBits = 41
	FineBits = 4
)

// An index entry is term ‖ offset/alignment, so sorting entries groups each
// term's records in the order of the log.
const (
	offsetBits = 64 - TermBits + FineBits
	maxOffset  = int64(alignment << offsetBits)
	entryBytes = 8

	// runEntries is the most that a lookup scans unsorted.
	runEntries = 32 << 10
	// fenceEntries is how many a lookup reads from disk at once: 4 KiB.
	fenceEntries = 512
)

// entryRange is a closed range of entries.
type entryRange struct{ low, high uint64 }

func entriesOf(low, high Term) entryRange {
	return entryRange{uint64(low>>FineBits) << offsetBits, uint64(high>>FineBits)<<offsetBits | (1<<offsetBits - 1)}
}

func (s entryRange) collect(offsets []int64, entry uint64) []int64 {
	if entry < s.low || entry > s.high {
		return offsets
	}
	return append(offsets, int64(entry&(1<<offsetBits-1))*alignment)
}

// growingIndex is the index of a segment that is still being written.
type growingIndex struct {
	runs    [][]uint64 // each sorted, and in the order of the log
	tail    []uint64
	entries int
}

// add takes the next entries. If they are enough for a run, they must be sorted, and it keeps them.
func (g *growingIndex) add(entries []uint64) {
	g.entries += len(entries)
	isRun := len(entries) >= runEntries
	if !isRun {
		g.tail = append(g.tail, entries...)
	}
	if len(g.tail) >= runEntries || isRun && len(g.tail) > 0 {
		// Views still read the old tail, so it is neither sorted in place nor used again.
		g.runs, g.tail = append(g.runs, SortAbove(offsetBits, slices.Clone(g.tail))), nil
	}
	if isRun {
		g.runs = append(g.runs, entries)
	}
}

func (g *growingIndex) sorted() []uint64 {
	return SortAbove(offsetBits, slices.Concat(append(slices.Clip(g.runs), g.tail)...))
}

func (g *growingIndex) find(offsets []int64, s entryRange) []int64 {
	for _, run := range g.runs {
		i, _ := slices.BinarySearch(run, s.low)
		for ; i < len(run) && run[i] <= s.high; i++ {
			offsets = s.collect(offsets, run[i])
		}
	}
	for _, entry := range g.tail {
		offsets = s.collect(offsets, entry)
	}
	return offsets
}

// SortAbove sorts entries by all but their lowest bits, and spoils them. It is a stable radix sort, which
// is several times faster here than comparing. Equal terms are already in the order of the log.
func SortAbove(lowest int, entries []uint64) []uint64 {
	const digitBits = 11
	spare := make([]uint64, len(entries))
	for shift := lowest; shift < 64; shift += digitBits {
		var starts [1 << digitBits]int
		for _, entry := range entries {
			starts[entry>>shift%(1<<digitBits)]++
		}
		sum := 0
		for digit, count := range starts {
			starts[digit], sum = sum, sum+count
		}
		for _, entry := range entries {
			digit := entry >> shift % (1 << digitBits)
			spare[starts[digit]] = entry
			starts[digit]++
		}
		entries, spare = spare, entries
	}
	return entries
}

// sealedIndex is an index on disk. Its format's version is in the meta file.
type sealedIndex struct {
	extension string
	edition   int // of its terms
	entries   int
	fences    []fence
}

// fence is the last entry of a block of fenceEntries, and the block's checksum.
type fence struct {
	Last uint64
	Sum  uint32
}

func writeIndex(path, extension string, entries []uint64) (*sealedIndex, error) {
	const blocksPerWrite = 64
	index := &sealedIndex{extension: extension, edition: termsEdition, entries: len(entries)}
	err := disk.Replace(path+extension, 0o644, func(w io.Writer) error {
		var data []byte
		for part := range slices.Chunk(entries, blocksPerWrite*fenceEntries) {
			data = data[:0]
			for block := range slices.Chunk(part, fenceEntries) {
				start := len(data)
				for _, entry := range block {
					data = binary.LittleEndian.AppendUint64(data, entry)
				}
				index.fences = append(index.fences, fence{Last: block[len(block)-1], Sum: crc32.Checksum(data[start:], castagnoli)})
			}
			if _, err := w.Write(data); err != nil {
				return err
			}
		}
		return nil
	})
	return index, err
}

func (x *sealedIndex) find(of *files, s entryRange) (offsets []int64, _ error) {
	file, err := of.open(x.extension)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var buffer [fenceEntries * entryBytes]byte
	for i := sort.Search(len(x.fences), func(i int) bool { return x.fences[i].Last >= s.low }); i < len(x.fences); i++ {
		block := buffer[:min(x.entries-i*fenceEntries, fenceEntries)*entryBytes]
		if err := readAt(file, block, int64(i*len(buffer))); err != nil {
			return nil, err
		}
		if crc32.Checksum(block, castagnoli) != x.fences[i].Sum {
			return nil, damaged(file, "block %d does not match its checksum", i)
		}
		for ; len(block) > 0; block = block[entryBytes:] {
			offsets = s.collect(offsets, binary.LittleEndian.Uint64(block))
		}
		if x.fences[i].Last >= s.high {
			break
		}
	}
	return offsets, nil
}
