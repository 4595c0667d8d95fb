package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

func TestADepositOpensAnAccountForNoLessThanItsFee(t *testing.T) {
	const count = 50
	bulk := &Inbox{}
	for range count {
		bulk.Deposits = append(bulk.Deposits, depositToKey(0).Deposits...)
	}
	w := newWorld(t)
	fees := w.Fees()
	w.refuses(ErrFunds, w.sign(alice, &Inbox{Deposits: []Deposit{{Account: frame.NewAccount, Amount: wealth - fees.Ledger - fees.InboxItem}}}))
	w.block(w.sign(alice, bulk))
	require.Equal(t, fees.Ledger+count*(fees.InboxItem+fees.OpenAccount), w.Burned())

	old := newWorld(t, onEdition0(1))
	old.block(old.sign(alice, bulk))
	require.Equal(t, fees.Ledger+count*fees.InboxItem, old.Burned(), "earlier releases must agree on this block")
}

func TestTheOpeningFeeBuysNoPlaceInABlock(t *testing.T) {
	w := newWorld(t)
	opening, err := w.Decode(w.sign(alice, depositToKey(0)))
	require.NoError(t, err)
	plain, err := w.Decode(w.sign(alice, deposits(0, 1)))
	require.NoError(t, err)
	require.InDelta(t, plain.price, opening.price, 0)
}

// roomier returns an amendment with twice the room for keys and the outbox, dearer fees, and the memory that it needs.
func (w *world) roomier() Amendment {
	a := Amendment{Height: w.height + 700, Terms: w.Terms()}
	a.Fees, a.Room = genesis.Fees{Ledger: 21, InboxItem: 22, OpenAccount: 230, AddKey: 240, Withdrawal: 25}, w.Room()
	a.Room.NewKeys, a.Room.Outbox, a.Room.CrowdFee = 2*a.Room.NewKeys, 2*a.Room.Outbox, 260
	a.MemoryGB = w.genesis.DecreeMemoryGB(a.Room)
	return a
}

func TestADecreeChangesFeesAndRaisesRooms(t *testing.T) {
	w := newWorld(t, func(g *genesis.Genesis) { g.Opening.Accounts = 1000 })
	a := w.roomier()
	w.block(w.amend(a))
	restored := w.backup()
	w.runUntil(func() bool { return w.Terms() == a.Terms })
	w.restart()

	e := w.block(w.sign(alice, depositToKey(0)))
	require.EqualValues(t, 21+22+230, w.Burned())
	require.Equal(t, frame.Changes{
		OpenAccountFee: 230, AddKeyFee: 240, WithdrawalFee: 25, CrowdFee: 260,
		Keys: 1000 + uint64(a.Room.NewKeys), Orders: uint64(a.Room.Orders), Outbox: uint64(a.Room.Outbox),
	}, ownFrameOf(t, e.Frames[0]).Changes)

	restored.act(era.Restore)
	require.Greater(t, restored.skip.To, uint64(a.Room.NewKeys), "the lost blocks had the larger room")
	w.refuses(ErrTerms, w.amend(Amendment{Height: w.height + 700, Terms: w.genesis.Terms()}))
}

func TestARestoreSkipsPastARoomThatALostDecreeRaised(t *testing.T) { // ER86
	w := newWorld(t)
	restored, a := w.backup(), w.roomier()
	w.block(w.amend(a))
	w.runUntil(func() bool { return w.Terms() == a.Terms })
	restored.act(era.Restore)
	require.Greater(t, restored.skip.To, uint64(w.Room().NewKeys), "the lost blocks had room for later numbers")
}

func TestUnsafeFeesAndRoomsAreRefused(t *testing.T) {
	w := newWorld(t)
	for _, edit := range []func(*genesis.Terms){
		func(t *genesis.Terms) { t.MemoryGB-- },
		func(t *genesis.Terms) { t.Room.Orders, t.MemoryGB = 1<<28, 0 },
		func(t *genesis.Terms) { t.Room.Orders-- },
		func(t *genesis.Terms) { t.Room.Orders, t.MemoryGB = 1<<31, 1<<40 },
		func(t *genesis.Terms) { t.Room.CrowdFee = 0 },
		func(t *genesis.Terms) { t.Fees.AddKey = 0 },
		func(t *genesis.Terms) { t.Fees.Ledger = 0 },
		func(t *genesis.Terms) { t.Fees.InboxItem = 1 << 41 },
	} {
		a := w.roomier()
		edit(&a.Terms)
		w.refuses(ErrTerms, w.amend(a))
	}
	old := newWorld(t, onEdition0(1))
	old.refuses(ErrTerms, old.amend(old.roomier()))
}

func TestADecreeRaisesTheWidthAndNeverLowersIt(t *testing.T) {
	widened := func(w *world, width uint32) Amendment {
		a := Amendment{Height: w.height + 700, Terms: w.Terms()}
		a.Limits.Width = width
		return a
	}
	w := newWorld(t)
	w.refuses(ErrTerms, w.amend(widened(w, 9)))
	w.block(w.amend(widened(w, 4)))
	w.runUntil(func() bool { return w.Limits().Width == 4 })
	w.restart()
	require.Equal(t, frame.Changes{Width: 4}, ownFrameOf(t, w.block().Frames[0]).Changes)
	w.refuses(ErrTerms, w.amend(widened(w, 3)))

	old := newWorld(t, onEdition0(1))
	old.refuses(ErrTerms, old.amend(widened(old, 2)))
}
