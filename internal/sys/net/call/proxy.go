package call

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/sys/net/retry"
)

// ProxyError is an answer that names no chain, as one from a proxy or a firewall. Whatever its status, it is no node's verdict.
type ProxyError struct {
	Status int
	advice time.Duration
}

// NotFromNode returns a [*ProxyError], and closes the answer, unless a node gave it.
func NotFromNode(response *http.Response) error {
	if response.Header.Get(ChainHeader) != "" {
		return nil
	}
	_ = response.Body.Close() // nothing in it is wanted
	return &ProxyError{response.StatusCode, retry.Header(response.Header)}
}

func (e *ProxyError) Error() string {
	return fmt.Sprintf("its answer (HTTP %d) names no chain, so it is not from a node, or from one that needs an upgrade", e.Status)
}

// RetryAfter implements [retry.Adviser].
func (e *ProxyError) RetryAfter() time.Duration { return e.advice }

// MayBeLimit is false if the answer says that the node is down or not there, or the request too large.
// A limit on requests can have any other status: nginx's is 503.
func (e *ProxyError) MayBeLimit() bool {
	return !slices.Contains([]int{http.StatusBadGateway, http.StatusGatewayTimeout, http.StatusNotFound, http.StatusRequestEntityTooLarge}, e.Status)
}

// TooLarge reports whether a proxy has refused a request for its size. A smaller one may pass.
func TooLarge(err error) bool {
	proxy, ok := errors.AsType[*ProxyError](err)
	return ok && proxy.Status == http.StatusRequestEntityTooLarge
}
