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
// of [NewClient] accept. No other connection of the process is affected.
func Trust(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("certificate authority: %w", err)
	}
	for {
		old := roots.Load()
		var pool *x509.CertPool
		if old != nil {
			pool = old.Clone()
		} else if pool, err = x509.SystemCertPool(); err != nil {
			return err
		}
		if !pool.AppendCertsFromPEM(text) {
			return fmt.Errorf("%s holds no PEM certificate", path)
		}
		if roots.CompareAndSwap(old, pool) {
			return nil
		}
	}
}

func clientTLS() *tls.Config { return &tls.Config{RootCAs: roots.Load(), MinVersion: tls.VersionTLS12} }
