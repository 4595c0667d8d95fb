package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALongWindowTakesFewItemsThatCouldPassAFullOutbox(t *testing.T) { // GM90
	const most = 64
	w := newWorld(t, longWindow)
	w.refuses(ErrTooLarge, w.sign(alice, deposits(0, most+1)))
	flood, exit := w.sign(alice, deposits(0, most)), w.forced(0, 1)
	w.rejects(ErrBlockFull, flood, w.sign(bob, exit))

	exit.Tip = w.Fees().Ledger
	require.Len(t, w.block(flood, w.sign(bob, exit)).Inbox, 1, "a small tip outbids a block full of deposits")
	require.Len(t, w.block().Inbox, most)

	short := newWorld(t)
	require.Len(t, short.block(short.sign(alice, deposits(0, most+1))).Inbox, most+1)
}
