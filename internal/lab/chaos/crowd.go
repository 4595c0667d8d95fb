package chaos

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/http/httptrace"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/audit"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// crowdGCPercent spends memory to keep the clients' own collector out of their waits.
const crowdGCPercent = 400

// crowdOrder is the first thing that a storm tells its crowd. The second is the time at which the stall ended.
type crowdOrder struct {
	Seed    uint64
	Cluster string // its folder
	Record  audit.Annex
	First   int // of the storm's clients, whose accounts follow the reserved ones
	Keys    []ed25519.PrivateKey
	Next    []uint64 // their sequence numbers
}

// crowdReport is what the crowd met. Before it comes the time at which the clients began.
type crowdReport struct {
	Attempts, Late, Unanswered, Reconnections int64
	// Unserved clients had nothing accepted within Recovery of the stall's end.
	Unserved int
	Recovery time.Duration
	Next     []uint64
}

// weather is what the clients of a storm have met.
type weather struct {
	attempts, late, unanswered, reconnections atomic.Int64
	// resumed is set once the ledger is back. Served counts the clients that have had a transfer accepted since.
	resumed atomic.Bool
	served  atomic.Int64
}

// Crowd is the clients of a storm, which starts it as a process and talks to it in JSON. Go's scheduler
// has no priorities, so in the storm's own process they would hold up the proxies that carry the nodes' heartbeats.
func Crowd(ctx context.Context, in io.Reader, out io.Writer) error {
	debug.SetGCPercent(crowdGCPercent)
	var order crowdOrder
	orders, reports := json.NewDecoder(in), json.NewEncoder(out)
	if err := orders.Decode(&order); err != nil {
		return fmt.Errorf("only `quayside chaos` starts a crowd, and its order did not come: %w", err)
	}
	cluster, err := devnet.Open(ctx, devnet.Options{Dir: order.Cluster})
	if err != nil {
		return err
	}
	defer cluster.Close()
	r := &run{Seed: order.Seed, ctx: cluster.Context(), cluster: cluster, chain: cluster.Genesis.ID()}
	if r.record, err = order.Record.Create(); err != nil {
		return err
	}
	crowd := make([]*signer, len(order.Keys))
	for i, key := range order.Keys {
		crowd[i] = r.signerWith(uint64(reserved+order.First+i), key)
		crowd[i].next = order.Next[i]
	}

	var w weather
	var clients sync.WaitGroup
	sending, stop := context.WithCancel(r.ctx)
	defer stop()
	for i, client := range crowd {
		clients.Go(func() { client.brave(sending, &w, (order.First+i)%2 == 0) })
	}
	var resumed time.Time
	if err := reports.Encode(time.Now()); err != nil {
		return err
	}
	if err := orders.Decode(&resumed); err != nil {
		return err
	}
	w.resumed.Store(true)
	_ = await(sending, recoveryLimit, "", func(context.Context) bool { return int(w.served.Load()) == len(crowd) }) // see Unserved
	report := crowdReport{Unserved: len(crowd) - int(w.served.Load()), Recovery: time.Since(resumed)}
	stop()
	clients.Wait()

	report.Attempts, report.Late = w.attempts.Load(), w.late.Load()
	report.Unanswered, report.Reconnections = w.unanswered.Load(), w.reconnections.Load()
	for _, client := range crowd {
		report.Next = append(report.Next, client.next)
	}
	if err := r.record.Close(); err != nil {
		return err
	}
	return reports.Encode(report)
}

// brave sends single transfers until ctx ends, and then settles the last. A client
// that is not patient ignores the advice to wait, and keeps its usual pace.
func (s *signer) brave(ctx context.Context, w *weather, patient bool) {
	defer s.http.CloseIdleConnections()
	address, served := s.anySequencer(s.random), false
	for pause := time.Duration(s.random.Int64N(int64(stormWarmUp / 2))); clock.Sleep(ctx, pause); {
		if len(s.waiting) == 0 {
			s.sign(frame.Op{Kind: frame.Transfer, Account: s.random.Uint64N(reserved), Amount: 1})
		}
		resumed, receipt := w.resumed.Load(), s.attempt(address, w)
		pause = stormPace/2 + time.Duration(s.random.Int64N(int64(stormPace)))
		switch {
		case settled([]*api.Receipt{receipt}) == 1:
			s.waiting = nil
			if resumed && !served {
				served = true
				w.served.Add(1)
			}
		case receipt == nil || receipt.GetRefusal().GetCode() == api.Refusal_UNAVAILABLE:
			s.http.CloseIdleConnections()
			address = s.anySequencer(s.random)
			w.reconnections.Add(1)
		}
		if advice := time.Duration(receipt.GetRefusal().GetRetryAfterMs()) * time.Millisecond; patient && advice > 0 {
			pause = advice
		}
	}
	settling, cancel := context.WithTimeout(s.ctx, recoveryLimit) // the audit reports what stays unknown
	defer cancel()
	s.deliver(settling)
}

// attempt sends the waiting transfer once, and returns nil if the node gave no receipt.
func (s *signer) attempt(address string, w *weather) *api.Receipt {
	ctx, cancel := context.WithTimeout(s.ctx, stormPatience)
	defer cancel()
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	began := time.Now()
	response, err := audit.Ask(ctx, s.record, audit.Call{Node: address}, sequencerAt(s.http, address).Submit,
		&api.SubmitRequest{ChainId: s.chain[:], Transactions: slices.Clone(s.waiting)})
	w.attempts.Add(1)
	if time.Since(began) > promptAnswer {
		w.late.Add(1)
	}
	if err == nil {
		return response.Receipts[0]
	}
	// An attempt that could not connect was never made, and its client knows that.
	if !connect.IsWireError(err) && connected.Load() {
		w.unanswered.Add(1)
	}
	return nil
}
