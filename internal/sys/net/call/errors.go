package call

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"
)

// maxErrorBytes bounds a node's error, which is JSON and so does not pass through [Bounded]'s codec. Decoding can make it 100 times as large.
const maxErrorBytes = 64 << 10

var errLongError = fmt.Errorf("its error has over %d bytes", maxErrorBytes)

// ShortErrors returns a client that reads no long error. [Pin] includes it.
func ShortErrors(client connect.HTTPClient) connect.HTTPClient { return shortErrors{client} }

type shortErrors struct{ client connect.HTTPClient }

func (s shortErrors) Do(request *http.Request) (*http.Response, error) {
	response, err := s.client.Do(request)
	switch {
	case err != nil:
	case response.StatusCode >= http.StatusMultipleChoices || response.StatusCode != http.StatusOK && request.Method == http.MethodPost:
		response.Body = http.MaxBytesReader(nil, response.Body, maxErrorBytes)
	case strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+"):
		response.Body = &envelopes{ReadCloser: response.Body}
	}
	return response, err
}

// envelopes watches a stream for a last message, which holds its error, that is too long.
type envelopes struct {
	io.ReadCloser
	prefix []byte // of the next message: a byte of flags and four of length
	left   int    // of the present one
	err    error
}

func (e *envelopes) Read(p []byte) (int, error) {
	const prefixBytes, endOfStream = 5, 2
	if e.err != nil {
		return 0, e.err
	}
	n, err := e.ReadCloser.Read(p)
	for at := 0; at < n; {
		if skipped := min(e.left, n-at); skipped > 0 {
			e.left, at = e.left-skipped, at+skipped
			continue
		}
		if e.prefix, at = append(e.prefix, p[at]), at+1; len(e.prefix) < prefixBytes {
			continue
		}
		if e.left = int(binary.BigEndian.Uint32(e.prefix[1:])); e.prefix[0]&endOfStream != 0 && e.left > maxErrorBytes {
			e.err = errLongError
			return at, nil
		}
		e.prefix = e.prefix[:0]
	}
	return n, err
}

// ownFaults keeps an answer that does not decode from passing for the node's verdict on the request. Connect gives both one code.
type ownFaults struct{}

func unlessVerdict(err error) error {
	if connect.CodeOf(err) != connect.CodeInvalidArgument || connect.IsWireError(err) {
		return err
	}
	return connect.NewError(connect.CodeInternal, errors.Unwrap(err))
}

func (ownFaults) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, unlessVerdict(err)
	}
}

func (ownFaults) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		return stream{next(ctx, spec)}
	}
}

func (ownFaults) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}

type stream struct{ connect.StreamingClientConn }

func (s stream) Receive(message any) error {
	return unlessVerdict(s.StreamingClientConn.Receive(message))
}
