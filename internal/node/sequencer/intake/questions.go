package intake

import "github.com/tidewell/quayside/internal/node/sequencer/job"

const (
	// Unanswered questions may weigh questionBytes, and one connection's a quarter of that.
	// Those about fewKeys, which any client must ask before it can sign, have as much room again.
	questionBytes   = 4 << 20
	connectionBytes = questionBytes / 4
	fewKeys         = 16
)

// Ask starts a request for the next sequence numbers of keys, which came over the connection from address.
func (g *Gate) Ask(address string, keys []uint64) *Request {
	r := &Request{Answers: make([]job.Answer, len(keys)), Done: make(chan struct{})}
	source, room := g.connection(address), int64(questionBytes)
	if len(keys) <= fewKeys {
		room *= 2
	}
	if closed := g.node.Closed(); closed == job.NoLeader || closed == job.Stopping {
		return r.refuse(closed)
	}
	weight := int64(requestWeight + txWeight*len(keys))
	release := func() {
		g.asked.Add(-weight)
		source.asked.Add(-weight)
	}
	if all, own := g.asked.Add(weight), source.asked.Add(weight); all > room || own-weight >= connectionBytes {
		release()
		return r.refuse(job.Overloaded)
	}
	r.job = job.Job{Txs: make([]job.Tx, len(keys)), Answers: r.Answers, Arrived: g.Clock.Now(), Done: func(bool) {
		release()
		close(r.Done)
	}}
	for i, key := range keys {
		r.job.Txs[i].Key = key
	}
	g.node.Route(&r.job)
	return r
}
