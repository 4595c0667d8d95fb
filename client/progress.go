package client

import (
	"context"
	"io"
	"net/http"

	"connectrpc.com/connect"
)

// progressBytes of an answer show a slow line, and not a frozen node.
const progressBytes = 16 << 10

type progressKey struct{}

// onProgress returns a context for calls that report now and then while a long answer arrives.
func onProgress(ctx context.Context, report func()) context.Context {
	return context.WithValue(ctx, progressKey{}, report)
}

// reporting is an HTTP client that serves [onProgress].
type reporting struct{ connect.HTTPClient }

func (r reporting) Do(request *http.Request) (*http.Response, error) {
	response, err := r.HTTPClient.Do(request)
	if report, wanted := request.Context().Value(progressKey{}).(func()); wanted && err == nil {
		response.Body = &reportingBody{ReadCloser: response.Body, report: report}
	}
	return response, err
}

type reportingBody struct {
	io.ReadCloser
	report     func()
	unreported int
}

func (b *reportingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.unreported += n; b.unreported >= progressBytes {
		b.unreported = 0
		b.report()
	}
	return n, err
}
