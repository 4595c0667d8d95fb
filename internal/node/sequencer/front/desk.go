// Package front is the part of the sequencers' API that a sequencer and a gateway serve alike:
// submissions, their receipts, posted marks and next sequence numbers.
package front

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/intake"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

const (
	maxStreams = 1 << 14 // of submissions and of posted marks
	maxFeeds   = 1 << 10
	// These are the shares of the cores for provisional feeds and for posted marks. A feed that is not served could withdraw nothing, so it soon ends.
	feedShare, feedPatience = 1.0 / 4, 5 * time.Second
	markShare, markPatience = 1.0 / 3, time.Minute

	// DrainTime is how long calls may go on once the client port has closed. Each submission is answered within it.
	DrainTime = job.AnswerWithin + 200*time.Millisecond
	// LingerTime is how much of that an open connection has for one more call.
	LingerTime = 500 * time.Millisecond
	// A node that is stopping keeps its port open until no submission has come for quietSpell, and at most for turnAwayTime.
	quietSpell   = 250 * time.Millisecond
	turnAwayTime = 2 * time.Second

	// problemInterval is how often a problem that lasts is logged.
	problemInterval = 10 * time.Second
)

// Node is what a desk needs to know of the chain.
type Node interface {
	// Log returns the log's id and marks. They are not sure while the id may be one that has been replaced.
	Log() (log *backlog.Log, sure bool)
	// Marked returns a channel that closes when those next change.
	Marked() <-chan struct{}
	// Leaderless reports whether the node has had no leader for long, or does not keep up with it, and so learns nothing new.
	Leaderless() bool
	// Head returns the last ledger block that the node has seen, and the edition of the rules. They are not current if its leader has long had a later one.
	Head() (height uint64, edition uint32, current bool)
	// Slowed says why the ledger takes less than usual, or is empty.
	Slowed() string
}

// Options is what a desk is made of.
type Options struct {
	SigningID frame.ChainID
	BlockTime time.Duration
	Gate      *intake.Gate
	Node      Node
	Stopping  context.Context // ends when the node takes nothing new
	Ready     func() error
	Metrics   prometheus.Registerer
}

// Desk has the methods of the service that are the same on every node.
type Desk struct {
	// Feeds are the seats for provisional feeds, which each kind of node serves in its own way.
	Feeds *budget.Seats
	// FeedTime is what they may use in all.
	FeedTime *Ration

	signingID   frame.ChainID
	blockTime   time.Duration
	gate        *intake.Gate
	node        Node
	stopping    context.Context
	streams     *budget.Seats
	markTime    *Ration
	metrics     *metrics
	submissions atomic.Uint64
}

// New returns a desk, and registers its metrics.
func New(o Options) *Desk {
	d := &Desk{
		signingID: o.SigningID, blockTime: o.BlockTime, gate: o.Gate, node: o.Node, stopping: o.Stopping,
		streams: budget.NewSeats(maxStreams, "streams"), Feeds: budget.NewSeats(maxFeeds, "feeds"),
		FeedTime: newRation(feedShare, feedPatience), markTime: newRation(markShare, markPatience),
	}
	d.metrics = newMetrics(d, o.Ready, o.Metrics)
	return d
}

// TurnAway waits while clients still come to be told to try another node. A request
// that met its connection as it closed would leave its sender unsure.
func (d *Desk) TurnAway(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, turnAwayTime)
	defer cancel()
	for seen := uint64(0); seen != d.submissions.Load() && ctx.Err() == nil; clock.Sleep(ctx, quietSpell) {
		seen = d.submissions.Load()
	}
}

// LogProblems repeats a node's problems in its log, until ctx ends.
func LogProblems(ctx context.Context, log *slog.Logger, ask func() (problems []string, ready bool)) {
	for clock.Sleep(ctx, problemInterval) {
		problems, _ := ask()
		for _, problem := range problems {
			log.Warn(problem)
		}
	}
}
