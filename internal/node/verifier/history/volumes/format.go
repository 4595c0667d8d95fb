package volumes

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/archive"
)

// A volume or a directory is one or more files of pieces. The last piece is its footer:
//
//	footer = version ‖ its earlier files ‖ tree of its table ‖ tree of its chunks ‖ refs of its children
//	tree   = depth ‖ branch
//	branch = count ‖ for each link: keys ‖ file ‖ offset ‖ size ‖ SHA-256
//
// All numbers are varints. A link leads to a branch, or at depth 0 to a leaf of the table or a chunk of records.
const (
	formatVersion = 1
	// topLevel is that of a directory of directories. Terms have too few bits to be of use in a larger table.
	topLevel = 2
	// branchLinks make a branch about 3 KiB.
	branchLinks = 64
	// maxDepth and maxPieceBytes bound what a false catalog can cost.
	maxDepth, maxPieceBytes = 8, 64 << 20
)

// ErrMalformed means that a piece has the right hash and cannot be understood: whoever wrote it is at fault, and not the archive.
var ErrMalformed = errors.New("a file of archived history is malformed")

// Ref is all that is needed to read a volume or a directory, and to check it.
type Ref struct {
	segmentlog.Span     // of the blocks to read from it, which may hold more
	Level           int // 0 for a volume
	File            archive.File
	FooterBytes     int64
	FooterSum       archive.Hash
	SpareHash       archive.Hash // of a directory's spare footer
}

func (r Ref) within(span segmentlog.Span) Ref {
	r.Span = r.Within(span)
	return r
}

func (r Ref) footerPiece() piece {
	return piece{offset: r.File.Size - r.FooterBytes, size: r.FooterBytes, sum: r.FooterSum}
}

// piece is some bytes of one of a footer's files.
type piece struct {
	file         int
	offset, size int64
	sum          archive.Hash
}

// keys are those of the last thing under a link. In a table they are only its last entry.
type keys struct {
	last         uint64 // entry, or place of a record
	first        uint64 // place of the last chunk's first record
	next, height uint64 // of the last record
}

type link struct {
	keys
	piece
}

type tree struct {
	depth int
	root  []link
}

type footer struct {
	files         []archive.File // once it is opened, the last is the one that it is in
	table, chunks tree
	children      []Ref
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func appendList[T any](dst []byte, list []T, item func([]byte, T) []byte) []byte {
	dst = appendNumbers(dst, uint64(len(list)))
	for _, each := range list {
		dst = item(dst, each)
	}
	return dst
}

func appendLink(dst []byte, l link) []byte {
	return append(appendNumbers(dst, l.last, l.first, l.next, l.height, uint64(l.file), uint64(l.offset), uint64(l.size)), l.sum[:]...)
}

func appendFile(dst []byte, f archive.File) []byte {
	return append(append(appendNumbers(dst, uint64(f.Size), uint64(len(f.Name))), f.Name...), f.Hash[:]...)
}

func appendRef(dst []byte, r Ref) []byte {
	dst = appendNumbers(dst, r.From.Height, r.From.Transactions, r.To.Height, r.To.Transactions, uint64(r.Level), uint64(r.FooterBytes))
	dst = append(appendFile(dst, r.File), r.FooterSum[:]...)
	if r.Level == 0 {
		return dst
	}
	return append(dst, r.SpareHash[:]...)
}

func (f *footer) encode() []byte {
	out := appendList([]byte{formatVersion}, f.files, appendFile)
	for _, t := range []tree{f.table, f.chunks} {
		out = appendList(append(out, byte(t.depth)), t.root, appendLink)
	}
	return appendList(out, f.children, appendRef)
}

// decoder reads zeros after its first failure.
type decoder struct {
	data []byte
	bad  bool
}

func (d *decoder) require(ok bool) {
	if !ok {
		d.data, d.bad = nil, true
	}
}

func (d *decoder) finish(what string) error {
	if d.bad || len(d.data) > 0 {
		return fmt.Errorf("%w: %s does not decode", ErrMalformed, what)
	}
	return nil
}

func (d *decoder) number() uint64 {
	value, n := binary.Uvarint(d.data)
	d.data = d.data[max(n, 0):]
	d.require(n > 0)
	return value
}

func (d *decoder) upTo(most int64) int64 {
	value := d.number()
	d.require(value <= uint64(most))
	return int64(min(value, uint64(most)))
}

func (d *decoder) take(n uint64) []byte {
	d.require(n <= uint64(len(d.data)))
	if d.bad {
		return nil
	}
	part := d.data[:n:n]
	d.data = d.data[n:]
	return part
}

func (d *decoder) hash() (h archive.Hash) {
	copy(h[:], d.take(uint64(len(h))))
	return h
}

func decodeList[T any](d *decoder, item func() T) []T {
	count := d.upTo(int64(len(d.data)))
	list := make([]T, 0, min(count, branchLinks))
	for ; count > 0 && !d.bad; count-- {
		list = append(list, item())
	}
	return list
}

const maxFileBytes = 1 << 40

func (d *decoder) link() link {
	return link{
		keys{d.number(), d.number(), d.number(), d.number()},
		piece{int(d.upTo(1 << 30)), d.upTo(maxFileBytes), d.upTo(maxPieceBytes), d.hash()},
	}
}

func (d *decoder) file() archive.File {
	return archive.File{Size: d.upTo(maxFileBytes), Name: string(d.take(d.number())), Hash: d.hash()}
}

func (d *decoder) ref() (r Ref) {
	for _, p := range []*segmentlog.Position{&r.From, &r.To} {
		p.Height, p.Transactions = d.number(), d.number()
	}
	r.Level, r.FooterBytes, r.File, r.FooterSum = int(d.upTo(topLevel)), d.upTo(maxPieceBytes), d.file(), d.hash()
	if r.Level > 0 {
		r.SpareHash = d.hash()
	}
	d.require(!r.IsEmpty() && r.FooterBytes <= r.File.Size)
	return r
}

func decodeBranch(data []byte) ([]link, error) {
	d := &decoder{data: data}
	links := decodeList(d, d.link)
	d.require(len(links) > 0)
	return links, d.finish("a branch")
}

func decodeFooter(data []byte) (*footer, error) {
	d, f := &decoder{data: data}, new(footer)
	if version := d.number(); version != formatVersion {
		return nil, fmt.Errorf("%w: it is version %d, and this release reads version %d", ErrMalformed, version, formatVersion)
	}
	f.files = decodeList(d, d.file)
	for _, t := range []*tree{&f.table, &f.chunks} {
		t.depth, t.root = int(d.upTo(maxDepth)), decodeList(d, d.link)
	}
	f.children = decodeList(d, d.ref)
	for i := 1; i < len(f.children); i++ {
		d.require(f.children[i-1].To == f.children[i].From)
	}
	return f, d.finish("a footer")
}

// EncodeRefs encodes a catalog's refs, for another node.
func EncodeRefs(refs []Ref) []byte { return appendList([]byte{formatVersion}, refs, appendRef) }

// DecodeRefs reads what [EncodeRefs] wrote.
func DecodeRefs(data []byte) ([]Ref, error) {
	d := &decoder{data: data}
	d.require(d.number() == formatVersion)
	refs := decodeList(d, d.ref)
	for i := 1; i < len(refs); i++ {
		d.require(refs[i-1].To == refs[i].From || refs[i-1].To.Height < refs[i].From.Height)
	}
	return refs, d.finish("a catalog")
}
