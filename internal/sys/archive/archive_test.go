package archive_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/archive/archivetest"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

const page = 16 << 10

func open(t *testing.T, c archive.Config) *archive.Archive {
	t.Helper()
	a, err := archive.Open(c, t.TempDir())
	require.NoError(t, err)
	a.Patience = time.Minute
	return a
}

func noise(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	return content
}

func writing(content []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	}
}

func put(t *testing.T, a *archive.Archive, name string, content []byte) archive.File {
	t.Helper()
	f, err := a.Put(t.Context(), name, writing(content))
	require.NoError(t, err)
	return f
}

func givesBackWhatItTook(t *testing.T, a *archive.Archive) {
	random := rand.New(rand.NewPCG(1, 2))
	var files []archive.File
	for i, size := range []int{0, 1, page, page + 1, 512 * page, 513*page + 7} {
		content := noise(size)
		f := put(t, a, fmt.Sprint("some/dir/file.", i), content)
		files = append(files, f)
		require.NoError(t, a.Probe(t.Context(), f))
		for range min(size, 10) {
			from := random.IntN(size)
			got := make([]byte, random.IntN(min(size-from, 3*page))+1)
			for _, from := range []int{from, size - len(got)} {
				_, err := a.Reader(t.Context(), f).ReadAt(got, int64(from))
				require.NoError(t, err)
				require.Equal(t, content[from:][:len(got)], got)
			}
		}
	}
	rival := put(t, a, files[1].Name, []byte("the same name"))
	put(t, a, "some/dir/below/file", nil)
	listed, err := a.List(t.Context(), "some/dir")
	require.NoError(t, err)
	require.ElementsMatch(t, append(files, rival), listed)
	for range 2 {
		require.NoError(t, a.Remove(t.Context(), rival))
	}
	listed, err = a.List(t.Context(), "some/dir")
	require.NoError(t, err)
	require.ElementsMatch(t, files, listed)
	listed, err = a.List(t.Context(), "some/di")
	require.NoError(t, err)
	require.Empty(t, listed)
	rival.Name = "never"
	require.ErrorIs(t, a.Check(t.Context(), rival), archive.ErrMissing)

	errOwn, calls := errors.New("the owner's disk failed"), 0
	_, err = a.Put(t.Context(), "failed/file", func(w io.Writer) error {
		if calls++; calls == 2 {
			return errOwn
		}
		return writing(noise(page))(w)
	})
	require.Equal(t, errOwn, err)
}

func TestAFolderGivesBackWhatItTook(t *testing.T) {
	a := open(t, archive.Config{})
	require.True(t, a.SharesDiskWith(t.Context(), t.TempDir()))
	require.False(t, a.SharesDiskWith(t.Context(), os.DevNull))
	givesBackWhatItTook(t, a)
}

func TestDamageIsFoundAndPuttingAgainMendsIt(t *testing.T) {
	content := noise(3*page + 5)
	for name, damage := range map[string]func([]byte) []byte{
		"content": func(b []byte) []byte { b[page]++; return b },
		"hashes":  func(b []byte) []byte { b[len(content)]++; return b },
		"cut":     func(b []byte) []byte { return b[:page] },
		"emptied": func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			a := open(t, archive.Config{})
			f := put(t, a, "file", content)
			path := filepath.Join(a.String(), f.Key())
			stored, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, damage(stored), 0o600))
			_, err = io.ReadAll(a.Reader(t.Context(), f))
			require.ErrorIs(t, err, archive.ErrDamaged)
			require.ErrorIs(t, a.Check(t.Context(), f), archive.ErrDamaged)
			_, err = a.ReadPiece(t.Context(), f, page, 9, sha256.Sum256(content[page:][:9]))
			require.Equal(t, name != "hashes", errors.Is(err, archive.ErrDamaged))
			require.Equal(t, name == "cut" || name == "emptied", errors.Is(a.Probe(t.Context(), f), archive.ErrDamaged))
			listed, err := a.List(t.Context(), ".")
			require.NoError(t, err)
			require.Equal(t, name == "cut" || name == "emptied", len(listed) == 0)
			require.Equal(t, f, put(t, a, "file", content))
			require.NoError(t, a.Check(t.Context(), f))
		})
	}
}

