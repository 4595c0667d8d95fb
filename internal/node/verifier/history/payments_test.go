package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
)

func TestATradingFeeIsNoPaymentOnEitherSide(t *testing.T) {
	var e event
	for _, e.Kind = range []exchange.EventKind{exchange.Credited, exchange.Debited} {
		e.Reason = exchange.ByTradingFee
		require.False(t, e.isPayment())
		e.Reason = exchange.ByTransfer
		require.True(t, e.isPayment())
	}
}
