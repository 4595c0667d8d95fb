package leader_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/orderevents"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/preview"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

// stepped is a rig whose ledger makes a block only when it is told to. It replays each block as a verifier would.
type stepped struct {
	*rig
	t          *testing.T
	random     *rand.Rand
	population *workload.Population
	sequences  map[uint64]uint64
	inboxTxs   uint64
	cursors    []*preview.Cursor

	base   *ledger.State
	store  *state.Store
	blocks chan rigBlock // that are yet to be replayed
	did    []result      // since the feeds were opened
	seen   map[string]int
	told   map[string]*api.Receipt // by body
}

// result is what became of a signed transaction.
type result struct {
	body     []byte
	outcomes []exchange.Outcome
	events   []exchange.Event
}

const steppedAccounts = 8

func startStepped(t *testing.T, seed uint64, adjust func(*genesis.Genesis)) *stepped {
	t.Parallel()
	g := roomyGenesis()
	g.BlockMillis = 50
	adjust(g)
	s := &stepped{t: t, random: rand.New(rand.NewPCG(seed, 0)), population: workload.NewPopulation(1, steppedAccounts), sequences: map[uint64]uint64{},
		base: must(ledger.New(g)), store: state.New(), blocks: make(chan rigBlock, 1<<16), seen: map[string]int{}, told: map[string]*api.Receipt{}}
	must(exchange.Open(s.store, g.Setup(), s.population.Opening()))
	s.rig = startRig(t, g, s.population, true)
	t.Cleanup(func() { s.stopAt.Store(0) })
	for height := s.stop(t); s.base.Height() < height; {
		must(s.base.Apply(nil))
	}
	s.making.Lock()
	s.onBlock = func(b rigBlock) { s.blocks <- b }
	s.making.Unlock()
	for _, n := range s.nodes {
		cursor, leave := n.preview.Feed.Open()
		t.Cleanup(leave)
		require.Eventually(t, func() bool {
			reset, _ := n.preview.Feed.Read(cursor)
			return reset != nil
		}, time.Minute, time.Millisecond)
		s.cursors = append(s.cursors, cursor)
	}
	return s
}

// owner returns whose private key signs under an index. Every key that is added has the first account's.
func owner(key uint64) uint64 { return key * (1 - min(1, key/steppedAccounts)) }

// offer sends one request, and returns how many of its transactions were accepted before the first that was not.
func (s *stepped) offer(keys []uint64, draw func(key uint64) (lastBlock uint64, ops []frame.Op)) (accepted int) {
	done := make(chan bool, 1)
	j := &job.Job{Answers: make([]job.Answer, len(keys)), Arrived: time.Now(), First: true, Done: func(settled bool) { done <- settled }}
	for _, key := range keys {
		lastBlock, ops := draw(key)
		data := frame.SignExpiring(s.population.PrivateKey(owner(key)), s.genesis.ID(), frame.DomainSequenced, key, s.sequences[key], lastBlock, ops)
		tx := must(frame.ParseTx(data))
		message := frame.AppendMessage(nil, s.genesis.ID(), frame.DomainSequenced, tx.Body)
		challenge := sig.ChallengeOf((*[32]byte)(tx.Signature[:]), new(s.population.PublicKey(owner(key))), message)
		j.Txs = append(j.Txs, job.Tx{Bytes: data, Key: key, Sequence: tx.Sequence, Challenge: challenge})
		s.sequences[key]++
	}
	require.True(s.t, s.orderer.Order(j) && <-done)
	for i, answer := range j.Answers {
		if answer.Verdict.HasTicket() {
			accepted++
			receipt := new(api.Receipt)
			answer.Foresight.Fill(receipt)
			s.told[string(j.Txs[i].Body())] = receipt
		} else {
			s.sequences[keys[i]]--
		}
	}
	return accepted
}

// deal has a few accounts trade with near deadlines, pay accounts that are not posted yet, and sign with their newest keys.
func (s *stepped) deal(txs int) {
	n, view, height := s.random.Uint64N, exchange.NewView(s.store), s.base.Height()
	dealing := workload.Dealing{Random: s.random, View: view, PublicKey: s.population.PublicKey(0), Height: height + 1}
	for range txs {
		key, ops := dealing.Next()
		switch n(12) {
		case 0:
			key = view.KeyCount() - 1
		case 1:
			ops = append(ops, frame.Op{Kind: frame.OpenAccount, PublicKey: dealing.PublicKey})
		case 2:
			ops = append(ops, frame.Op{Kind: frame.Transfer, Account: view.AccountCount() + n(2), Amount: 1 << 20})
		case 3:
			ops = append(ops, frame.Op{Kind: frame.Withdraw, PublicKey: dealing.PublicKey, Amount: 1})
		}
		require.Equal(s.t, 1, s.offer([]uint64{key}, func(uint64) (uint64, []frame.Op) { return n(3) / 2 * (height + n(8)), ops }))
	}
}

