package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
)

func TestASetFeesShowsItsRates(t *testing.T) {
	op := describeListing(&frame.ListingItem{Action: frame.SetFees, Number: 7, MakerFee: 200, TakerFee: 500, FeeAccount: 9})
	require.Equal(t, []uint64{7, 200, 500, 9}, []uint64{uint64(op.Market), uint64(op.MakerRate), uint64(op.TakerRate), op.To})
}
