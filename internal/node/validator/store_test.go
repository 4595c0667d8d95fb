package validator

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/disk"
)

func TestAGapThatIsFilledDuringAReadIsNoDamage(t *testing.T) {
	s := newBlockStore(t.TempDir(), 26, true)
	require.NoError(t, s.write(comet.Block{Height: 25, Record: []byte{1}}))
	missThenFill := func(storedRecord) error {
		s.keepFrom(25)
		return os.ErrNotExist
	}
	require.ErrorIs(t, s.stream(25, missThenFill), errPruned)
	require.ErrorIs(t, s.stream(25, missThenFill), disk.ErrDamaged, "once the gap is filled")
}