// force puts a deposit to a key in the next block, and so many transactions.
func (s *stepped) force(txs int) {
	view, height := exchange.NewView(s.store), s.base.Height()
	dealing := workload.Dealing{Random: s.random, View: view, PublicKey: s.population.PublicKey(0), Height: height + 1}
	inbox := &ledger.Inbox{Sequence: s.inboxTxs, Deposits: []ledger.Deposit{{Account: frame.NewAccount, PublicKey: dealing.PublicKey, Amount: 1 << 20}}}
	for range txs {
		key, ops := dealing.Next()
		if s.random.IntN(3) == 0 {
			key = view.KeyCount() - 1
		}
		inbox.Forced = append(inbox.Forced, frame.SignExpiring(s.population.PrivateKey(owner(key)), s.genesis.ID(), frame.DomainForced, key,
			frame.Dated+height+1, height+1+s.genesis.Limits.InboxBlocks, ops))
	}
	s.send(inbox)
	s.inboxTxs++
}

// send puts a ledger transaction in the next block.
func (s *stepped) send(body ledger.Body) {
	s.making.Lock()
	defer s.making.Unlock()
	s.others = append(s.others, ledger.Sign(validatortest.Key("rich"), s.genesis.ID(), body))
}

// settle returns once the leader has acted on its last block, and all that it has written is in chunks.
func (s *stepped) settle() *backlog.Log {
	done := make(chan bool, 1)
	for {
		question := &job.Job{Txs: make([]job.Tx, 1), Answers: make([]job.Answer, 1), Done: func(settled bool) { done <- settled }}
		require.True(s.t, s.orderer.Order(question) && <-done)
		if log := s.leader.replica.Log(); len(log.Chunks) == 0 && log.Start() == log.End() {
			return log
		} else if len(log.Chunks) > 0 {
			if end, _ := log.After(log.Chunks[len(log.Chunks)-1].Link); end == log.End() {
				return log
			}
		}
		time.Sleep(time.Millisecond)
	}
}

// step makes a block that takes some of the waiting chunks. Choose is given their stamps.
func (s *stepped) step(choose func(stamps []backlog.Stamp) (count int)) {
	log, stamps := s.settle(), []backlog.Stamp{}
	taken, _ := s.base.LastChunk()
	position := log.Start()
	for _, chunk := range log.Chunks {
		if chunk.Number > taken {
			stamps = append(stamps, log.At(position)[0].Stamp)
		}
		position, _ = log.After(chunk.Link)
	}
	s.making.Lock()
	s.lastChunk = new(taken + uint64(choose(stamps)))
	s.making.Unlock()
	s.advanceTo(s.t, s.base.Height()+1)

	effects := (<-s.blocks).apply(s.base)
	for first, span := range frame.Spans(effects.Frames) {
		var record exchange.Recorder
		execute.New(s.store).Run(span, replay.Authenticate(s.genesis.ID(), s.store, span), &record)
		if first > 0 {
			s.seen["a first frame within a block"]++
		}
		for i, placed := range span {
			require.Equal(s.t, exchange.Applied, record.Frames[i].Verdict, "block %d skips a frame", effects.Height)
			s.note(placed, &record, record.TxsOf(record.Frames[i]))
		}
	}
	for _, n := range s.nodes {
		require.Eventually(s.t, func() bool { return n.preview.Feed.Checked() == effects.Height }, time.Minute, time.Millisecond)
	}
}

func (s *stepped) note(placed frame.Placed, record *exchange.Recorder, txs []exchange.TxResult) {
	reader := frame.NewReader(placed.Kind, placed.Bytes)
	for i, entry := 0, (frame.Entry{}); placed.Kind.Signed() && reader.Next(&entry); i++ {
		events := slices.DeleteFunc(slices.Clone(record.EventsOf(&txs[i])), func(e exchange.Event) bool { return !orderevents.AboutOrder(&e) })
		s.did = append(s.did, result{entry.Body(placed.Bytes), record.OutcomesOf(&txs[i]), events})
		for _, outcome := range record.OutcomesOf(&txs[i]) {
			s.seen[fmt.Sprint(placed.Kind, " ", outcome)]++
		}
	}
}

func all(stamps []backlog.Stamp) int { return len(stamps) }

func none([]backlog.Stamp) int { return 0 }

// atTheLast takes only the chunks that a later block would find late.
func (s *stepped) atTheLast(stamps []backlog.Stamp) int {
	return len(slices.DeleteFunc(slices.Clone(stamps), func(stamp backlog.Stamp) bool { return stamp.Clock() > s.base.Height()+1 }))
}

