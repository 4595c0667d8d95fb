package intake

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

var key = ed25519.NewKeyFromSeed(make([]byte, 32))

// node gives every index the same key, and accepts all that it is sent.
type node struct {
	capacity int
	pressure float64
}

func (*node) Closed() job.Verdict { return job.NoRefusal }
func (*node) Reserve() float64    { return 0 }
func (n *node) Pressure() float64 { return n.pressure }

// workEach is a block's work for each of its signatures.
const workEach = 8

func (n *node) Block() backlog.Size {
	return backlog.Size{Bytes: 64 * n.capacity, Signatures: n.capacity, Work: uint64(workEach * n.capacity)}
}

func (*node) Signers(_ []job.Tx, signers []Signer) {
	for i := range signers {
		signers[i].Key = [32]byte(key[32:])
	}
}

func (*node) Route(j *job.Job) {
	j.Fill(job.Accepted)
	j.Done(true)
}

// start runs the lanes, and not the fading of shares, which would depend on the clock.
func start(t *testing.T, n *node) *Gate {
	n.capacity = 10000
	g := New(n, frame.ChainID{})
	for _, l := range []*lane{g.proven, g.named, g.fresh, g.suspect} {
		go l.work(t.Context())
	}
	return g
}

func signed(index uint64, count int) [][]byte {
	return slices.Repeat([][]byte{frame.Sign(key, frame.ChainID{}, frame.DomainSequenced, index, 0, []frame.Op{pay})}, count)
}

func forged(index uint64, count int) [][]byte {
	txs := signed(index, count)
	txs[0][len(txs[0])-frame.ScalarSize] ^= 1
	return txs
}

func count(r *Request, verdict job.Verdict) (n int) {
	<-r.Done
	for _, answer := range r.Answers {
		if answer.Verdict == verdict {
			n++
		}
	}
	return n
}

func TestBadSignaturesAreKeptApart(t *testing.T) {
	g := start(t, new(node))
	mixed := g.Admit("forger", "", slices.Concat(signed(1, 100), forged(2, 1), signed(3, 5)))
	if count(mixed, job.Accepted) != 105 || mixed.Answers[100].Verdict != job.BadSignature || mixed.lane != g.fresh {
		t.Fatalf("a new connection got %v", mixed.Answers)
	}
	count(g.Admit("honest", "", signed(1, proofSignatures)), job.Accepted)
	for address, want := range map[string]*lane{"forger": g.suspect, "honest": g.proven, "new": g.fresh} {
		if r := g.Admit(address, "", signed(2, 1)); count(r, job.Accepted) != 1 || r.lane != want {
			t.Errorf("%s got %v, or the wrong lane", address, r.Answers)
		}
	}
}

func TestHeaviestSenderIsRefusedFirst(t *testing.T) {
	n := new(node)
	g := start(t, n)
	count(g.Admit("a", "", signed(1, 500)), job.Accepted)
	count(g.Admit("b", "", forged(2, 500)), job.BadSignature) // which must not count against key 2
	n.pressure = 0.5
	checked := g.Checked()
	if got := count(g.Admit("a", "", signed(1, 10)), job.Overloaded); got != 10 || g.Checked() != checked {
		t.Errorf("%d of the heavy sender's 10 were refused, after %d checks", got, g.Checked()-checked)
	}
	if got := count(g.Admit("a", "", signed(2, 5)), job.Accepted); got != 5 {
		t.Errorf("%d of the light sender's 5 were accepted", got)
	}
	if r := g.Admit("a", "", signed(3, 1000)); count(r, job.Accepted) > 100 || r.Answers[0].Verdict != job.Accepted {
		t.Errorf("one large request got %d through", count(r, job.Accepted))
	}
}

func TestBurstIsNotTakenWhole(t *testing.T) {
	g := New(&node{pressure: -1, capacity: 500}, frame.ChainID{}) // an empty backlog, and small blocks
	go g.fresh.work(t.Context())
	if got := count(g.Admit("a", "", signed(1, 4000)), job.Accepted); got < 2*500 || got > 3*500 {
		t.Errorf("one key got %d transactions in, want two to three blocks of 500", got)
	}
}

func TestNumbersBehindARefusalAreRefusedToo(t *testing.T) {
	n := &node{pressure: 1}
	g := start(t, n)
	numbered := func(sequence uint64) [][]byte {
		return [][]byte{frame.Sign(key, frame.ChainID{}, frame.DomainSequenced, 1, sequence, []frame.Op{pay})}
	}
	g.connection("a").sweep = time.NewTimer(time.Hour) // holes do not age
	count(g.Admit("a", "", numbered(5)), job.Overloaded)
	n.pressure = 0
	for _, step := range []struct {
		address  string
		sequence uint64
		want     job.Verdict
	}{{"a", 6, job.Overloaded}, {"b", 6, job.Accepted}, {"a", 5, job.Accepted}, {"a", 6, job.Accepted}} {
		if r := g.Admit(step.address, "", numbered(step.sequence)); count(r, step.want) != 1 {
			t.Errorf("%+v: got %v", step, r.Answers)
		}
	}
}

// Number 5 is refused here, and accepted through another node.
func TestANumberThatIsSentAgainIsNotRefusedForAnEarlierOne(t *testing.T) {
	n := &node{pressure: 1}
	g := start(t, n)
	accepted := func(sequences ...uint64) int {
		var txs [][]byte
		for _, sequence := range sequences {
			txs = append(txs, frame.Sign(key, frame.ChainID{}, frame.DomainSequenced, 1, sequence, []frame.Op{pay}))
		}
		return count(g.Admit("a", "", txs), job.Accepted)
	}
	g.connection("a").sweep = time.NewTimer(time.Hour) // holes do not age
	accepted(5, 6)
	n.pressure = -1
	if got := accepted(7, 8) + accepted(9); got != 0 {
		t.Errorf("%d were accepted that may have been sent before the refusal was heard", got)
	}
	if got := accepted(8, 9, 10); got != 3 {
		t.Errorf("%d of 3 were accepted", got)
	}
}

func TestStalledLaneFillsAndThenRefusesAtOnce(t *testing.T) {
	g := New(&node{pressure: -1, capacity: 1 << 20}, frame.ChainID{}) // and nothing checks signatures
	txs := signed(1, 100)
	for range newBytes / requestWeight {
		if r := g.Admit("a", "", txs); r.lane.held.Load() > newBytes+job.MaxBytes {
			t.Fatalf("the lane holds %d bytes", r.lane.held.Load())
		}
	}
	if got := count(g.Admit("b", "", signed(2, 100)), job.Overloaded); got != 100 {
		t.Errorf("a full lane refused %d of 100", got)
	}
}
