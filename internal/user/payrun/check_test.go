package payrun

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
)

func TestAccountsAreFoundOnEitherSideOfARestoresGap(t *testing.T) {
	const skipped = exchange.MaxAccounts + 20
	missing, err := missingAccounts([]uint64{0, 3, 4, 77, 78, skipped - 1, skipped, skipped + 900, skipped + 5000}, func(account uint64) error {
		if account <= 3 || account == skipped || account == skipped+5000 {
			return nil
		}
		return connect.NewError(connect.CodeNotFound, errors.New("no such account"))
	})
	require.NoError(t, err)
	require.Equal(t, map[uint64]bool{4: true, 77: true, 78: true, skipped - 1: true, skipped + 900: true}, missing)
	_, err = missingAccounts([]uint64{1}, func(uint64) error { return errors.New("down") })
	require.ErrorContains(t, err, "down")
}
