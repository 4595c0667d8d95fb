package serve

import (
	"net/http"

	"github.com/tidewell/quayside/internal/sys/net/call"
)

// NewClient is [call.NewClient].
func NewClient() *http.Client { return call.NewClient() }

// URL is [call.URL].
func URL(address string) string { return call.URL(address) }
