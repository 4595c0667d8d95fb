package leave

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/network"
)

const (
	// homeMark is in each folder that a run made, so that none writes into another node's.
	homeMark = "made-by-leave"
	reminder = 10 * time.Second
)

// withVerifier runs work beside a verifier in this process, and ends it if that verifier fails or gets nowhere.
func (r *run) withVerifier(ctx context.Context, work func(context.Context) error) (err error) {
	g := r.Network.Genesis
	if err := r.makeHome(); err != nil {
		return err
	}
	address, err := serve.FreeAddress()
	if err != nil {
		return err
	}
	if r.ledger, err = ledgerclient.New(g, r.Network.Ledger); err != nil {
		return err
	}
	defer r.ledger.Close()
	r.verifier = apiconnect.NewVerifierServiceClient(serve.NewClient(), serve.URL(address))

	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	tasks.Go(func() { stop(r.runVerifier(ctx, address)) })
	tasks.Go(func() { stop(r.watchdog(ctx)) })
	r.Tell("Replaying the chain in %s, to learn the balances from the ledger alone.", r.Dir)
	if err := r.inEachHistory(ctx, address, work); err == nil || ctx.Err() == nil {
		return err
	}
	return context.Cause(ctx)
}

// inEachHistory begins work again, with a new client, whenever the ledger is restored. The verifier goes on backing meanwhile.
func (r *run) inEachHistory(ctx context.Context, verifier string, work func(context.Context) error) error {
	n := r.Network
	return r.each(ctx, func() (done bool, err error) {
		if r.client, err = client.New(&client.Network{Genesis: n.Genesis, Handovers: n.Handovers, Ledger: n.Ledger, Verifiers: []string{verifier}, Roots: n.Roots}); err != nil {
			return true, err
		}
		defer r.client.Close()
		r.client.Tip = r.Tip
		if err := r.untilRestored(ctx, work); !errors.Is(err, client.ErrRestored) {
			return true, err
		}
		r.Tell("The ledger was restored from a backup. Going on from what it has kept.")
		r.result, r.backedAt = Result{}, 0 // a withdrawal's number may now be another's
		return false, nil
	})
}

// untilRestored also ends work that makes no call which would notice, as when it waits for an item that the inbox has lost.
func (r *run) untilRestored(ctx context.Context, work func(context.Context) error) error {
	var lookout sync.WaitGroup
	defer lookout.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	lookout.Go(func() {
		for clock.Sleep(ctx, r.Network.Genesis.BlockTime()) {
			if _, err := r.client.Escrow(ctx); errors.Is(err, client.ErrRestored) {
				stop(err)
			}
		}
	})
	if err := work(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (r *run) makeHome() error {
	chain, mark := r.Network.Genesis.ID().String(), filepath.Join(r.Dir, homeMark)
	entries, _ := os.ReadDir(r.Dir)
	if marked, _ := os.ReadFile(mark); len(entries) > 0 && string(marked) != chain {
		return fmt.Errorf("%s is not empty, and was not made by this command for this chain; choose another --dir", r.Dir)
	}
	if err := disk.MkdirAll(r.Dir); err != nil {
		return err
	}
	return errors.Join(disk.ReplaceBytes(mark, 0o644, []byte(chain)), network.SaveGenesis(r.Dir, r.Network.Genesis),
		r.Network.SaveHandovers(r.Dir))
}

func (r *run) runVerifier(ctx context.Context, address string) error {
	return verifier.Run(ctx, r.Dir, verifier.Config{
		Listen: address, Ledger: r.Network.Ledger, Snapshot: r.Network.Verifiers,
		Key: r.Payer, MayBack: r.mayBack,
	}, r.Log)
}

// watchdog returns once the verifier has stood still for too long, or has seen a false root become final.
func (r *run) watchdog(ctx context.Context) error {
	var height uint64
	for moved, told := time.Now(), time.Now(); clock.Sleep(ctx, r.Network.Genesis.BlockTime()); {
		status, _ := r.verifier.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{}) // no answer is no progress
		if now := status.GetPosition(); now != nil && now.Height != height {            // a restore takes it back
			height, moved = now.Height, time.Now()
		}
		trouble := cmp.Or(status.GetNotReady(), "no ledger node answers")
		switch {
		case status.GetDiverged():
			return errors.New("the ledger has made a false root final, so it will not pay against the true balances")
		case time.Since(moved) > r.Patience:
			trouble = cmp.Or(pruned(r.ledger.Statuses(ctx), height+1), trouble)
			return fmt.Errorf("the replay has stood at block %d for %v: %s", height, r.Patience, trouble)
		case (status == nil || status.NotReady != "") && time.Since(told) > reminder:
			told = time.Now()
			r.Tell("The replay is at block %d of %d: %s.", height, status.GetLedgerHeight(), trouble)
		}
	}
	return context.Cause(ctx)
}

// pruned says what to do if every ledger node that answers has pruned a block, or returns "".
func pruned(nodes []ledgerclient.NodeStatus, block uint64) (advice string) {
	for _, node := range nodes {
		if node.Err != nil {
			continue
		}
		if node.Status.OldestHeight <= block {
			return ""
		}
		advice = "the ledger has pruned the next block, and no verifier has given a later state; name anyone's that runs with --snapshot"
	}
	return advice
}
