package execute

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

func TestFromEdition4AFrameIsDecodedOnlyIfItDeclaresAUnitForEachOperation(t *testing.T) {
	v := newVenue(t, exchange.Setup{Edition: 4, Assets: 3, Room: exchange.Room{Orders: 100, Outbox: 1}}, []uint64{1000, 1000})
	x := newTwin(v)
	for range 2 { // so that no key is young
		v.add(frame.Placed{First: true}, false)
	}
	x.catchUp(t, v)
	ops := slices.Repeat([]frame.Op{{Kind: frame.Transfer, Account: 1, Amount: 1}}, frame.MaxOps)
	for _, c := range []struct{ declared, decoded uint32 }{{2 * frame.MaxOps, 2 * frame.MaxOps}, {2*frame.MaxOps - 1, 0}} {
		v.add(sequenced(c.declared, v.tx(0, ops...), v.tx(1, ops...)), true)
		x.catchUp(t, v)
		require.Equal(t, c.decoded, x.frames[0].Ops())
	}
}
