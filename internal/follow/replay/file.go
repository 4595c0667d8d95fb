package replay

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// file names one of a folder's files.
type file struct {
	format disk.Format
	path   string
	label
	patience *disk.Patience
}

// label starts each file, so that one that is out of place is noticed like one that is damaged.
type label struct {
	Chain       frame.ChainID
	Batch, Part uint64
}

const labelBytes = len(frame.ChainID{}) + 16

func (l label) encode() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(l.Chain[:], l.Batch), l.Part)
}

// cutLabel takes the label off a file's body, which must be of that chain.
func cutLabel(body []byte, chain frame.ChainID) (l label, rest []byte, _ error) {
	if len(body) < labelBytes {
		return l, nil, fmt.Errorf("%w: it is cut short", disk.ErrDamaged)
	}
	l = label{frame.ChainID(body), binary.LittleEndian.Uint64(body[labelBytes-16:]), binary.LittleEndian.Uint64(body[labelBytes-8:])}
	if l.Chain != chain {
		return l, nil, fmt.Errorf("it belongs to chain %x, and this is chain %x", l.Chain[:], chain[:])
	}
	return l, body[labelBytes:], nil
}

// checkLabel returns what follows the label in the file's body.
func (f file) checkLabel(body []byte) ([]byte, error) {
	l, rest, err := cutLabel(body, f.Chain)
	if err == nil && l != f.label {
		err = fmt.Errorf("%w: it holds part %d of batch %d", disk.ErrDamaged, l.Part, l.Batch)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	return rest, nil
}

// damageError is an error that making its file again would end.
type damageError struct {
	file file
	error
}

func (d *damageError) Unwrap() error { return d.error }

// blame turns the error of reading the file into a [damageError], if it is one.
func (f file) blame(err error) error {
	switch {
	case errors.Is(err, os.ErrNotExist):
		return &damageError{f, fmt.Errorf("%s: %w: it is missing", f.path, disk.ErrDamaged)}
	case errors.Is(err, disk.ErrDamaged):
		return &damageError{f, err}
	}
	return err
}

func (f file) writeWith(body func(io.Writer) error) error {
	if err := f.patience.Do(func() error { return disk.MkdirAll(filepath.Dir(f.path)) }); err != nil {
		return err
	}
	return f.patience.Write(f.format, f.path, func(w io.Writer) error {
		if _, err := w.Write(f.encode()); err != nil {
			return err
		}
		return body(w)
	})
}

func (f file) write(pieces ...[]byte) error {
	return f.writeWith(func(w io.Writer) (err error) {
		for i := 0; i < len(pieces) && err == nil; i++ {
			_, err = w.Write(pieces[i])
		}
		return err
	})
}

// read gives decode what follows the label, in a file that must exist. That is in buffer, unless it is nil.
func (f file) read(buffer *[]byte, decode func(body []byte) (ok bool)) error {
	if buffer == nil {
		buffer = new([]byte)
	}
	body, err := f.format.ReadInto(*buffer, f.path)
	if err == nil {
		*buffer = body
	}
	return f.accept(body, err, decode)
}

// readUncached is [file.read] past the page cache.
func (f file) readUncached(buffer *[]byte, decode func(body []byte) (ok bool)) error {
	body, err := f.format.ReadUncached(buffer, f.path)
	return f.accept(body, err, decode)
}

// accept takes the result of reading the file.
func (f file) accept(body []byte, err error, decode func([]byte) bool) error {
	if err == nil {
		body, err = f.checkLabel(body)
	}
	if err != nil {
		return f.blame(err)
	}
	return f.decode(body, decode)
}

func (f file) decode(body []byte, decode func([]byte) bool) error {
	if !decode(body) {
		return f.blame(fmt.Errorf("%s: %w: it does not fit its batch", f.path, disk.ErrDamaged))
	}
	return nil
}

// readLabelled reads a file whose label is not known beforehand.
func (d folder) readLabelled(format disk.Format, path string) (batch uint64, rest []byte, _ error) {
	body, err := format.ReadBytes(path)
	if err != nil {
		return 0, nil, err
	}
	l, rest, err := cutLabel(body, d.Chain)
	if err != nil {
		return 0, nil, fmt.Errorf("%s: %w", path, err)
	}
	return l.Batch, rest, nil
}

// encode is for values of a fixed size, and slices of those.
func encode(values ...any) (data []byte) {
	for _, value := range values {
		var err error
		if data, err = binary.Append(data, binary.LittleEndian, value); err != nil {
			panic(err)
		}
	}
	return data
}

// take undoes [encode] at the front of data, and leaves the rest there.
func take(data *[]byte, values ...any) (ok bool) {
	for _, value := range values {
		size, err := binary.Decode(*data, binary.LittleEndian, value)
		if err != nil {
			return false
		}
		*data = (*data)[size:]
	}
	return true
}
