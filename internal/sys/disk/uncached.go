package disk

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"unsafe"
)

// sectorBytes is what the address and the length of an uncached read must be multiples of.
const sectorBytes = 4 << 10

// ReadUncached is [Format.ReadBytes] for one of far more files than memory could hold. The disk writes straight
// to buffer, which grows if it must, so no core copies the bytes or makes room for them. If it cannot, they go through the cache.
func (f Format) ReadUncached(buffer *[]byte, path string) (body []byte, _ error) {
	read := func(file *os.File) error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		size := int(info.Size())
		*buffer = slices.Grow((*buffer)[:0], size+2*sectorBytes)
		start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(*buffer))) % sectorBytes)
		whole := (*buffer)[start : start+(size+sectorBytes-1)/sectorBytes*sectorBytes]
		if _, err := io.ReadAtLeast(file, whole, size); err != nil {
			return err
		}
		_, err = f.checkCopy(bytes.NewReader(whole), info.Size(), func(sum io.Writer, part *io.SectionReader) error {
			body = whole[headerBytes:][:part.Size()]
			_, err := sum.Write(body)
			return err
		})
		return err
	}
	err := readingWith(uncached, path, read)
	if errors.Is(err, syscall.EINVAL) { // the file system has no such reads
		err = reading(path, read)
	}
	if err != nil {
		return nil, err
	}
	return body, nil
}
