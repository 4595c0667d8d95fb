package load

import (
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// Event is something that the load sent or was told: a [Sent], [Answered],
// [GaveUp], [Marked] or [Replayed]. Events come in an order that respects cause
// and effect, and their times count from the start of the schedule.
type Event interface{ isEvent() }

// Request is one signed transaction.
type Request struct {
	workload.Tx
	// Due is when it arrived, or [Unscheduled].
	Due time.Duration

	id      uint64 // the first 8 bytes
	serial  uint64 // among its sender's, in the order made
	sender  uint32
	spare   bool // its arrival was given up, and it waits for another
	doubted bool // some attempt may have been taken, so it cannot be given up
}

// Unscheduled is the due time of a transaction that stands for no arrival. It is
// sent after the schedule ends, to close the gap before one that does.
const Unscheduled time.Duration = -1

// Sent is an attempt, recorded before its bytes leave.
type Sent struct {
	At       time.Duration
	Node     int // in Config.Sequencers followed by Config.Gateways
	Requests []Request
}

// Answered ends an attempt. Without a Response, the fate of all its requests is unknown.
type Answered struct {
	At       time.Duration
	Node     int
	Requests []Request
	Response *api.SubmitResponse // has a receipt for each request
	Err      error
}

// GaveUp ends requests of which every attempt was refused. Their bytes may be sent again.
type GaveUp struct {
	At       time.Duration
	Requests []Request
}

// Marked is a sequencer's word on which tickets are posted.
type Marked struct {
	At   time.Duration
	Node int
	Mark *api.PostedMark
}

// Replayed is a message of a verifier's feed of outcomes, with ids.
type Replayed struct {
	At       time.Duration
	Node     int // in Config.Verifiers
	Outcomes *api.WatchOutcomesResponse
}

func (Sent) isEvent()     {}
func (Answered) isEvent() {}
func (GaveUp) isEvent()   {}
func (Marked) isEvent()   {}
func (Replayed) isEvent() {}