func (s *stepped) inTime(stamps []backlog.Stamp) int {
	return max(s.atTheLast(stamps), s.random.IntN(len(stamps)+1)*s.random.IntN(2))
}

// requireForeseen posts the backlog. Every node's feed must then have shown, with no reset, just what the blocks did.
func (s *stepped) requireForeseen() {
	for s.step(all); s.leader.replica.Log().Posted().Ticket < s.settle().Tickets || len(s.base.InboxWaiting()) > 0; {
		s.step(all)
	}
	for i, n := range s.nodes {
		var shown []result
		for len(shown) < len(s.did) {
			reset, records := n.preview.Feed.Read(s.cursors[i])
			require.Nil(s.t, reset)
			if len(records) == 0 { // its last block may be too old
				s.step(all)
			}
			for _, record := range records {
				for _, tx := range slices.Concat(record.Forced, record.Txs) {
					shown = append(shown, result{tx.Body, tx.Outcomes, tx.Events})
				}
			}
		}
		for at, want := range s.did[:min(len(s.did), len(shown))] {
			got := shown[at]
			require.True(s.t, slices.Equal(want.body, got.body) && slices.Equal(want.outcomes, got.outcomes) && slices.Equal(want.events, got.events),
				"transaction %d was shown as %v, and posted as %v", at, got, want)
		}
		require.Zero(s.t, n.preview.Misses())
	}
	require.Empty(s.t, s.wrongReceipts())
}

// wrongReceipts returns those whose outcomes or fills were not what was posted.
func (s *stepped) wrongReceipts() (wrong []*api.Receipt) {
	for _, did := range s.did {
		told := s.told[string(did.body)]
		if told.GetOutcomes() == nil {
			continue
		}
		s.seen["a receipt with outcomes"]++
		s.seen["a fill in a receipt"] += len(told.Fills)
		posted := &api.Receipt{AsOf: told.AsOf, Fills: orderevents.Fills(did.events)}
		for _, outcome := range did.outcomes {
			posted.Outcomes = append(posted.Outcomes, outcome.String())
		}
		if !proto.Equal(told, posted) {
			wrong = append(wrong, told)
		}
	}
	return wrong
}

func asItIs(*genesis.Genesis) {}

func TestChunksThatArePostedWithinTheirLeadsRunAsForeseen(t *testing.T) { // SQ801
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := startStepped(t, seed, asItIs)
			s.deal(1)
			s.settle()
			s.deal(1)
			s.step(func([]backlog.Stamp) int { return 1 }) // so the next block begins with a frame that is not a first one
			s.deal(1)
			s.step(all)
			for range 60 {
				if s.deal(s.random.IntN(3) * 15); s.random.IntN(3) == 0 {
					s.force(2)
				}
				s.step(s.inTime)
			}
			s.requireForeseen()
			for _, what := range []string{"a first frame within a block", "sequenced expired", "sequenced no_such_account", "forced ok"} {
				require.Positive(t, s.seen[what], "%s, in %v", what, s.seen)
			}
		})
	}
}

func TestLateChunksSkipNoFrameAndAreMissesOnlyUntilTheyArePosted(t *testing.T) {
	for seed, outage := range []int{3, ledger.MaxLead + 2, 35} { // in the last, forced transactions fall due
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			s := startStepped(t, uint64(seed), asItIs)
			for block := range 5 + outage + 5 {
				s.deal(10)
				s.force(2)
				switch {
				case block < 5:
					s.step(s.inTime)
				case block < 5+outage:
					s.step(none)
				default:
					s.step(func(stamps []backlog.Stamp) int { return (len(stamps) + 1) / 2 })
				}
			}
			s.step(all)
			require.Positive(t, s.leader.preview.Misses())
			for i, n := range s.nodes {
				reset, _ := n.preview.Feed.Read(s.cursors[i])
				require.Equal(t, preview.Rebuilt, reset.Cause)
				for _, wrong := range s.wrongReceipts() {
					require.Greater(t, reset.Height, wrong.AsOf, "no reset withdrew a wrong receipt")
				}
			}
			s.step(all)
			misses := s.leader.preview.Misses()
			for range 12 {
				s.deal(10)
				s.step(s.inTime)
			}
			require.Equal(t, misses, s.leader.preview.Misses())
		})
	}
}

// The leader can ask for only two blocks' intake with each trip through its backlog, so items grow old.
func TestAFullInboxOvertakesNoChunkThatIsThreeBlocksLate(t *testing.T) {
	s := startStepped(t, 1, func(g *genesis.Genesis) { g.Limits.InboxItems = 8 })
	for range 50 {
		s.deal(5)
		s.force(7)
		s.step(s.atTheLast)
	}
	s.requireForeseen()
}

