package machine

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// script posts a frame in each block, among two accounts.
type script struct {
	*venue
	exchange.View
}

// addedKey is the number of the first key that a script adds.
const addedKey = 2

func (s script) post(kind frame.Kind, data []byte) {
	s.height++
	s.add(frame.Placed{Kind: kind, First: true, Height: s.height, Bytes: data}, true)
}

func (s script) sequenced(index uint64, ops ...frame.Op) []byte {
	key, _ := s.Key(index)
	tx := frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainSequenced, index, key.NextSequence, ops)
	return aggregate([][]byte{tx}, [][32]byte{publicKey(0)}, frame.TxWork)
}

func (s script) send(index uint64, ops ...frame.Op) {
	s.post(frame.Sequenced, s.sequenced(index, ops...))
}

func (s script) force(index uint64, ops ...frame.Op) {
	key, _ := s.Key(index)
	s.post(frame.Forced, frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainForced, index, key.NextForced, ops))
}

func (s script) upgrade(edition uint32, changes frame.Changes) {
	item := frame.UpgradeItem{Image: OfEdition(edition).Hash(), DayBlocks: 1, ReferenceRoom: 10, Changes: changes}
	s.post(frame.Upgrade, item.Append(nil))
}

// play runs a script from a chain's first edition, and requires each frame's root to be that of its image.
func play(t *testing.T, edition uint32, write func(script)) (script, []exchange.Outcome) {
	setup := setupOf(edition)
	if edition >= 2 {
		setup.Width = 2
	}
	x := newExchangeWith(setup, slices.Repeat([][32]byte{publicKey(0)}, 2))
	s := script{x, exchange.NewView(x.host.State)}
	write(s)
	_, did := x.replay(t)
	return s, did.Outcomes
}

func inEachEdition(t *testing.T, test func(t *testing.T, edition uint32)) {
	for edition := uint32(2); edition <= exchange.Draft; edition++ {
		t.Run(fmt.Sprint("edition ", edition), func(t *testing.T) { test(t, edition) })
	}
}

// Each case fails if one of the rules' switches is stuck, either way. Where the outcomes are alike, only the root shows it.
func TestEachSwitchOfEdition3GivesItsImagesRoots(t *testing.T) {
	type outcomes = []exchange.Outcome
	const ok = exchange.OK
	addTrader := frame.Op{Kind: frame.AddKey, PublicKey: publicKey(0), TradeOnly: true}
	dearestBuy := frame.Op{Kind: frame.PlaceOrder, TimeInForce: frame.ImmediateOrCancel, Price: exchange.MaxPrice, Lots: 1 << 40, AtMarket: true}
	for name, c := range map[string]struct {
		write         func(script)
		before, after outcomes
	}{
		"a frame with a new encoding is read": {
			func(s script) { s.send(0, frame.Op{Kind: frame.RevokeOtherKeys}) },
			outcomes{}, outcomes{ok},
		},
		"a grant is noted with its key": {
			func(s script) {
				s.send(0, addTrader)
				s.send(0, frame.Op{Kind: frame.Grant, Key: addedKey, Price: 100, Lots: 10})
			},
			outcomes{ok, ok}, outcomes{ok, ok},
		},
		"a revocation's day is noted": {
			func(s script) {
				s.send(0, addTrader)
				s.send(0, frame.Op{Kind: frame.RevokeKey, Key: addedKey})
			},
			outcomes{ok, ok}, outcomes{ok, ok},
		},
		"the ledger revokes a key again": {
			func(s script) {
				s.send(0, frame.Op{Kind: frame.AddKey, PublicKey: publicKey(0)})
				s.upgrade(s.Edition(), frame.Changes{Revoke: 1 + addedKey, Keeper: 1})
				s.send(0, frame.Op{Kind: frame.RevokeKey, Key: addedKey})
			},
			outcomes{ok, ok}, outcomes{ok, exchange.NoSuchKey},
		},
		"a payment is noted as recent": {
			func(s script) {
				s.send(0, frame.Op{Kind: frame.Transfer, Account: 1, Amount: 1, Reference: frame.NewReference("INV-1")})
			},
			outcomes{ok}, outcomes{ok},
		},
		"a forced order never takes": {
			func(s script) {
				s.send(0, sell(1, 100))
				s.force(1, buy(1, 100))
			},
			outcomes{ok, ok}, outcomes{ok, exchange.WouldCross},
		},
		"a hold is for forced orders too": {
			func(s script) {
				s.send(0, sell(1, 100))
				hold := frame.OperatorTx(0, []frame.Op{{Kind: frame.HoldTrading, Amount: 1}})
				s.post(frame.Sequenced, frame.AppendFrame(nil, [][]byte{hold}, new([frame.ScalarSize]byte), frame.TxWork))
				s.send(1, buy(1, 100))
				s.force(1, buy(1, 100))
			},
			outcomes{ok, ok, exchange.Reopening, ok}, outcomes{ok, ok, exchange.Reopening, exchange.Reopening},
		},
		"a market buy's price is lowered": {
			func(s script) {
				s.send(0, sell(1, 100))
				s.send(1, dearestBuy)
			},
			outcomes{ok, exchange.Overflow}, outcomes{ok, ok},
		},
		"and so is its draw in a turn": {
			func(s script) {
				s.send(0, sell(1, 100))
				s.post(frame.Sequenced, frame.AppendTurn(nil, s.sequenced(1, dearestBuy), frame.MaxFrameWork, frame.Turn{Txs: 1, Spare: 100}, nil))
			},
			outcomes{ok, exchange.Overflow}, outcomes{ok, ok},
		},
	} {
		t.Run(name, func(t *testing.T) {
			inEachEdition(t, func(t *testing.T, edition uint32) {
				want := c.after
				if edition < 3 {
					want = c.before
				}
				if edition >= 4 && strings.HasSuffix(name, "in a turn") { // which is skipped
					want = want[:1]
				}
				_, got := play(t, edition, c.write)
				require.Equal(t, want, got)
			})
		})
	}
}

func TestAnEditionTakesOverFromTheOneBeforeAndNoEarlier(t *testing.T) {
	inEachEdition(t, func(t *testing.T, edition uint32) {
		for from, want := range map[uint32]uint32{edition - 2: edition - 2, edition - 1: edition, edition: edition} {
			s, _ := play(t, from, func(s script) { s.upgrade(edition, frame.Changes{}) })
			require.Equal(t, want, s.Edition(), "from edition %d", from)
		}
	})
}

// A sequencer's preview must not foresee what a frame would be skipped for.
func TestAPreviewReadsNoEncodingOfALaterEdition(t *testing.T) {
	inEachEdition(t, func(t *testing.T, edition uint32) {
		host := newExchangeWith(setupOf(edition), [][32]byte{publicKey(0)}).host
		host.Recorder = new(exchange.Recorder)
		tx := must(frame.ParseBody(frame.AppendBody(nil, 0, 0, []frame.Op{{Kind: frame.RevokeOtherKeys}})))
		host.ExecuteTx(&tx, 1)
		require.Equal(t, edition >= 3, host.Recorder.Txs[0].Status == exchange.Executed)
	})
}
