package jobs

import (
	"encoding/csv"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
)

// onboarding opens one file's accounts from two offices at once.
func (w *world) onboarding(t *testing.T) {
	count := sized(1_200, 200_000)
	public := func(row int) client.Address { return client.AddressOf(keyOf(-1_000_000 - row)) }
	var file strings.Builder
	fmt.Fprintf(&file, "\ufeffName;Public Key\r\n=founder;%s\r\n", client.AddressOf(keyOf(carrier)).Checksummed())
	for row := 1; row <= count; row++ {
		fmt.Fprintf(&file, "Spedition %d;%s\r\n", row, public(row).Checksummed())
	}
	w.write(t, "twice.csv", file.String()+"again;"+public(1).Checksummed()+"\r\nlower;"+public(count+1).String())
	w.run(t, 2, "onboard --key 3.key twice.csv", "repeats row 3's key", "no checksum")

	w.write(t, "carriers.csv", file.String())
	w.sync(t)
	before := w.balance(t, house) + w.balance(t, taker)
	w.run(t, 0, "onboard --key 3.key carriers.csv --check", "The file is good")
	done := timed(t, "onboarding")
	var both sync.WaitGroup
	both.Go(func() { w.run(t, 0, "onboard --key 2.key carriers.csv --results other.csv") })
	both.Go(func() { w.run(t, 0, "onboard --key 3.key carriers.csv") })
	both.Wait()
	done()
	done = timed(t, "onboarding again")
	w.run(t, 0, "onboard --key 3.key carriers.csv --json", `"opened":0`, `"not_open":0`)
	done()
	w.sync(t)
	fee := must(w.Fees(w.ctx))(t).OpenAccount
	require.NotZero(t, fee)
	require.Equal(t, uint64(count)*fee, before-w.balance(t, house)-w.balance(t, taker))

	rows := must(csv.NewReader(strings.NewReader(w.read(t, "carriers.accounts.csv"))).ReadAll())(t)
	require.Len(t, rows, count+2)
	require.Equal(t, []string{"2", "'=founder", client.AddressOf(keyOf(carrier)).Checksummed(), "4F", "already_open"}, rows[1])
	for _, row := range []int{1, 600, count} {
		require.Equal(t, client.FormatAccount(must(w.OwnKey(w.ctx, public(row)))(t).Account), rows[row+1][3])
	}
}
