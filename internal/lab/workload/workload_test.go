package workload_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

var chain = frame.ChainID{1, 2, 3}

func generator(tb testing.TB, p *workload.Population, config workload.Config) *workload.Generator {
	tb.Helper()
	config.Chain = chain
	g, err := p.NewGenerator(config)
	if err != nil {
		tb.Fatal(err)
	}
	return g
}

func open(tb testing.TB, p *workload.Population) *exchange.Host {
	tb.Helper()
	store := state.New()
	if _, err := exchange.Open(store, workload.Setup(), p.Opening()); err != nil {
		tb.Fatal(err)
	}
	return exchange.NewHost(store)
}

func TestSignaturesAreStandardAndEachRIsDistinct(t *testing.T) {
	p := workload.NewPopulation(1, 700)
	seen := map[[32]byte]bool{}
	for shard := range 2 {
		g := generator(t, p, workload.Config{Mix: workload.Exchange, Shard: shard, Shards: 2, Reserved: 10})
		for range 600 {
			made := g.Next(nil)
			tx, err := frame.ParseTx(made.Bytes)
			if err != nil || tx.Key != made.Key || tx.Sequence != made.Sequence || tx.Key < 10 {
				t.Fatalf("made %+v, parsed %+v, %v", made, tx, err)
			}
			public := p.PrivateKey(tx.Key).Public().(ed25519.PublicKey)
			if [32]byte(public) != p.PublicKey(tx.Key) {
				t.Fatalf("account %d's public key is not its private key's", tx.Key)
			}
			if !ed25519.Verify(public, frame.AppendMessage(nil, chain, frame.DomainSequenced, tx.Body), tx.Signature[:]) {
				t.Fatalf("the standard library refuses %x", made.Bytes)
			}
			r := [32]byte(tx.Signature[:])
			if seen[r] {
				t.Fatalf("R %x is used twice", r)
			}
			seen[r] = true
		}
	}
}

func TestFramesAreAuthentic(t *testing.T) {
	p := workload.NewPopulation(2, 100)
	for _, ops := range []int{1, 16, 256} {
		g := generator(t, p, workload.Config{Mix: workload.Exchange, OpsPerTx: ops})
		for range 4 {
			data := g.Frame(1000)
			var checker sig.Checker
			r := frame.NewReader(frame.Sequenced, data)
			for tx := (frame.Entry{}); r.Next(&tx); {
				key := p.PublicKey(tx.Key)
				checker.AddPart(&key, tx.R(data), frame.AppendMessage(nil, chain, frame.DomainSequenced, tx.Body(data)))
			}
			checker.EndAggregate(frame.S(data))
			if !r.Done() || !checker.Check()[0] {
				t.Fatalf("%d operations a transaction: a frame is malformed or wrongly signed", ops)
			}
		}
	}
}

func TestTheSeedDecidesEverything(t *testing.T) {
	first := func(seed uint64) []byte {
		return generator(t, workload.NewPopulation(seed, 50), workload.Config{Mix: workload.Exchange}).Frame(100)
	}
	if a, again, other := first(3), first(3), first(4); !bytes.Equal(a, again) || bytes.Equal(a, other) {
		t.Fatal("equal seeds must give equal frames, and different seeds different ones")
	}
}

func TestBadConfigsAreRefused(t *testing.T) {
	p := workload.NewPopulation(5, 4)
	for _, config := range []workload.Config{
		{Mix: "trades"},
		{Mix: workload.Exchange, OpsPerTx: 257},
		{Mix: workload.Exchange, OpsPerTx: -1},
		{Mix: workload.Exchange, Shard: 2, Shards: 2},
		{Mix: workload.Exchange, Shard: 5, Shards: 8},
		{Mix: workload.Exchange, Reserved: 4},
	} {
		if _, err := p.NewGenerator(config); err == nil {
			t.Errorf("%+v was accepted", config)
		}
	}
	if _, err := workload.NewPopulation(5, 0).NewGenerator(workload.Config{Mix: workload.Transfers}); err == nil {
		t.Error("an empty population got a generator")
	}
}

// tally is what some traffic did.
type tally struct{ ops, ok, fills, resting int }

// run interleaves the shards at random, in long uneven bursts.
func run(t *testing.T, h *exchange.Host, shards []*workload.Generator, ops int) tally {
	t.Helper()
	random := rand.New(rand.NewPCG(6, uint64(ops)))
	h.Recorder = &exchange.Recorder{}
	var sum tally
	for sum.ops < ops {
		h.Recorder.Reset()
		g := shards[random.IntN(len(shards))]
		for range 1 + random.IntN(8) {
			h.Apply(frame.Placed{Bytes: g.Frame(1 + random.IntN(256))}, true)
		}
		for _, tx := range h.Recorder.Txs {
			if tx.Status != exchange.Executed {
				t.Fatalf("key %d, sequence %d: %v", tx.Key, tx.Sequence, tx.Status)
			}
		}
		sum.ops += len(h.Recorder.Outcomes)
		for _, outcome := range h.Recorder.Outcomes {
			if outcome == exchange.OK {
				sum.ok++
			}
		}
		for _, e := range h.Recorder.Events {
			if e.Kind == exchange.Filled {
				sum.fills++
			}
		}
	}
	for market := range workload.Markets() {
		for _, side := range []frame.Side{frame.Buy, frame.Sell} {
			for _, level := range exchange.NewView(h.State).Depth(uint16(market), side, 1000) {
				sum.resting += level.Orders
			}
		}
	}
	return sum
}

func shardsOf(tb testing.TB, p *workload.Population, config workload.Config) []*workload.Generator {
	tb.Helper()
	var shards []*workload.Generator
	for config.Shard = range config.Shards {
		shards = append(shards, generator(tb, p, config))
	}
	return shards
}

func TestOperationsSucceedHoweverShardsInterleave(t *testing.T) {
	for _, accounts := range []int{16, 20_000} {
		p := workload.NewPopulation(7, accounts)
		for _, config := range []workload.Config{
			{Mix: workload.Transfers, Shards: 4},
			{Mix: workload.Exchange, Shards: 1},
			{Mix: workload.Exchange, Shards: 16},
			{Mix: workload.Exchange, Shards: 4, OpsPerTx: 16},
		} {
			t.Run(fmt.Sprintf("%d accounts/%s/%d shards/%d ops", accounts, config.Mix, config.Shards, config.OpsPerTx), func(t *testing.T) {
				t.Parallel()
				got := run(t, open(t, p), shardsOf(t, p, config), 60_000)
				t.Logf("%+v", got)
				if got.ok*100 < got.ops*95 || config.Mix == workload.Exchange && got.fills*100 < got.ops*8 {
					t.Errorf("%+v: want 95%% ok and, in an exchange, 8 fills for 100 operations", got)
				}
			})
		}
	}
}

func TestTheBookLevelsOff(t *testing.T) {
	p := workload.NewPopulation(8, 10_000)
	h, shards := open(t, p), shardsOf(t, p, workload.Config{Mix: workload.Exchange, Shards: 4, OpsPerTx: 8})
	warm, later := run(t, h, shards, 1_500_000), run(t, h, shards, 1_500_001)
	t.Logf("%+v, then %+v", warm, later)
	if later.resting > 55_000 || later.resting < 40_000 || later.ok*100 < later.ops*95 {
		t.Errorf("%+v, then %+v: want about 50,000 resting orders and 95%% ok", warm, later)
	}
}
