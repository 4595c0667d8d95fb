package jobs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
)

// Whoever had a full key for a moment adds its own, and then enough others to push it off the first two pages.
func (w *world) buriedKey(t *testing.T) {
	const decoys = 12 * 100
	signer, thief := w.signer(t, carrier), client.AddressOf(keyOf(-5000))
	must(signer.Do(w.ctx, client.AddKey(thief, false)))(t)
	var ops []client.Op
	for i := range decoys {
		if ops = append(ops, client.AddKey(client.AddressOf(keyOf(-5001-i)), true)); len(ops) == 100 {
			must(signer.Do(w.ctx, ops...))(t)
			ops = nil
		}
	}
	keys := must(w.AccountWithAllKeys(w.ctx, carrier))(t).Keys
	require.Greater(t, len(keys), decoys+1)
	require.True(t, keys[0].OpenedAccount)
	for i, key := range keys[1:] {
		require.Greater(t, key.Index, keys[i].Index)
	}
	require.Equal(t, thief.String(), keys[len(keys)-decoys-1].PublicKey)
	w.syncVerifiers(t)
	require.Contains(t, strings.ToLower(w.run(t, 0, "key list --key 4.key")), thief.String())
}
