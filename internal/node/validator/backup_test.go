package validator

import (
	"archive/tar"
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/disk"
)

func archiveOf(t testing.TB, dir string) []byte {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	require.NoError(t, w.AddFS(os.DirFS(dir)))
	require.NoError(t, w.Close())
	return archive.Bytes()
}

// firstBlock returns what the file of an empty block 1 holds. Nobody has signed it.
func firstBlock(t testing.TB) []byte {
	block := types.MakeBlock(1, nil, new(types.Commit), nil)
	block.ProposerAddress, block.ValidatorsHash = make([]byte, 20), make([]byte, 32)
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	require.NoError(t, err)
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	record := signed.EncodeRecord(&types.Commit{Height: 1, BlockID: id, Signatures: []types.CommitSig{types.NewCommitSigAbsent()}}, parts)
	return append(le.AppendUint32(nil, uint32(len(record))), record...)
}

func FuzzABlocksFileInABackup(f *testing.F) {
	f.Add(firstBlock(f))
	f.Add([]byte("a block"))
	f.Add(append([]byte{0, 0, 0, 0, 1, 0, 0, 0}, make([]byte, ledger.LabelSize+4)...))
	f.Add([]byte{0, 0, 0, 0, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, body []byte) {
		dir := t.TempDir()
		require.NoError(t, blockFormat.WriteBytes(filepath.Join(dir, "1"), body))
		if _, err := CheckBackup(bytes.NewReader(archiveOf(t, dir))); err == nil {
			require.True(t, le.Uint32(body) != 0 || le.Uint32(body[4:]) == 0, "it names chunks, and the archive has none")
		}
	})
}

func TestABackupWithADamagedFileIsRefused(t *testing.T) {
	dir := t.TempDir()
	pack := func() []byte { return archiveOf(t, dir) }
	_, err := CheckBackup(bytes.NewReader(pack()))
	require.ErrorContains(t, err, "no file")

	block := filepath.Join(dir, "1")
	require.NoError(t, blockFormat.WriteBytes(block, firstBlock(t)))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "2.tmp"), []byte("torn"), 0o600))
	found, err := CheckBackup(bytes.NewReader(pack()))
	require.NoError(t, err)
	require.Equal(t, Contents{Files: 1, First: 1, Last: 1}, found)
	_, err = CheckBackup(bytes.NewReader(pack()[:520]))
	require.Error(t, err, "cut off within the block")
	_, err = CheckBackup(bytes.NewReader(pack()[:1024]))
	require.ErrorContains(t, err, "cut short", "just after the block")

	good, err := os.ReadFile(block)
	require.NoError(t, err)
	for i := range good {
		flipped := bytes.Clone(good)
		flipped[i] ^= 1
		for _, bad := range [][]byte{flipped, good[:i]} {
			require.NoError(t, os.WriteFile(block, bad, 0o600))
			_, err := CheckBackup(bytes.NewReader(pack()))
			require.ErrorIs(t, err, disk.ErrDamaged, "at byte %d", i)
		}
	}
}
