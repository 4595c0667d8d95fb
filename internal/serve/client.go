package serve

import (
	"net/http"
	"strings"
	"time"

	"github.com/tidewell/quayside/internal/tcp"
)

const (
	dialTimeout = 2 * time.Second
	// writeTimeout drops a connection that takes no byte for this long, as when
	// its machine has vanished. Cancelling a call does not end a blocked write.
	writeTimeout = 3 * time.Second
)

// NewClient returns an HTTP/2 client for nodes' client ports, with its own
// connections. It pings a silent node, so a call to a frozen one ends. Over TLS
// it trusts the system's roots, and those given to [Trust].
func NewClient() *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{
		Protocols:           &protocols,
		DialContext:         tcp.Dialer(dialTimeout).DialContext,
		TLSClientConfig:     clientTLS(),
		TLSHandshakeTimeout: dialTimeout,
		IdleConnTimeout:     idleTimeout / 2,
		DisableCompression:  true,
		HTTP2: &http.HTTP2Config{
			SendPingTimeout: pingAfter, PingTimeout: pingTimeout, WriteByteTimeout: writeTimeout, MaxReadFrameSize: 1 << 20,
		},
	}}
}

// NewSimpleClient is [NewClient] for HTTP/1.1, as curl and most simple clients
// speak it. Each new connection makes a full TLS handshake.
func NewSimpleClient() *http.Client {
	return &http.Client{Transport: &http.Transport{
		// A dial outlives its call, so with no limit they would pile up behind a slow node.
		DialContext:         tcp.Dialer(dialTimeout).DialContext,
		TLSClientConfig:     clientTLS(),
		TLSHandshakeTimeout: dialTimeout,
		DisableCompression:  true,
	}}
}

// URL turns a node's address, "host:port" or a URL, into a base URL.
func URL(address string) string {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	return strings.TrimRight(address, "/")
}
