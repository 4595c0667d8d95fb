package leader_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

// sign has a key send operations, under a last block or 0.
func (s *stepped) sign(key, lastBlock uint64, ops ...frame.Op) {
	require.Equal(s.t, 1, s.offer([]uint64{key}, func(uint64) (uint64, []frame.Op) { return lastBlock, ops }))
}

// snipe takes a quote with a transaction for each of the next last blocks, so that one of them has another outcome under any other clock.
func (s *stepped) snipe() {
	for ahead := range uint64(2 * ledger.MaxLead) {
		s.sign(quoter, 0, offerOne)
		s.sign(stranger, s.base.Height()+1+ahead, takeOne)
	}
}

// Strangers' traffic can keep a node running one block while the ledger makes more.
func TestALeaderThatIsBehindTheLedgerMakesNoMiss(t *testing.T) {
	s := startStepped(t, 1, asItIs)
	s.step(all)
	s.leader.deaf.Lock()
	for range backlog.UsualLead {
		s.stopAt.Add(1)
		s.tip.Store((<-s.blocks).apply(s.base).Height)
	}
	s.snipe()
	s.leader.deaf.Unlock()
	s.advanceTo(t, s.base.Height())
	s.requireForeseen()
}

func TestNoReceiptBehindALateChunkIsWrong(t *testing.T) {
	s := startStepped(t, 1, asItIs)
	s.snipe()
	for range backlog.UsualLead + 1 {
		s.step(none)
	}
	s.step(func([]backlog.Stamp) int { return 1 })
	clear(s.told) // a miss is certain from here on
	for range 8 {
		s.snipe()
		s.step(none)
		s.step(func(stamps []backlog.Stamp) int { return min(2, len(stamps)) })
	}
	s.step(all)
	require.Empty(t, s.wrongReceipts())
}

// A stranger's bond can stop the ledger. No root is asserted here, so it stops at its limit too.
func TestNoReceiptIsWrongThatTheLedgersLimitCouldStrand(t *testing.T) {
	s := startStepped(t, 1, func(g *genesis.Genesis) {
		l := &g.Limits
		l.InboxItems, l.BlockSignatures, l.BatchBlocks, l.InboxBlocks = 4, 520, 2, 10
		validatortest.Shorten(g, 40)
	})
	pay := func(uint64) (uint64, []frame.Op) { return 0, []frame.Op{{Kind: frame.Transfer, Account: 1, Amount: 1}} }
	for !s.base.Backlogged() {
		weight, limit := s.base.Backlog()
		clear(s.told)
		s.offer(slices.Repeat([]uint64{honest}, 500), pay)
		for _, receipt := range s.told {
			require.True(t, receipt.Outcomes == nil || weight+backlog.UsualLead <= limit, "an outcome was told at %d of %d", weight, limit)
		}
		s.step(all)
	}
}

func TestAFourBlockSwitchHoldsBehindABlockOfBacklog(t *testing.T) {
	s := startStepped(t, 1, smallFloor)
	pay := func(uint64) (uint64, []frame.Op) { return 0, []frame.Op{{Kind: frame.Transfer, Account: 1, Amount: 1}} }
	for range 6 {
		for range 5 {
			require.Equal(t, 64, s.offer(slices.Repeat([]uint64{0, 4, 5, 6}, 16), pay))
		}
		s.sign(quoter, 0, switchAt(s.base.Height()-1+4), offerOne)
		s.sign(honest, 0, takeOne)
		require.Greater(t, s.settle().Size.Per(s.leader.view.Room().Sure), 1.0)
		s.step(all)
	}
	s.requireForeseen()
	require.Equal(t, 6*(5*64+3), s.seen["sequenced ok"], s.seen)
}

// A frame declares what its leader saw, with next to no margin. So what ran out of gas there must stop at the same step, and nothing else.
func TestTheLongestSweepsRunAsForeseen(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := startStepped(t, seed, asItIs)
			n, id := s.random.Uint64N, uint32(0)
			for round := range 8 {
				for range 4 + n(4) {
					quotes := make([]frame.Op, frame.MaxOps)
					for i := range quotes {
						id++
						quotes[i] = offerOne
						quotes[i].OrderID, quotes[i].Price, quotes[i].LastBlock = id, offerOne.Price+n(40), n(4)/3*(s.base.Height()+n(9))
					}
					s.sign(n(3), 0, quotes...)
				}
				sweep := takeOne
				sweep.Price, sweep.Lots = sweep.Price+n(40), 1+n(1500)
				if round == 0 {
					sweep.Price, sweep.Lots = takeOne.Price+40, 1500
					s.sign(4, 0, sweep)
				}
				for range 4 {
					ops := [][]frame.Op{{sweep}, {sweep, sweep}, {{Kind: frame.CancelAll, Market: frame.AllMarkets}}, {switchAt(s.base.Height() + n(6))}, {switchAt(0)}}
					s.sign(n(5), 0, ops[n(5)]...)
				}
				s.step(s.inTime)
			}
			s.requireForeseen()
			require.Positive(t, s.seen[fmt.Sprint("sequenced ", exchange.CutShort)], s.seen)
		})
	}
}

// Its client may have seen the reset already, and would wait for no other.
func TestASecondAttemptGetsNoOutcomesThatAMissHasWithdrawn(t *testing.T) {
	s := startStepped(t, 1, asItIs)
	again := func() (told int) {
		s.sequences[stranger]--
		clear(s.told)
		s.sign(stranger, 0, takeOne)
		for _, receipt := range s.told {
			told += len(receipt.Outcomes)
		}
		return told
	}
	for told := 0; told == 0; told = again() {
		s.step(all)
		s.sign(stranger, 0, takeOne)
	}
	for range backlog.UsualLead + 1 {
		s.step(none)
	}
	for range 2 * backlog.UsualLead {
		s.step(all)
		require.Zero(t, again())
	}
}

// Late frames run on another state than their gas was measured on, with next to no margin.
func TestLateChunksStarveNoPaymentOrCancel(t *testing.T) {
	s := startStepped(t, 1, asItIs)
	for block := range 36 { // forced transactions fall due, and overtake them
		s.deal(15)
		s.force(3)
		s.step(func(stamps []backlog.Stamp) int { return len(stamps) * (block / 33) })
	}
	require.Positive(t, s.leader.preview.Misses())
	fixed := 0
	for _, did := range s.did {
		tx := must(frame.ParseTx(slices.Concat(did.body, make([]byte, frame.SignatureSize))))
		for i, op := range tx.AppendOps(nil)[:len(did.outcomes)] {
			if op.Kind == frame.Transfer || op.Kind == frame.Cancel {
				require.NotEqual(t, exchange.CutShort, did.outcomes[i])
				fixed++
			}
		}
	}
	require.Positive(t, fixed)
}
