//go:build !guest

package opening

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/sig"
)

// The opening file is read and written as a stream, since it may hold tens of
// millions of accounts:
//
//	file    = magic ‖ u32 version ‖ block* ‖ an empty block
//	block   = u32 length ‖ u32 CRC-32C of the accounts, continued from the last block's ‖ account*
//	account = key ‖ u8 holdings ‖ (u8 asset ‖ varint amount)*
const (
	openingMagic    = "quayside opening"
	openingVersion  = 1
	blockAccounts   = 4096
	maxAccountBytes = 32 + 1 + MaxAssets*(1+binary.MaxVarintLen64)
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrFile means that an opening file is damaged, or is not one.
var ErrFile = errors.New("bad opening file")

// Write writes an opening file for a chain with that many assets.
// Accounts may be nil. It checks every key, on all cores, and refuses one that
// anybody or nobody could sign for. After an error the output is of no use.
func Write(w io.Writer, assets int, accounts iter.Seq[Account]) (Summary, error) {
	if err := (Setup{Assets: assets}).Validate(); err != nil {
		return Summary{}, err
	}
	out := openingWriter{w: bufio.NewWriter(w), summary: Summary{Totals: make([]uint64, assets)}}
	out.checks.SetLimit(runtime.GOMAXPROCS(0))
	out.write(binary.LittleEndian.AppendUint32([]byte(openingMagic), openingVersion))
	var err error
	if accounts != nil {
		for account := range accounts {
			if err = out.add(account); err != nil {
				break
			}
		}
	}
	if len(out.keys) > 0 {
		out.endBlock()
	}
	out.endBlock()
	if err := errors.Join(err, out.checks.Wait(), out.w.Flush()); err != nil {
		return Summary{}, err
	}
	return out.summary, nil
}

type openingWriter struct {
	w       *bufio.Writer
	summary Summary
	block   []byte
	keys    [][32]byte // those in block
	crc     uint32
	checks  errgroup.Group
}

// write leaves any error for Flush to report.
func (o *openingWriter) write(data []byte) { _, _ = o.w.Write(data) }

func (o *openingWriter) add(account Account) error {
	if err := o.summary.Add(account); err != nil {
		return err
	}
	o.block = append(append(o.block, account.PublicKey[:]...), byte(len(account.Holdings)))
	for _, h := range account.Holdings {
		o.block = binary.AppendUvarint(append(o.block, byte(h.Asset)), h.Amount)
	}
	if o.keys = append(o.keys, account.PublicKey); len(o.keys) == blockAccounts {
		o.endBlock()
	}
	return nil
}

func (o *openingWriter) endBlock() {
	keys, first := o.keys, o.summary.Accounts-uint64(len(o.keys))
	o.checks.Go(func() error {
		for i := range keys {
			if !sig.UsableKey(&keys[i]) {
				return fmt.Errorf("account %d: %x is not a usable Ed25519 public key", first+uint64(i), keys[i])
			}
		}
		return nil
	})
	o.crc = crc32.Update(o.crc, castagnoli, o.block)
	o.write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(o.block))), o.crc))
	o.write(o.block)
	o.block, o.keys = o.block[:0], make([][32]byte, 0, blockAccounts)
}

// Read passes each account of an opening file to yield, until that
// returns false. An account's Holdings are good only during the call.
func Read(r io.Reader, yield func(Account) bool) error {
	var head [len(openingMagic) + 4]byte
	if err := readFull(r, head[:]); err != nil {
		return err
	}
	if string(head[:len(openingMagic)]) != openingMagic {
		return fmt.Errorf("%w: it does not start with %q", ErrFile, openingMagic)
	}
	if version := binary.LittleEndian.Uint32(head[len(openingMagic):]); version != openingVersion {
		return fmt.Errorf("%w: it has version %d, and this build reads version %d", ErrFile, version, openingVersion)
	}
	blocks := blockReader{r: r, buffer: make([]byte, blockAccounts*maxAccountBytes)}
	var account Account
	for {
		block, err := blocks.next()
		if err != nil || len(block) == 0 {
			return err
		}
		for len(block) > 0 {
			size := account.decode(block)
			if size == 0 {
				return fmt.Errorf("%w: block %d ends inside an account", ErrFile, blocks.count)
			}
			if block = block[size:]; !yield(account) {
				return nil
			}
		}
	}
}

type blockReader struct {
	r      io.Reader
	buffer []byte
	crc    uint32
	count  int
}

// next returns a checked block, which is empty at the end of the file.
func (b *blockReader) next() ([]byte, error) {
	b.count++
	var head [8]byte
	if err := readFull(b.r, head[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(head[:])
	if uint64(length) > uint64(len(b.buffer)) {
		return nil, fmt.Errorf("%w: block %d claims %d bytes", ErrFile, b.count, length)
	}
	block := b.buffer[:length]
	if err := readFull(b.r, block); err != nil {
		return nil, err
	}
	if b.crc = crc32.Update(b.crc, castagnoli, block); b.crc != binary.LittleEndian.Uint32(head[4:]) {
		return nil, fmt.Errorf("%w: block %d fails its checksum", ErrFile, b.count)
	}
	if length == 0 {
		if _, err := io.ReadFull(b.r, head[:1]); err == nil {
			return nil, fmt.Errorf("%w: bytes follow its end", ErrFile)
		} else if !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("read opening file: %w", err)
		}
	}
	return block, nil
}

func readFull(r io.Reader, data []byte) error {
	_, err := io.ReadFull(r, data)
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%w: it is cut short", ErrFile)
	case err != nil:
		return fmt.Errorf("read opening file: %w", err)
	}
	return nil
}

// decode reads an account from the front of data, and returns its size, or 0 if it is not whole.
func (a *Account) decode(data []byte) int {
	at := len(a.PublicKey) + 1
	if len(data) < at {
		return 0
	}
	a.PublicKey, a.Holdings = [32]byte(data), a.Holdings[:0]
	for range data[at-1] {
		if at == len(data) {
			return 0
		}
		amount, size := binary.Uvarint(data[at+1:])
		if size <= 0 {
			return 0
		}
		a.Holdings = append(a.Holdings, Holding{Asset: uint16(data[at]), Amount: amount})
		at += 1 + size
	}
	return at
}
