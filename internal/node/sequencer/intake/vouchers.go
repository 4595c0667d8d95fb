package intake

import (
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// waryTime is how long a gateway checks each batch before it asks for vouchers, once a proven connection has sent a forgery.
// So forgers can waste only a few of the notaries' checks a second.
const waryTime = time.Second

// askingWorkers keep a gateway with few cores busy, though each waits for a notary most of the time.
const askingWorkers = 8

// Notaries is a gateway's way to vouchers. See package vouch.
type Notaries interface {
	// Worth reports whether to ask for that many signatures.
	Worth(signatures int) bool
	// Vouch sets the voucher of each job that it can, and reports whether it found a forgery.
	Vouch(jobs []*job.Job, hints []sig.Hint) (forgery bool)
}

// vouchFirst lets a notary's check of proven connections stand for the gateway's own. It reports whether asking again would be in vain.
func (l *lane) vouchFirst(c *checker, batch []*Request) (done bool) {
	if l != l.gate.proven || time.Now().UnixNano() < l.gate.waryUntil.Load() {
		return false
	}
	return !l.vouch(c, batch)
}

// vouchLast is for a batch that the gateway has checked.
func (l *lane) vouchLast(c *checker, batch []*Request) {
	if l == l.gate.proven && slices.ContainsFunc(batch, func(r *Request) bool { return r.forged > 0 }) {
		l.gate.waryUntil.Store(time.Now().Add(waryTime).UnixNano())
	}
	if l != l.gate.suspect { // whose rest would multiply the wait
		l.vouch(c, batch)
	}
}

// vouch asks for a voucher for each request, if that is worth it. Those that get one count as checked.
func (l *lane) vouch(c *checker, batch []*Request) (forgery bool) {
	if l.gate.Notaries == nil {
		return false
	}
	jobs, size := make([]*job.Job, 0, len(batch)), 0
	for _, r := range batch {
		if len(r.job.Txs) > 0 {
			jobs, size = append(jobs, &r.job), size+len(r.job.Txs)
		}
	}
	if size == 0 || !l.gate.Notaries.Worth(size) {
		return false
	}
	c.Reset()
	for _, r := range batch {
		for i := range r.job.Txs {
			addSignature(&c.Checker, &r.signers[i].Key, &r.job.Txs[i], l.prefix)
		}
	}
	hints := c.Hints()
	c.timer.Wait("vouchers")
	forgery = l.gate.Notaries.Vouch(jobs, hints)
	c.timer.Busy()
	first := 0
	for _, r := range batch {
		if txs := r.job.Txs; r.job.Voucher != nil && r.checked == 0 {
			for i := range txs {
				txs[i].Challenge = c.Challenge(first + i)
			}
			r.checked = len(txs)
		}
		first += len(r.job.Txs)
	}
	return forgery
}
