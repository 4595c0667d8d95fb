package load

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMessageIsReadWithItsPrefix(t *testing.T) {
	var writes []io.Reader // which are read one at a time, as from a pipe
	for _, message := range []string{"one", "", "longer than a read", "end"} {
		writes = append(writes, bytes.NewReader([]byte{0, 0, 0, 0, byte(len(message))}), bytes.NewReader([]byte(message)))
	}
	body, buffer := &messageBody{ReadCloser: io.NopCloser(io.MultiReader(writes...))}, make([]byte, 16)
	var reads []string
	for {
		n, err := body.Read(buffer)
		if err != nil {
			require.Equal(t, io.EOF, err)
			require.Zero(t, n)
			break
		}
		reads = append(reads, string(buffer[:n]))
	}
	require.Equal(t, []string{"\x00\x00\x00\x00\x03one", "\x00\x00\x00\x00\x00", "\x00\x00\x00\x00\x12longer than", " a read", "\x00\x00\x00\x00\x03end"}, reads)
}
