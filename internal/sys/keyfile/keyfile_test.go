package keyfile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestKeyIsKeptAndPrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a.key")
	key, err := Generate(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Generate(path); !errors.Is(err, os.ErrExist) {
		t.Errorf("second Generate = %v, want %v", err, os.ErrExist)
	}
	if got, err := Read(path); err != nil || !got.Equal(key) {
		t.Errorf("Read did not return the first key: %v", err)
	}
	if err := os.Chmod(path, 0o640); err != nil {
		t.Fatal(err)
	}
	if _, err := Read(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("Read of a shared file = %v", err)
	}
}
