package vouch

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/forward"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

const accounts = keysPerCore + 50

var (
	population = workload.NewPopulation(1, accounts)
	chain      = frame.ChainID{1}
	prefix     = frame.AppendMessage(nil, chain, frame.DomainSequenced, nil)
)

func sealsOf(name string, signingID frame.ChainID) *Seals {
	return NewSeals(keyOf(name), signingID, nil)
}

// sequencer has a notary with one core, which takes so long over each batch.
type sequencer struct {
	*Notary
	seals  *Seals
	takes  atomic.Int64
	behind atomic.Bool
}

func newSequencer(t *testing.T, name string) *sequencer {
	s, store := &sequencer{seals: sealsOf(name, chain)}, state.New()
	_, err := exchange.Open(store, workload.Setup(), population.Opening())
	require.NoError(t, err)
	s.Notary = NewNotary(s.seals, chain, 1, func() bool {
		select {
		case <-time.After(time.Duration(s.takes.Load())):
		case <-t.Context().Done():
		}
		return s.behind.Load()
	})
	for signers := posted.NewSigners(exchange.NewView(store)); !s.Learn(signers); {
		continue
	}
	return s
}

// connect returns a gateway's panel, once it has heard what it will of sequencers a, b and so on. The last leads.
func connect(ctx context.Context, gateway byte, sequencers ...*sequencer) *Panel {
	names := []string{"a", "b", "c"}[:len(sequencers)]
	p := NewPanel(names, func() (string, bool) { return names[len(names)-1], false })
	go p.Run(ctx, func(name string) (net.Conn, error) {
		near, far := net.Pipe()
		go sequencers[slices.Index(names, name)].Serve(ctx, far, [32]byte{gateway})
		return near, nil
	})
	time.Sleep(probeEvery / 2)
	return p
}

// payments returns a job as a gateway has it, with a payment from each key.
func payments(keys ...uint64) *job.Job {
	j := new(job.Job)
	for _, key := range keys {
		data := frame.Sign(population.PrivateKey(key%accounts), chain, frame.DomainSequenced, key, 7, []frame.Op{{Kind: frame.Transfer, Account: 1, Amount: 1}})
		tx := job.Tx{Bytes: data, Key: key, Sequence: 7}
		tx.Challenge = sig.ChallengeOf((*[32]byte)(data[len(tx.Body()):]), new(population.PublicKey(key%accounts)), slices.Concat(prefix, tx.Body()))
		j.Txs = append(j.Txs, tx)
	}
	return j
}

// ask gives hints that are all wrong, which must change no verdict.
func ask(p *Panel, jobs ...*job.Job) (forgery bool, took time.Duration) {
	began := time.Now()
	forgery = p.Vouch(jobs, make([]sig.Hint, maxTxs))
	return forgery, time.Since(began)
}

func (s *Seals) honour(j *job.Job) bool {
	return j.Voucher != nil && s.Inspector()(j.Voucher, forward.AppendJob(nil, j.Txs))
}

func TestAVoucherCoversEveryByteOfOneJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, first, second := newSequencer(t, "a"), payments(1, 2, accounts-1), payments(3)
		ask(connect(t.Context(), 0, s), first, second)
		require.True(t, s.seals.honour(first) && s.seals.honour(second))
		require.True(t, sealsOf("a", chain).honour(first), "after a restart")
		require.False(t, sealsOf("b", chain).honour(first), "by a node that lacks the seal")
		require.False(t, sealsOf("a", frame.ChainID{2}).honour(first), "after a restore")

		inspect, message := s.seals.Inspector(), forward.AppendJob(slices.Clone(first.Voucher), first.Txs)
		for i := range message {
			message[i] ^= 1
			require.False(t, inspect(message[:forward.VoucherSize], message[forward.VoucherSize:]), "with byte %d changed", i)
			message[i] ^= 1
		}
		require.False(t, inspect(first.Voucher, forward.AppendJob(nil, slices.Concat(first.Txs, second.Txs))))
	})
}

func TestABatchWithAForgeryGetsNoVoucher(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := connect(t.Context(), 0, newSequencer(t, "a"))
		for at := range payments(2).Txs[0].Bytes {
			honest, changed := payments(1), payments(3, 2, 4)
			changed.Txs[1].Bytes[at] ^= 1
			forgery, _ := ask(p, honest, changed)
			require.Nil(t, changed.Voucher, "with byte %d changed", at)
			require.Equal(t, forgery, honest.Voucher == nil, "a change that makes it unreadable spoils only its own job")
		}
	})
}

