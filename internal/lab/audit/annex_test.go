package audit

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/disk"
)

func TestAnnexesAreReadInTheOrderThatCallsEnded(t *testing.T) {
	dir := t.TempDir()
	for path, ends := range map[string][]time.Duration{
		filepath.Join(dir, callsFile): {2, 3, 7}, annexPath(dir, 1): {1, 4, 9}, annexPath(dir, 2): {5, 6, 8},
	} {
		file, err := createPieces(path)
		require.NoError(t, err)
		for _, ended := range ends {
			file.write(Call{Ended: ended, Request: &api.SubmitRequest{}}.encode())
		}
		require.NoError(t, file.close())
	}
	read := func() (ends []time.Duration, last error) {
		for call, err := range Calls(dir) {
			ends, last = append(ends, call.Ended), err
		}
		return ends, last
	}
	ends, err := read()
	require.NoError(t, err)
	require.Equal(t, []time.Duration{1, 2, 3, 4, 5, 6, 7, 8, 9}, ends)

	require.NoError(t, os.Truncate(annexPath(dir, 2), 20))
	_, err = read()
	require.ErrorIs(t, err, disk.ErrDamaged)
}
