package load

import (
	"encoding/binary"
	"io"
	"net/http"

	"connectrpc.com/connect"
)

// prefixBytes go before each message of a stream: a flag, and its length.
const prefixBytes = 5

// wholeMessages is a client that sends each message of a stream together with its prefix. Connect writes
// them apart, and HTTP/2 sends each write at once, so the node would be woken twice for every request.
type wholeMessages struct{ connect.HTTPClient }

func (c wholeMessages) Do(request *http.Request) (*http.Response, error) {
	request.Body = &messageBody{ReadCloser: request.Body}
	return c.HTTPClient.Do(request)
}

type messageBody struct {
	io.ReadCloser
	left int // of the message in progress
}

func (b *messageBody) Read(p []byte) (n int, err error) {
	if b.left == 0 {
		if len(p) < prefixBytes {
			return 0, io.ErrShortBuffer
		}
		if n, err = io.ReadFull(b.ReadCloser, p[:prefixBytes]); err != nil {
			return n, err
		}
		if b.left = int(binary.BigEndian.Uint32(p[1:])); b.left == 0 {
			return n, nil
		}
	}
	read, err := b.ReadCloser.Read(p[n:min(len(p), n+b.left)])
	b.left -= read
	return n + read, err
}
