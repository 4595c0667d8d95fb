package keyfile

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

func TestANewKeySurvivesAPowerLoss(t *testing.T) {
	dir := t.TempDir()
	d, path := disktest.Mount(t, dir), filepath.Join(dir, "a.key")
	made, err := Generate(path)
	require.NoError(t, err)
	d.PowerOn(nil)
	read, err := Read(path)
	require.NoError(t, err)
	require.Equal(t, made, read)
}
