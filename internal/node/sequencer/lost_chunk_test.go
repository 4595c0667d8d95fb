package sequencer

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// undecided is a reactor that takes no precommit for a height.
type undecided struct {
	p2p.Reactor
	height *atomic.Int64
}

func (u undecided) Receive(e p2p.Envelope) {
	if m, ok := e.Message.(*cmtcons.Vote); !ok || m.Vote.Type != cmtproto.PrecommitType || m.Vote.Height != u.height.Load() {
		u.Reactor.Receive(e)
	}
}

// Every validator has signed the block and lost its chunk, and then every node has been restarted, as an operator would try.
func TestALedgerThatLostEveryCopyOfAChunkGetsItFromSequencersThatHaveJustStarted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(g *genesis.Genesis) { g.Validators = validatortest.Genesis(validatortest.Keys(4)).Validators })
	restartLedger := func() {
		c.ledger.StopAll()
		for i := range c.ledger.Nodes {
			c.ledger.Restart(i)
		}
	}
	var height atomic.Int64 // of the first proposal that names a chunk
	var precommitted [4]atomic.Bool
	for i, n := range c.ledger.Nodes {
		var named atomic.Bool
		n.Hooks = validator.Hooks{
			Links:  func(r *comet.Reactors) { r.Consensus = undecided{r.Consensus, &height} },
			Censor: func(tx *ledger.Tx) bool { named.Store(tx.Body.Kind() == ledger.KindChunk); return false },
			Signed: func(at int64, _ int32, step int) {
				if named.Load() {
					height.CompareAndSwap(0, at)
				}
				if step == 2 && at == height.Load() {
					precommitted[i].Store(true)
				}
			},
		}
	}
	c.ledger.StopAll()
	c.ledger.StartAll()
	c.accept(0, c.pay(1, 0))
	for i := range precommitted {
		c.await("a validator has signed the block", precommitted[i].Load)
	}
	c.stop(0, 1, 2)
	c.ledger.StopAll()
	for i, n := range c.ledger.Nodes {
		n.Hooks = validator.Hooks{}
		check(os.RemoveAll(filepath.Join(c.ledger.Data(i), "blocks", "chunks")))
	}
	restartLedger()
	up := c.ledger.Client()
	c.await("the ledger waits for the chunk, unless a slow round has dropped the block", func() bool {
		up.Statuses(t.Context())
		return strings.Contains(c.ledger.Log(0), "names chunks that are not here") || up.Tip().Height >= uint64(height.Load())
	})
	restartLedger()
	c.start(0, 1, 2)
	c.post(0, c.pay(1, 0))
}

// The ledger holds a chunk of the lost log, and makes no block with one until the new log has taken the same nonce. It then picks either.
func TestWhatANewLogAcceptsIsNotOvertakenByTheLostOnesChunk(t *testing.T) {
	const symptom = "an accepted transaction had no effect"
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "SQ768", Symptom: symptom, Race: true}, func(t *testing.T) {
		c := startCluster(t)
		var held, released atomic.Bool
		c.ledger.StopAll()
		c.ledger.Nodes[0].Hooks.Censor = func(tx *ledger.Tx) bool {
			isChunk := tx.Body.Kind() == ledger.KindChunk
			held.CompareAndSwap(false, isChunk)
			return isChunk && !released.Load()
		}
		c.ledger.StartAll()
		c.await("it is accepted", func() bool { // kept out of the record, since it may rightly be lost
			return taken(newRecord(c.record.chain).submit(c.members[0], false, c.pay(1, 0)).Receipts[0])
		})
		c.await("the ledger holds a chunk", held.Load)
		c.stop(0, 1, 2)
		c.wipe(0, 1, 2)
		c.start(0, 1, 2)
		later := c.sign(1, 0, frame.Op{Kind: frame.Transfer, Account: 3, Amount: 2})
		c.accept(0, later)
		released.Store(true)
		c.post(0, c.pay(1, 1))
		if len(c.outcomesOf(later)) == 0 {
			t.Error(symptom)
		}
	})
}