// smallFloor has caps of four times its safe limit.
func smallFloor(g *genesis.Genesis) {
	l := &g.Limits
	l.InboxItems, l.BlockSignatures = 4, 4*520
	l.Floor = l.AtCaps()
	l.Floor.Signatures = 520
}

// fill sends payments until the leader refuses one.
func (s *stepped) fill() {
	keys := []uint64{0, 1, 2, 3, 4, 5, 6, 7}
	pay := func(uint64) (uint64, []frame.Op) {
		return s.base.Height() + s.random.Uint64N(12), []frame.Op{{Kind: frame.Transfer, Account: 1, Amount: 1}}
	}
	for accepted := len(keys); accepted == len(keys); {
		accepted = s.offer(keys, pay)
	}
}

func TestABrakeMakesNoFullBacklogLate(t *testing.T) {
	s := startStepped(t, 1, smallFloor)
	floor, longest := backlog.BlockSize(s.genesis.Limits), uint64(0)
	for range 15 {
		s.fill()
		s.step(func(stamps []backlog.Stamp) (count int) {
			var size backlog.Size
			chunks := s.leader.replica.Log().Chunks
			for _, chunk := range chunks[len(chunks)-len(stamps):] {
				if size = size.Plus(chunk.Size); size.Per(floor) <= 1 {
					count++
				}
			}
			longest = max(longest, stamps[len(stamps)-1].Lead)
			return count
		})
	}
	s.requireForeseen()
	require.GreaterOrEqual(t, longest, uint64(backlog.UsualLead-1+backlog.MaxBlocks))
}

func TestAHaltGivesNoOutcomesAndChangesNone(t *testing.T) {
	s := startStepped(t, 1, smallFloor)
	s.step(all)
	time.Sleep(2 * s.genesis.BlockTime())
	s.fill()
	log := s.settle()
	for i, n := range s.nodes {
		require.Eventually(t, func() bool { return n.preview.Feed.Next() > log.Tickets }, time.Minute, time.Millisecond)
		_, records := n.preview.Feed.Read(s.cursors[i])
		require.Empty(t, records)
	}
	for _, receipt := range s.told {
		require.Empty(t, receipt.Outcomes)
	}
	s.requireForeseen()
}

// A client takes a height from a verifier, which may be a block behind the leader, and adds nothing for the lead.
func TestAQuoteUnderAFourBlockSwitchTrades(t *testing.T) {
	s := startStepped(t, 1, asItIs)
	send := func(key uint64, ops ...frame.Op) {
		require.Equal(t, 1, s.offer([]uint64{key}, func(uint64) (uint64, []frame.Op) { return 0, ops }))
	}
	for range 10 {
		send(quoter, switchAt(s.base.Height()-1+4), offerOne)
		send(honest, takeOne)
		s.step(s.inTime)
	}
	s.requireForeseen()
	require.Equal(t, 30, s.seen["sequenced ok"], s.seen)
}

// Anybody can send a payout, and so choose the block in which the outbox gets room.
func TestAPayoutWhileWithdrawalsWaitChangesNoOutcome(t *testing.T) {
	const room = 8
	s := startStepped(t, 1, func(g *genesis.Genesis) {
		g.Room.Outbox, g.Limits.BatchBlocks, g.Limits.InboxBlocks = room, 2, 10
		validatortest.Shorten(g, 40)
	})
	withdraw := func(count int) {
		s.offer(slices.Repeat([]uint64{honest}, count), func(uint64) (uint64, []frame.Op) {
			return 0, []frame.Op{{Kind: frame.Withdraw, PublicKey: s.population.PublicKey(0), Amount: 1}}
		})
	}
	for withdraw(room); s.base.Sealed() == 0; {
		s.step(all)
	}
	final, entries := s.store.Clone(), []game.Entry{{Batch: 1, Parent: s.base.Final().Root, Root: s.store.Root()}}
	s.send(&ledger.Play{Tx: &game.Back{Amount: s.genesis.Game.MinBond, Entries: entries, Until: s.base.Height() + 5}})
	for s.base.Final().Batch == 0 {
		s.step(all)
	}
	for n := range uint64(room) {
		at := state.Outbox + state.Index(n)
		s.send(&ledger.Payout{Root: final.Root(), First: n, Cells: []state.Cell{*final.Get(at)}, Proof: final.ProveRange(at, 1)})
		withdraw(2)
		s.step(s.atTheLast)
	}
	s.requireForeseen()
	require.Greater(t, s.seen["sequenced ok"], room)
	require.Positive(t, s.seen["sequenced state_full"])
}
