package cli

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	// A watcher says where it stands when that changes, and every reminder while it is not ready.
	watchReminder = 10 * time.Second
	watchBatches  = 1000 // the most that one read gives
)

// rootNews is one line of a watcher's output.
type rootNews struct {
	Batch        uint64 `json:"batch"`
	Root         string `json:"root"`
	Verdict      string `json:"verdict"`
	Standing     string `json:"standing"`
	SafetyBlocks int64  `json:"safety_blocks"`
}

// teller prints what a verifier has come to think of each root.
type teller struct {
	out  *Output
	node apiconnect.VerifierServiceClient
	next uint64                         // the first batch that may have news; 0 until the node is first ready
	told map[uint64]map[string]rootNews // by batch and root, from next on

	waiting  bool
	reminded time.Time
}

func tellVerdicts(ctx context.Context, out *Output, address string, g *genesis.Genesis) {
	http := serve.NewClient()
	for ctx.Err() == nil { // a restore takes the batches' numbers back, so each history has a teller of its own
		history := &call.SigningPin{Chain: g.ID()}
		t := teller{
			out: out, node: apiconnect.NewVerifierServiceClient(history.Hold(http), serve.URL(address)),
			told: map[uint64]map[string]rootNews{}, waiting: true, reminded: time.Now(),
		}
		for clock.Sleep(ctx, g.BlockTime()) {
			if err := t.look(ctx); errors.Is(err, call.ErrRestored) {
				out.Progress("The ledger was restored from a backup. Any verdict on a batch that it lost no longer holds.")
				break
			}
			history.Keep()
		}
	}
}

// look returns a failed read, which needs no word: the node logs its own troubles, and the next look makes up for it.
func (t *teller) look(ctx context.Context) error {
	status, err := t.node.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{})
	if err != nil {
		return err
	}
	switch {
	case status.NotReady == "" && t.waiting:
		t.out.Progress("In step with the ledger at block %d, with %d blocks of safety left.", status.Position.GetHeight(), status.SafetyBlocks)
		t.waiting = false
		if t.next == 0 {
			t.next = status.FinalBatch + 1
		}
	case status.NotReady != "" && time.Since(t.reminded) > watchReminder:
		t.out.Progress("Not ready, at block %d of %d: %s.", status.Position.GetHeight(), status.LedgerHeight, status.NotReady)
		t.waiting, t.reminded = true, time.Now()
	}
	if t.next == 0 {
		return nil
	}
	list, err := t.node.ListBatches(ctx, &api.ListBatchesRequest{From: t.next, Limit: watchBatches, Periods: true, Partial: true})
	for _, batch := range list.GetBatches() {
		t.tell(batch, status.SafetyBlocks)
	}
	return err
}

func (t *teller) tell(batch *api.Batch, safety int64) {
	if t.told[batch.Number] == nil {
		t.told[batch.Number] = map[string]rootNews{}
	}
	for _, root := range batch.Roots {
		news := rootNews{Batch: batch.Number, Root: root.Root, Verdict: word(root.Verdict, "VERDICT_"), Standing: word(root.Standing, "STANDING_")}
		if told, id := t.told[batch.Number], root.Parent+root.Root; told[id] != news {
			told[id], news.SafetyBlocks = news, safety
			_ = t.out.Result(news, "batch %d: root %.16s is %s, and %s; %d blocks of safety left", // strings and numbers always encode
				news.Batch, news.Root, news.Verdict, news.Standing, safety)
		}
	}
	if batch.FinalHeight != 0 && batch.TrueRoot != "" {
		delete(t.told, batch.Number)
		t.next = batch.Number + 1
	}
}
