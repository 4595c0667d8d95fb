package onboard

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/lab/cases"
)

func TestNoCarrierIsLostForItsNameOrItsAddress(t *testing.T) {
	key := cases.Load().Addresses[0].Text
	for rows, refused := range map[string]string{
		"Blue,\"12 Quay Street, Unit 4\nExampleport, CA 90000\"," + key: "",
		"Blue,," + key + "\n,1,Total":                                   "",
		"Blue,," + key + "\nTotal Logistics,,":                          "row 3: its public key is missing",
		"Blue,," + key + "\nTotal,,":                                    "row 3: its public key is missing",
		"Blue,\"12 Quay Street," + key + "\nRed,3 Dock Road\"," + key:   "row 2: the quote",
	} {
		path := filepath.Join(t.TempDir(), "carriers.csv")
		require.NoError(t, os.WriteFile(path, []byte("Name,Address,Public key\n"+rows), 0o600))
		f, err := Read(path)
		if refused != "" {
			require.ErrorContains(t, err, refused, rows)
			continue
		}
		require.NoError(t, err, rows)
		require.Len(t, f.Rows, 1)
	}
}
