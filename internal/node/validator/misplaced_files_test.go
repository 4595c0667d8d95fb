package validator_test

import (
	"archive/tar"
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/validator"
)

func TestABackupWhoseSoundFilesDoNotFitTogetherIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.StartAll()
	checkpoint := filepath.Join(w.Data(0), "checkpoint")
	first, finish := must(os.ReadFile(checkpoint)), w.post(1, 100)
	w.asBlocksPass(0, "it has saved a later checkpoint", func() bool { return !bytes.Equal(first, must(os.ReadFile(checkpoint))) })
	finish()
	w.Stop(0)
	check(os.RemoveAll(filepath.Join(w.Data(0), "consensus")))

	overwrite := func(dir, from, to string) {
		find := func(pattern string) string { return must(filepath.Glob(filepath.Join(dir, "blocks", pattern)))[0] }
		check(os.WriteFile(find(to), must(os.ReadFile(find(from))), 0o600))
	}
	for cause, spoil := range map[string]func(dir string){
		"":                                 func(string) {},
		"it holds block 2":                 func(dir string) { overwrite(dir, "0/2", "0/3") },
		"it is not the chunk of that name": func(dir string) { overwrite(dir, "chunks/0/1-*", "chunks/0/2-*") },
		"its blocks end at 99": func(dir string) {
			for _, path := range must(filepath.Glob(filepath.Join(dir, "blocks/0/???*"))) {
				check(os.Remove(path))
			}
		},
	} {
		dir := t.TempDir()
		check(os.CopyFS(dir, os.DirFS(w.Data(0))))
		spoil(dir)
		var archive bytes.Buffer
		packer := tar.NewWriter(&archive)
		check(packer.AddFS(os.DirFS(dir)))
		check(packer.Close())
		if _, err := validator.CheckBackup(&archive); cause == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, cause, "want %q", cause)
		}
	}
}
