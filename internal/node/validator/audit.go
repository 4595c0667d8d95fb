package validator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/tidewell/quayside/internal/node/validator/oldblocks"
)

// ArchiveReport is what [CheckArchive] has found.
type ArchiveReport struct {
	Location string         `json:"location"`
	Blocks   uint64         `json:"blocks"`
	Faults   []ArchiveFault `json:"faults"`
}

// ArchiveFault is a run of blocks that was missing or damaged.
type ArchiveFault struct {
	From    uint64 `json:"from"`
	Through uint64 `json:"through"`
	Cause   string `json:"cause"`
	Mended  bool   `json:"mended"`
}

// CheckArchive reads every archived block of a node, which may be running. With mend, it fetches from the peers what fails.
// The two may then write the catalog at once. That costs at most its entries, which the node finds again.
func CheckArchive(ctx context.Context, home string, cfg Config, hooks Hooks, mend bool, progress func(height uint64)) (r ArchiveReport, _ error) {
	s, err := loadSetup(home, cfg, hooks, slog.New(slog.DiscardHandler))
	if err != nil {
		return r, err
	}
	s.archive.ForCommand()
	k, err := s.idleKeeper()
	if err != nil {
		return r, err
	}
	r = ArchiveReport{Location: s.archive.String(), Blocks: k.Top(), Faults: []ArchiveFault{}}
	if r.Blocks == 0 {
		if last, err := s.disk.highestBlock(); err != nil || last == 0 || cfg.KeepBlocks != 0 || exists(k.loose.path(1)) {
			return r, err
		}
		return r, errors.New("nothing was checked: the node lacks block 1, and its list of its archive is lost or not yet made; restart it, and try again once it has no gap")
	}
	next, err := k.loose.load(int64(r.Blocks + 1))
	if err != nil {
		return r, fmt.Errorf("the node lacks block %d, which follows its archive; try again once it has no gap: %w", r.Blocks+1, err)
	}
	faults, err := k.Audit(ctx, r.Blocks, oldblocks.ParentOf(next), progress)
	if err != nil {
		return r, err
	}
	peers, err := s.meetPeers(k)
	if err != nil {
		return r, err
	}
	defer peers.close()
	for _, f := range faults {
		if k.isMoving(f.Entry) {
			continue
		}
		fault := ArchiveFault{From: f.From, Through: f.Through, Cause: f.Cause.Error(), Mended: mend}
		if mend {
			if err := k.Mend(ctx, f.Entry, k.peers); err != nil {
				fault.Cause, fault.Mended = fmt.Sprintf("%v; %v", f.Cause, err), false
			}
		}
		r.Faults = append(r.Faults, fault)
	}
	return r, ctx.Err()
}

// isMoving reports whether blocks that have no volume yet are all on the node's disk.
func (k *keeper) isMoving(e oldblocks.Entry) bool {
	for height := e.From; height <= e.Through; height++ {
		if !exists(k.loose.path(int64(height))) {
			return false
		}
	}
	return e.Volume == oldblocks.Volume{}
}
