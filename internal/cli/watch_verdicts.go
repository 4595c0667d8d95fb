package cli

import (
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/verifier"
)

// A watcher says where it stands when that changes, and every watchReminder while it is not ready.
const watchReminder = 10 * time.Second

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
	out       *Output
	signingID frame.ChainID                  // zero until the node has named one
	next      uint64                         // the first batch that may have news; 0 until the node is first ready
	told      map[uint64]map[string]rootNews // by batch and root, from next on

	waiting  bool
	reminded time.Time
}

func newTeller(out *Output) *teller {
	return &teller{out: out, told: map[uint64]map[string]rootNews{}, waiting: true, reminded: time.Now()}
}

func (t *teller) hear(v verifier.Verdicts) {
	if none := (frame.ChainID{}); v.SigningID != none {
		if t.signingID != none && t.signingID != v.SigningID {
			t.out.Progress("The ledger was restored from a backup. Any verdict on a batch that it lost no longer holds.")
			*t = *newTeller(t.out)
		}
		t.signingID = v.SigningID
	}
	if t.tellStanding(v.Status); t.next == 0 {
		return
	}
	for _, batch := range v.Decided {
		t.tell(batch, v.Status.SafetyBlocks)
		delete(t.told, batch.Number)
		t.next = max(t.next, batch.Number+1)
	}
	for _, batch := range v.Open {
		t.tell(batch, v.Status.SafetyBlocks)
	}
}

func (t *teller) tellStanding(status *api.GetVerifierStatusResponse) {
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
}

func (t *teller) tell(batch *api.Batch, safety int64) {
	if batch.Number < t.next || len(batch.Roots) == 0 {
		return
	}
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
}
