package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/news"
)

// freshFor is how long a report is believed. A sequencer sends fifty a second.
const freshFor = time.Second

const keySize = 32

// outlook is what a gateway has been told. It is never changed, and its slices are only appended to.
type outlook struct {
	heard map[string]heard // by sequencer
	// leader is the last sequencer that was known to lead, and lead its last report while it did.
	leader string
	lead   heard
	// Under one log these only grow, whoever tells of them.
	keys    [][keySize]byte
	height  uint64
	edition uint32

	log *backlog.Log // its id and marks
}

type heard struct {
	*news.Report
	at time.Time
}

func (h heard) fresh(now time.Time) bool { return now.Sub(h.at) < freshFor }

func newOutlook() *outlook {
	return &outlook{heard: map[string]heard{}, lead: heard{Report: new(news.Report)}, log: new(backlog.Log)}
}

func (o *outlook) ask() news.Ask {
	return news.Ask{Keys: uint64(len(o.keys)), LogID: o.log.ID, Posted: o.log.Posted().Ticket}
}

// with returns the outlook after a sequencer's answer to ask.
func (o *outlook) with(name string, ask news.Ask, r *news.Report, now time.Time) *outlook {
	next := *o
	next.heard = maps.Clone(o.heard)
	next.heard[name] = heard{r, now}
	// A leader that is cut off from its peers does not know at once that it has been replaced.
	leads := r.Leading && r.LogID != 0 && (name == o.leader || r.Term >= o.lead.Term || o.leading(now) == "")
	switch {
	case r.LogID == 0:
	case r.LogID == o.log.ID:
		next.log = o.log.WithMarks(r.Marks)
		next.height, next.edition = max(o.height, r.Height), max(o.edition, r.Edition)
		next.addKeys(ask.Keys, r.Keys)
	case leads && r.LogID != ask.LogID: // so it has sent all the marks that it has
		// The ledger may have been restored too, and may give its last indexes to other keys.
		next.log, next.keys = (&backlog.Log{ID: r.LogID}).WithMarks(r.Marks), nil
		next.height, next.edition = r.Height, r.Edition
	default:
		leads = false
	}
	if leads {
		next.leader, next.lead = name, heard{r, now}
	}
	return &next
}

// addKeys takes keys from the index first on. Another link may have brought some of them meanwhile.
func (o *outlook) addKeys(first uint64, keys []byte) {
	for key := range slices.Chunk(keys, keySize) {
		if first == uint64(len(o.keys)) && len(key) == keySize {
			o.keys = append(o.keys, [keySize]byte(key))
		}
		first++
	}
}

// leading returns the name of the sequencer that takes jobs now, if one is known.
func (o *outlook) leading(now time.Time) string {
	if !o.lead.fresh(now) || !o.heard[o.leader].Leading {
		return ""
	}
	return o.leader
}

// hasAllKeys reports whether a key that is not here is in no block that the leader has run.
func (o *outlook) hasAllKeys(now time.Time) bool {
	return o.lead.fresh(now) && o.lead.Current && uint64(len(o.keys)) >= o.lead.KeyCount
}

// room returns the most that a sequencer has for clients. What they have only heard of is left out, or it would go round for ever.
func (o *outlook) room(now time.Time) (most float64) {
	for _, h := range o.heard {
		if h.fresh(now) && h.Ready {
			most = max(most, h.Room)
		}
	}
	return most
}