func TestOnlyTheJobWithAKeyOrRuleThatIsTooNewGetsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSequencer(t, "a")
		p, jobs := connect(t.Context(), 0, s), []*job.Job{payments(1), payments(2, accounts), payments(3)}
		ask(p, jobs...)
		require.True(t, s.seals.honour(jobs[0]) && jobs[1].Voucher == nil && s.seals.honour(jobs[2]))

		s.known.Store(&knowledge{keys: s.known.Load().keys, edition: 1, whole: true})
		later := payments(2)
		later.Txs[0].Bytes = frame.Sign(population.PrivateKey(2), chain, frame.DomainSequenced, 2, 7,
			[]frame.Op{{Kind: frame.PlaceOrder, Price: 1, Amount: 1, TimeInForce: frame.FillOrKill}})
		tx, err := frame.ParseTx(later.Txs[0].Bytes)
		require.NoError(t, err)
		require.Greater(t, tx.Edition, uint32(1))
		forgery, _ := ask(p, later)
		require.True(t, !forgery && later.Voucher == nil)
	})
}

func TestWhatDoesNotFitABatchGetsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, full := newSequencer(t, "a"), slices.Repeat(payments(1).Txs, job.MaxTxs)
		jobs := []*job.Job{{Txs: full}, {Txs: full}, payments(2)}
		ask(connect(t.Context(), 0, s), jobs...)
		require.True(t, s.seals.honour(jobs[0]) && s.seals.honour(jobs[1]) && jobs[2].Voucher == nil)
	})
}

func TestNotariesThatPauseOrFallBehindCostOneShortWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, leader := newSequencer(t, "a"), newSequencer(t, "b"), newSequencer(t, "c")
		p := connect(t.Context(), 0, a, b, leader)
		expect := func(by *sequencer, within time.Duration) {
			t.Helper()
			j := payments(1)
			_, took := ask(p, j)
			require.True(t, by.seals.honour(j))
			require.LessOrEqual(t, took, within)
		}
		expect(a, 0)
		a.takes.Store(int64(time.Second))
		expect(b, 2*leastWait)
		expect(b, 0)
		time.Sleep(longestWait)
		b.behind.Store(true)
		expect(leader, 0)

		leader.takes.Store(int64(time.Second))
		j := payments(1)
		_, took := ask(p, j)
		require.True(t, j.Voucher == nil && took == longestWait && !p.Worth(maxTxs))

		a.takes.Store(0)
		leader.takes.Store(0)
		time.Sleep(3 * time.Second)
		expect(a, 0)
	})
}

func TestANotaryThatIsStillLoadingKeysIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		restarted, leader := newSequencer(t, "a"), newSequencer(t, "b")
		require.False(t, restarted.Learn(restarted.known.Swap(new(knowledge)).from))
		j := payments(1, accounts-1)
		ask(connect(t.Context(), 0, restarted, leader), j)
		require.True(t, leader.seals.honour(j))
	})
}

func TestANotaryIsAskedOnlyIfThatSavesTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for distance, fewest := range map[time.Duration]int{0: fewestWorth, 2 * time.Millisecond: 400, 2 * farthest: maxTxs + 1} {
			s := newSequencer(t, "a")
			s.takes.Store(int64(distance))
			p := connect(t.Context(), 0, s)
			require.False(t, p.Worth(fewest-1), distance)
			require.Equal(t, distance <= farthest, p.Worth(fewest), distance)
		}
	})
}

func TestAGatewayWithManyLinksGetsOneShareOfANotary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSequencer(t, "a")
		honest := connect(t.Context(), 0, s)
		var hostile []*Panel
		for range 50 {
			hostile = append(hostile, connect(t.Context(), 1, s))
		}
		s.takes.Store(int64(leastWait))
		for _, p := range hostile {
			go ask(p, payments(1))
		}
		synctest.Wait()
		j := payments(2)
		_, took := ask(honest, j)
		require.True(t, s.seals.honour(j))
		require.LessOrEqual(t, took, 4*leastWait, "behind one of its own probes, at most")
	})
}

func FuzzBatch(f *testing.F) {
	message, _, _ := encodeBatch([]*job.Job{payments(1, 2), payments(3)}, []sig.Hint{{1}, {2}, {3}})
	f.Add(message[4:])
	f.Fuzz(func(t *testing.T, data []byte) {
		var b batch
		if b.decode(data) != nil || len(data) > maxBytes {
			return
		}
		var jobs []*job.Job
		var hints []sig.Hint
		for _, end := range b.ends {
			jobs = append(jobs, &job.Job{Txs: b.txs[len(hints):end]})
			for _, hint := range b.hints[len(hints):end] {
				hints = append(hints, *hint)
			}
		}
		again, _, _ := encodeBatch(jobs, hints)
		require.True(t, bytes.Equal(data, again[4:]))
	})
}
