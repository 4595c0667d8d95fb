package disk

import (
	"errors"
	"os"
)

// Ballast is the path of a file that only takes up room, so that nothing else can until it is let go. Nobody reads it.
type Ballast string

// Bytes returns the room that it holds.
func (b Ballast) Bytes() int64 {
	info, err := os.Stat(string(b))
	if err != nil {
		return 0
	}
	return info.Size()
}

// Hold makes it that large. Making it smaller needs no free room.
func (b Ballast) Hold(bytes int64) error {
	held := b.Bytes()
	switch bytes {
	case held:
		return nil
	case 0:
		return Remove(string(b))
	}
	file, err := OpenFile(string(b), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	if bytes < held {
		err = file.Truncate(bytes)
	} else if err = allocate(file, held, bytes); errors.Is(err, errors.ErrUnsupported) {
		err = writeZeros(file, held, bytes)
	}
	return errors.Join(err, file.Close())
}

func writeZeros(file File, from, to int64) (err error) {
	zeros := make([]byte, bufferBytes)
	for ; from < to && err == nil; from += bufferBytes {
		_, err = file.WriteAt(zeros[:min(to-from, bufferBytes)], from)
	}
	return err
}
