package vouch

import (
	"bufio"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/keytable"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/node/sequencer/forward"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// keysPerCore are expanded at a time, on each of the notary's cores.
const keysPerCore = 1 << 11

// Notary is a sequencer's part. It checks on a fixed number of cores, which gateways' keys share equally, and takes no lock of the node's.
type Notary struct {
	prefix []byte
	behind func() bool

	known   atomic.Pointer[knowledge]
	idle    chan *clerk
	turns   sync.Map // by gateway's key: a channel with a token for each batch that has a clerk, or waits for one
	bodies  sync.Pool
	vouched atomic.Uint64
}

// knowledge is never changed. It has a hint for each key, which spares a quarter of a check.
type knowledge struct {
	from    *posted.Signers
	keys    keytable.Table
	edition uint32
	whole   bool // it had every posted key. Otherwise another notary would do better.
}

// clerk is the memory of one core.
type clerk struct {
	batch
	checker sig.Checker
	stamp   *stamp
	indexes []uint64
	keys    []sig.Key
	legible []bool // by job
	encoded []byte
}

// NewNotary returns one that knows no key. It checks nothing until it has learned them, or while behind reports true.
func NewNotary(seals *Seals, signingID frame.ChainID, cores int, behind func() bool) *Notary {
	n := &Notary{prefix: frame.AppendMessage(nil, signingID, frame.DomainSequenced, nil), behind: behind, idle: make(chan *clerk, cores)}
	n.bodies.New = func() any { return new([]byte) }
	n.known.Store(new(knowledge))
	for range cores {
		n.idle <- &clerk{stamp: newStamp(seals.own)}
	}
	return n
}

// Vouched returns for how many signatures it has.
func (n *Notary) Vouched() uint64 { return n.vouched.Load() }

// Learn expands some more of the posted keys, and reports whether it now has all. It is for one goroutine.
func (n *Notary) Learn(signers *posted.Signers) (all bool) {
	next := *n.known.Load()
	if next.from != signers { // the node has taken another's state
		next = knowledge{from: signers}
	}
	next.edition = signers.Edition()
	next.keys = next.keys.Grown(min(signers.KeyCount(), next.keys.Len()+uint64(keysPerCore*cap(n.idle))), func(index uint64) *[32]byte {
		key, _ := signers.Key(index)
		return key.PublicKey
	})
	next.whole = next.keys.Len() == signers.KeyCount()
	n.known.Store(&next)
	return next.whole
}

// Serve answers a gateway on [Protocol], until it hangs up or sends nonsense, or ctx ends.
func (n *Notary) Serve(ctx context.Context, conn net.Conn, gateway [32]byte) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	stored, _ := n.turns.LoadOrStore(gateway, make(chan struct{}, cap(n.idle)))
	turns, answers := stored.(chan struct{}), make(chan chan []byte, maxUnanswered)
	defer close(answers)
	go func() {
		for answer := range answers { // to the end, so that no send waits for ever
			if data := <-answer; data == nil {
				hangUp()
			} else if _, err := conn.Write(data); err != nil {
				hangUp()
			}
		}
	}()
	for r := bufio.NewReader(conn); ; {
		body, err := n.read(r)
		if err != nil {
			return
		}
		answer := make(chan []byte, 1)
		answers <- answer
		timer := stage.Start("vouch").Wait("core")
		turns <- struct{}{}
		go func() {
			defer timer.Stop()
			c := <-n.idle
			timer.Busy()
			answer <- n.judge(c, *body)
			n.idle <- c
			<-turns
			n.bodies.Put(body)
		}()
	}
}

func (n *Notary) read(r io.Reader) (*[]byte, error) {
	var head [4]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	size := le.Uint32(head[:])
	if size > maxBytes {
		return nil, errGarbled
	}
	body := n.bodies.Get().(*[]byte)
	*body = slices.Grow((*body)[:0], int(size))[:size]
	_, err := io.ReadFull(r, *body)
	return body, err
}

// judge returns the answer to a batch, or nil if it is garbled.
func (n *Notary) judge(c *clerk, body []byte) []byte {
	known := n.known.Load()
	switch {
	case c.decode(body) != nil:
		return nil
	case n.behind() || !known.whole:
		return []byte{behind}
	}
	if c.add(known, n.prefix); !c.checker.AllHold() {
		return []byte{forged}
	}
	n.vouched.Add(uint64(c.checker.Len()))
	answer, first, checked := append(make([]byte, 0, 1+forward.VoucherSize*len(c.ends)), held), 0, 0
	for j, end := range c.ends {
		txs := c.txs[first:end]
		if first = end; !c.legible[j] {
			answer = answer[:len(answer)+forward.VoucherSize]
			continue
		}
		for i := range txs {
			txs[i].Challenge, checked = c.checker.Challenge(checked), checked+1
		}
		c.encoded = forward.AppendJob(c.encoded[:0], txs)
		answer = c.stamp.appendVoucher(answer, c.encoded)
	}
	return answer
}

// add gives the checker the signatures of each job that the node can read, and whose keys it has.
func (c *clerk) add(known *knowledge, prefix []byte) {
	c.checker.Reset()
	c.legible = c.legible[:0]
	first := 0
	for _, end := range c.ends {
		txs, hints := c.txs[first:end], c.hints[first:end]
		first, c.indexes = end, c.indexes[:0]
		for i := range txs {
			tx, err := frame.ParseTx(txs[i].Bytes)
			if err != nil || tx.Key >= known.keys.Len() || tx.Edition > known.edition {
				break
			}
			txs[i].Key, txs[i].Sequence, c.indexes = tx.Key, tx.Sequence, append(c.indexes, tx.Key)
		}
		if c.legible = append(c.legible, len(c.indexes) == len(txs)); len(c.indexes) < len(txs) {
			continue
		}
		c.keys = slices.Grow(c.keys[:0], len(txs))[:len(txs)]
		known.keys.Read(c.indexes, c.keys)
		for i := range txs {
			body := txs[i].Body()
			c.checker.AddHinted(&c.keys[i], hints[i], (*[frame.SignatureSize]byte)(txs[i].Bytes[len(body):]), prefix, body)
		}
	}
}
