package call

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"sync/atomic"
)

// roots is nil, which means the system's roots, until Trust adds to them.
var roots atomic.Pointer[x509.CertPool]

// Trust adds the certificate authority in a PEM file to those that later calls
// of [NewClient] accept. It is for nodes and tools, whose process serves one chain.
func Trust(path string) error {
	for {
		old := roots.Load()
		pool, err := withAuthority(old, path)
		if err != nil || roots.CompareAndSwap(old, pool) {
			return err
		}
	}
}

// Roots returns the system's roots with the certificate authority in a PEM file, for [NewUserClient].
func Roots(path string) (*x509.CertPool, error) { return withAuthority(nil, path) }

func withAuthority(old *x509.CertPool, path string) (pool *x509.CertPool, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("certificate authority: %w", err)
	}
	if old != nil {
		pool = old.Clone()
	} else if pool, err = x509.SystemCertPool(); err != nil {
		return nil, err
	}
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}

func clientTLS() *tls.Config { return &tls.Config{RootCAs: roots.Load(), MinVersion: tls.VersionTLS12} }