func TestAStoredFileSurvivesAPowerLoss(t *testing.T) {
	dir := t.TempDir()
	d, a := disktest.Mount(t, dir), open(t, archive.Config{Location: filepath.Join(dir, "new")})
	f := put(t, a, "some/dir/file", noise(page+1))
	d.PowerOff()
	d.PowerOn(nil)
	require.NoError(t, a.Check(t.Context(), f))
}

// hungDisk makes no folder until the test ends.
type hungDisk struct {
	disk.FS
	ctx context.Context
}

func (d hungDisk) Mkdir(path string) error {
	<-d.ctx.Done()
	return &fs.PathError{Op: "mkdir", Path: path, Err: fs.ErrPermission}
}

func TestAHungOrBrokenFolderDoesNotPassForTheNodesDisk(t *testing.T) {
	dir := t.TempDir()
	hung, thaw := context.WithCancel(t.Context())
	disk.Mount(dir, hungDisk{ctx: hung}) // for good, since a call that was left behind may come late
	a := open(t, archive.Config{Location: dir})
	a.Patience = 20 * time.Millisecond
	_, err := a.Put(t.Context(), "dir/file", writing(noise(1<<20)))
	require.ErrorIs(t, err, archive.ErrSlow)
	thaw()
	_, err = open(t, archive.Config{Location: dir}).Put(t.Context(), "dir/file", writing(noise(1<<20)))
	require.ErrorIs(t, err, archive.ErrDown)
	require.ErrorContains(t, err, "permission denied")
	require.NotErrorIs(t, err, fs.ErrPermission)
}

func TestARealStore(t *testing.T) {
	s := archivetest.Start(t)
	a := open(t, s.Config)
	givesBackWhatItTook(t, a)
	f := put(t, a, "file", noise(3*page))

	wrong := s.Config
	wrong.SecretKey = "wrong"
	require.ErrorIs(t, open(t, wrong).Check(t.Context(), f), archive.ErrDown)
	t.Setenv("AWS_ACCESS_KEY_ID", s.Config.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", s.Config.SecretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	require.NoError(t, open(t, archive.Config{Location: s.Config.Location}).Check(t.Context(), f))

	s.Set(archivetest.Forgetful)
	_, err := a.Put(t.Context(), "dropped", writing(noise(5)))
	require.ErrorIs(t, err, archive.ErrMissing)

	for _, other := range []string{"bytes=1-", "bytes=0-5", "bytes=99999999-"} {
		s.Set(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			r.Header.Set("Range", other)
			store.ServeHTTP(w, signer.SignV4(*r, s.Config.AccessKey, s.Config.SecretKey, "", "us-east-1"))
		})
		require.ErrorIs(t, a.Check(t.Context(), f), archive.ErrDamaged, other)
	}

	s.Set(archivetest.Down)
	require.ErrorIs(t, a.Check(t.Context(), f), archive.ErrDown)
	_, err = a.List(t.Context(), "some")
	require.ErrorIs(t, err, archive.ErrDown)

	s.Set(archivetest.Hung)
	hasty := open(t, s.Config)
	hasty.Patience = 20 * time.Millisecond
	require.ErrorIs(t, hasty.Check(t.Context(), f), archive.ErrSlow)
	_, err = hasty.List(t.Context(), "some")
	require.ErrorIs(t, err, archive.ErrSlow)
}

func TestSettingsThatNameNoStoreAreRefused(t *testing.T) {
	for _, c := range []archive.Config{
		{Location: "s3://bucket"},
		{Location: "https:///bucket"},
		{Location: "https://127.0.0.1:1"},
		{Location: "https://key:hidden@127.0.0.1:1/bucket"},
		{Location: "https://127.0.0.1:1/bucket", SecretKey: "hidden"},
		{Location: "127.0.0.1:1/bucket", AccessKey: "key", SecretKey: "hidden"},
	} {
		_, err := archive.Open(c, t.TempDir())
		require.ErrorContains(t, err, "archive", c.Location)
		require.NotContains(t, err.Error(), "hidden")
	}
}

func FuzzParseKey(f *testing.F) {
	f.Add(archive.File{Name: "a/b.c", Size: 7}.Key())
	f.Fuzz(func(t *testing.T, key string) {
		if file, ok := archive.ParseKey(key); ok {
			require.Equal(t, key, file.Key())
			require.GreaterOrEqual(t, file.Size, int64(0))
		}
	})
}
