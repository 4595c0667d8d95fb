package posted

import (
	"context"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

// A roll call waits this long for a silent validator at first, and twice as long after each failure.
const (
	firstRollCall, lastRollCall = 100 * time.Millisecond, 2 * time.Second
	rollCallPause               = 50 * time.Millisecond
)

// learnTip asks until a validator that is in step has answered. Before that, the highest block seen is only
// the last one fetched, or the last on a disk that may be old. A view that took it for the tip would be
// synced with a state of long ago, and refuse keys and rules that the ledger has had since.
func (v *View) learnTip(ctx context.Context) {
	wait := retry.Backoff{First: rollCallPause}
	for patience := firstRollCall; ; patience = min(2*patience, lastRollCall) {
		asking, cancel := context.WithTimeout(ctx, patience)
		statuses := v.Ledger.Statuses(asking)
		cancel()
		if slices.ContainsFunc(statuses, ledgerclient.NodeStatus.InStep) {
			break
		}
		if !wait.Wait(ctx) {
			return
		}
	}
	v.tipUnknown.Store(false)
	v.Advanced.Notify()
	v.Executed.Notify()
}

// AwaitPresent returns once the view has run every block that anybody can have seen before the call.
func (v *View) AwaitPresent(ctx context.Context) error {
	if err := v.awaitRun(ctx, 0); err != nil { // until then a roll call would only fail, and back off
		return err
	}
	wait := retry.Backoff{First: rollCallPause}
	for patience := firstRollCall; ; patience = min(2*patience, lastRollCall) {
		asking, cancel := context.WithTimeout(ctx, patience)
		present, err := v.Ledger.FreshHeight(asking)
		cancel()
		if err == nil {
			return v.awaitRun(ctx, present.Height)
		}
		if !wait.Wait(ctx) {
			return context.Cause(ctx)
		}
	}
}

// awaitRun returns once the view is synced, and has run the block at height.
func (v *View) awaitRun(ctx context.Context, height uint64) error {
	for {
		executed := v.Executed.Next()
		if v.Synced() && v.Ran().Height >= height {
			return nil
		}
		select {
		case <-executed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
