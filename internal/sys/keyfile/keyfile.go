// Package keyfile keeps Ed25519 private keys in files that only their owner can read.
//
// A key file is PKCS #8 in PEM, which OpenSSL and Node.js also read.
// No error from this package quotes a file's content, or a key that was given in place of a file's name.
package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// Generate makes a new key and saves it at path, which must not exist.
func Generate(path string) (ed25519.PrivateKey, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return key, Write(path, key)
}

// Write saves key at path. It never replaces a file, since that could lose money.
func Write(path string, key ed25519.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	file, err := disk.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%w; a key file is never overwritten, so choose another name", err)
	} else if err != nil {
		return err
	}
	if err := errors.Join(pem.Encode(file, &pem.Block{Type: "PRIVATE KEY", Bytes: der}), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, disk.Remove(path))
	}
	return disk.SyncDir(filepath.Dir(path))
}

// Read loads the key at path. It refuses a file that other users can open.
func Read(path string) (ed25519.PrivateKey, error) {
	info, err := os.Stat(path)
	if err != nil && (InText(path) || inHex.MatchString(filepath.Base(path))) {
		return nil, errors.New("key file: its name is wanted, and this looks like a key itself")
	} else if err != nil {
		return nil, fmt.Errorf("key file: %w", err)
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("key file %s is open to other users (mode %03o); run chmod 600 on it", path, mode)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("key file: %w", err)
	}
	block, _ := pem.Decode(bytes.TrimPrefix(text, []byte("\ufeff")))
	if block == nil {
		return nil, fmt.Errorf("%s is not a key file: it has no PEM block; make one with `quayside key new`", path)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	key, ok := parsed.(ed25519.PrivateKey)
	if err != nil || !ok {
		return nil, fmt.Errorf("%s does not hold an unencrypted Ed25519 private key", path)
	}
	return key, nil
}

// The marks of a private key: PEM's, the start of an Ed25519 key's base64, and the base64 of a whole file.
var (
	keyText = regexp.MustCompile(`PRIVATE KEY-----|MC4CAQAwBQYDK2Vw|LS0tLS1CRUdJTiBQUklWQVRF`)
	inHex   = regexp.MustCompile(`^(0x)?[[:xdigit:]]{64,}\s*$`)
)

// InText reports whether text has a private key in it, and so must not be shown.
func InText(text string) bool { return keyText.MatchString(text) }

// wholeKey wants the key after its mark. A mark alone fits in a reference, which anyone can put on your statement.
var wholeKey = regexp.MustCompile(`PRIVATE KEY-----(\s|\\[rn])*(Proc-Type: 4,ENCRYPTED|[\w+/]{40})|(MC4CAQAwBQYDK2Vw|LS0tLS1CRUdJTiBQUklWQVRF)[\w+/]{24}`)

// InData is [InText] for text that others may have had a hand in.
func InData(text string) bool {
	const shortest = 25 // so that most cells of a table cost nothing
	return len(text) >= shortest && wholeKey.MatchString(text)
}

// Holds reports whether the file at path has a private key in it.
func Holds(path string) (bool, error) {
	const headBytes = 64 << 10 // a key may come after a chain of certificates
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	head, err := io.ReadAll(io.LimitReader(file, headBytes))
	return InData(string(head)), err
}

// Public returns the public half of key, which is also its ledger address.
func Public(key ed25519.PrivateKey) [32]byte { return [32]byte(key[ed25519.SeedSize:]) }
