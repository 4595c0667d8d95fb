package deploy

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/user/network"
)

const (
	year         = 365 * 24 * time.Hour
	authorityAge = 20 * year
	// certificateAge is under the 825 days that Apple's systems accept.
	certificateAge = 2 * year
	clockSlack     = 24 * time.Hour
)

// authority signs the nodes' TLS certificates. Its keys are P-256, since browsers take no Ed25519.
type authority struct {
	certificate *x509.Certificate
	key         any
}

func newAuthority(dir string) (*authority, error) {
	template := &x509.Certificate{
		// Two authorities of one name would confuse a client that trusts both.
		Subject:  pkix.Name{CommonName: "Quayside cluster " + rand.Text()[:8]},
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	if err := issue(template, authorityAge, nil, filepath.Join(dir, network.CAFile), filepath.Join(dir, CAKeyFile)); err != nil {
		return nil, err
	}
	return loadAuthority(dir)
}

func loadAuthority(dir string) (*authority, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, network.CAFile), filepath.Join(dir, CAKeyFile))
	if err != nil {
		return nil, fmt.Errorf("certificate authority: %w", err)
	}
	return &authority{pair.Leaf, pair.PrivateKey}, nil
}

// equip gives a home the authority's certificate, and one of its own for host and for loopback.
func (a *authority) equip(home, host string) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: filepath.Base(home)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames:    []string{"localhost"},
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = append(template.IPAddresses, ip)
	} else {
		template.DNSNames = append(template.DNSNames, host)
	}
	return errors.Join(
		issue(template, certificateAge, a, filepath.Join(home, CertFile), filepath.Join(home, CertKeyFile)),
		writePEM(filepath.Join(home, network.CAFile), "CERTIFICATE", a.certificate.Raw))
}

// issue writes a new key and its certificate, which with no signer signs itself.
func issue(template *x509.Certificate, age time.Duration, signer *authority, certPath, keyPath string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &authority{template, key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSlack), time.Now().Add(age)
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.certificate, key.Public(), signer.key)
	if err != nil {
		return err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return errors.Join(
		disk.ReplaceBytes(keyPath, 0o600, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})),
		writePEM(certPath, "CERTIFICATE", certificate))
}

func writePEM(path, kind string, der []byte) error {
	return disk.ReplaceBytes(path, 0o644, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}
