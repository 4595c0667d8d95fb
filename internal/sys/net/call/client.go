// Package call is the HTTP plumbing of whoever calls a node. It is apart from
// package serve, so that a client links nothing of a node.
package call

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"strings"
	"time"

	"github.com/tidewell/quayside/internal/sys/net/tcp"
)

const (
	dialTimeout = 2 * time.Second
	// writeTimeout drops a connection that takes or acknowledges no byte for this long, as when
	// its machine has vanished. Cancelling a call does not end a blocked write.
	writeTimeout = 3 * time.Second
	// idleTimeout gives a node back the room of a connection that is not in use.
	idleTimeout = time.Minute
	// A node that is silent for pingAfter is pinged, and dropped pingTimeout later.
	pingAfter   = 5 * time.Second
	pingTimeout = 10 * time.Second
	// maxHeaderBytes bounds the headers of an answer.
	maxHeaderBytes = 64 << 10
)

// NewClient returns an HTTP/2 client for nodes' client ports, with its own
// connections. It pings a silent node, so a call to a frozen one ends. Over TLS
// it trusts the system's roots, and those given to [Trust], and it resumes
// its session when it comes back to a node, which spares both ends the certificates.
func NewClient() *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	secure := clientTLS()
	secure.ClientSessionCache = tls.NewLRUClientSessionCache(0)
	return &http.Client{CheckRedirect: stay, Transport: &http.Transport{
		Protocols:              &protocols,
		DialContext:            tcp.ImpatientDialer(dialTimeout, writeTimeout).DialContext,
		TLSClientConfig:        secure,
		TLSHandshakeTimeout:    dialTimeout,
		IdleConnTimeout:        idleTimeout,
		MaxResponseHeaderBytes: maxHeaderBytes,
		DisableCompression:     true,
		HTTP2: &http.HTTP2Config{
			SendPingTimeout: pingAfter, PingTimeout: pingTimeout, WriteByteTimeout: writeTimeout, MaxReadFrameSize: 1 << 20,
		},
	}}
}

// NewUserClient is [NewClient] for a program that may use several chains, and over a slow line.
// It trusts only these roots, or the system's if they are nil.
func NewUserClient(roots *x509.CertPool) *http.Client {
	client := NewClient()
	transport := client.Transport.(*http.Transport)
	transport.TLSClientConfig.RootCAs = roots
	transport.DialContext = tcp.Dialer(dialTimeout).DialContext
	transport.HTTP2.MaxReadFrameSize = 16 << 10 // the least, since a frame that is still arriving counts as silence
	return client
}

// stay follows no redirect: a node has no business sending its callers elsewhere.
func stay(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// URL turns a node's address, "host:port" or a URL, into a base URL.
func URL(address string) string {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	return strings.TrimRight(address, "/")
}
