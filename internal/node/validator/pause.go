package validator

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/disk"
)

var finishFormat = disk.Format{Name: "ledgerfinish", Version: 1}

// finishing is the owner's order to decide the blocks up to a height, and then to wait for an act. It is also the owner's word that
// the disk is sound. A block that some have precommitted to may be decided, so no act can leave it out and still lose nothing.
type finishing struct {
	Era    merkle.Hash
	Height uint64
}

func (f finishing) covers(e era.Era, height uint64) bool {
	return f.Era == e.ID && 0 < height && height <= f.Height
}

func (d storage) finishFile() string { return filepath.Join(d.consensus(), "finish") }

var errOnlyOffered = errors.New("enough have signed, but some must be started to cast their votes")

// pause is why a node does not sign. The zero value means that it does.
type pause struct {
	cause api.LedgerGetStatusResponse_Cause
	words string
}

// pauseAt says why the key must not sign at a height of an era, if it must not. It takes no lock, since consensus calls it.
func (n *node) pauseAt(e era.Era, height uint64) pause {
	switch f, p := n.evidence.finding.Load(), n.pending(); {
	case p != nil && !p.Complete:
		return pause{api.LedgerGetStatusResponse_AWAITS_SIGNERS, fmt.Sprintf("this node has signed act %d, and %s: %v", p.Opens.Number, ledgerclient.AwaitsSigners, cmp.Or(p.lacks(), errOnlyOffered))}
	case f.stops(height):
		return pause{api.LedgerGetStatusResponse_ROLLED_BACK, f.problem(height - 1)}
	case n.outdated(e):
		return pause{api.LedgerGetStatusResponse_OTHER, fmt.Sprintf("era %d has ended, and this node has yet to reach the next", e.Number)}
	case e.Number == 0 && height == 1 && !n.mayFound:
		return pause{api.LedgerGetStatusResponse_OLD_GENESIS, ledgerclient.OldGenesis + "; if it has never had a block, create data/first-start and restart this node"}
	case n.finish.covers(e, height):
		return pause{}
	case n.finish.covers(e, height-1):
		return pause{api.LedgerGetStatusResponse_AWAITS_ACT, fmt.Sprintf("this node has finished block %d, and %s", height-1, ledgerclient.AwaitsAct)}
	case e.Number == 0 && n.app.progress.Load().mustMove:
		return pause{api.LedgerGetStatusResponse_AWAITS_MOVE, ledgerclient.AwaitsMove}
	case e.Kind == era.Restore && height == e.First && time.Since(n.opened) < ledgerclient.LossNotice(n.genesis.BlockTime()):
		return pause{api.LedgerGetStatusResponse_OTHER, "the ledger was restored, and waits some seconds for running sequencers to find what is lost"}
	case e.Kind == era.Restore && height == e.First+1 && n.guarded.Load() != e.Number && n.needsChallenger():
		if n.disputed.Load() == e.Number {
			return pause{api.LedgerGetStatusResponse_DISPUTED_RESTORE, ledgerclient.Disputed}
		}
		return pause{api.LedgerGetStatusResponse_AFTER_RESTORE, ledgerclient.AfterRestore}
	}
	return pause{}
}
