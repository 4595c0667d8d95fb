package outfile

import (
	"encoding/base64"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/keyfile"
)

func content(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}

func TestAKeyIsNeverReplaced(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"a.key", "out.tmp"} {
		_, err := keyfile.Generate(name)
		require.NoError(t, err)
	}
	require.NoError(t, os.Symlink("a.key", "link"))
	require.NoError(t, os.WriteFile("noted.pem", []byte("Bag Attributes\r\n"+content(t, "a.key")), 0o644))
	body := strings.Repeat("MIGH", 16) // of a key of another kind
	for name, text := range map[string]string{
		"tls.pem":    "-----BEGIN EC PRIVATE KEY-----\r\n" + body,
		"locked.pem": "-----BEGIN RSA PRIVATE KEY-----\nProc-Type: 4,ENCRYPTED\n",
		"key.json":   `{"key": "-----BEGIN PRIVATE KEY-----\n` + body,
		"bare":       strings.Split(content(t, "a.key"), "\n")[1],
		"encoded":    base64.StdEncoding.EncodeToString([]byte(content(t, "a.key"))),
	} {
		require.NoError(t, os.WriteFile(name, []byte(text), 0o600))
	}
	for _, name := range []string{"a.key", "link", "noted.pem", "tls.pem", "locked.pem", "key.json", "bare", "encoded"} {
		before := content(t, name)
		require.ErrorContains(t, Check(name), "holds a private key")
		require.ErrorContains(t, WriteBytes(name, nil), "holds a private key")
		require.Equal(t, before, content(t, name))
	}
	require.NoError(t, WriteBytes("out", nil))
	require.ErrorContains(t, Write("late.key", func(io.Writer) error {
		_, err := keyfile.Generate("late.key")
		return err
	}), "holds a private key")
	for _, name := range []string{"out.tmp", "late.key"} {
		_, err := keyfile.Read(name)
		require.NoError(t, err)
	}
}

// Anyone can put a reference on your statement.
func TestAReferenceIsNotTakenForAKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "statement.csv")
	for _, reference := range []string{"'-----BEGIN PRIVATE KEY-----", "MC4CAQAwBQYDK2VwBCIEIAAAAAAAAAAAAAAA", "LS0tLS1CRUdJTiBQUklWQVRFIEtFWS0tLS0t",
		"PRIVATE KEY-----Proc-Type", "PRIVATE KEY-----Proc-Type: 4,ENCRYPT", ""} {
		require.NoError(t, WriteBytes(path, []byte("0.01,"+reference+"\n2027-01-05T18:31:11Z,60\n")))
	}
}

func TestOfTwoWritersAtOnceOneIsRefused(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "s.csv")
	for _, winner := range []string{"of a new file", "of an old one"} {
		require.ErrorContains(t, Write(path, func(w io.Writer) error {
			require.NoError(t, WriteBytes(path, []byte(winner)))
			_, err := io.WriteString(w, "the slower")
			return err
		}), "another program")
		require.Equal(t, winner, content(t, path))
	}
	require.ErrorIs(t, Write(path, func(io.Writer) error { return io.ErrShortWrite }), io.ErrShortWrite)
	require.Equal(t, "of an old one", content(t, path))
	left, _ := os.ReadDir(dir)
	require.Len(t, left, 1)
}

func TestLinksModesAndPipesStay(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("private.csv", []byte("last month"), 0o600))
	require.NoError(t, os.Symlink("private.csv", "link.csv"))
	require.NoError(t, WriteBytes("link.csv", []byte("this month")))
	require.Equal(t, "this month", content(t, "private.csv"))
	info, err := os.Stat("private.csv")
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())

	require.NoError(t, os.Symlink("nowhere", "broken.csv"))
	require.ErrorContains(t, WriteBytes("broken.csv", nil), "does not exist")

	require.NoError(t, syscall.Mkfifo("pipe", 0o600))
	written := make(chan error)
	go func() { written <- WriteBytes("pipe", []byte("rows")) }()
	require.Equal(t, "rows", content(t, "pipe"))
	require.NoError(t, <-written)
	info, err = os.Lstat("pipe")
	require.NoError(t, err)
	require.Equal(t, os.ModeNamedPipe, info.Mode().Type())
}
