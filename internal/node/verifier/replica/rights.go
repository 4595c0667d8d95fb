package replica

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A restart takes the state back to its last checkpoint. If the ledger has lost the blocks since, a restore would
// bring back the rights that they ended. So a node saves those apart, at each block that ends any.

var rightsFormat = disk.Format{Name: "ended rights", Version: 1}

// Rights is what the blocks after From, through Height, did to who may sign.
type Rights struct {
	SigningID    frame.ChainID
	From, Height uint64
	// These are as of Height.
	PostingKey  genesis.Address
	Officers    []genesis.Address
	NextAccount uint64
	// Ended has the last block that touched each key, for up to [era.MaxRevoked] of them.
	Ended map[exchange.EndedKey]uint64
}

type rightsLog struct {
	mu      sync.Mutex
	rights  Rights
	changed chan struct{}
}

func (r *Replica) rightsPath() string { return filepath.Join(r.Data, "ended-rights") }

// loadRights keeps what an earlier run saved, if that goes on from the head.
func (r *Replica) loadRights(h *Head) {
	var saved Rights
	err := rightsFormat.Read(r.rightsPath(), func(from *bufio.Reader) error { return gob.NewDecoder(from).Decode(&saved) })
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		r.Log.Warn("cannot read which keys the last blocks revoked, so a restore of the ledger could bring those back", "error", err)
	}
	if err != nil || saved.SigningID != h.NextSigningID || saved.From > h.Height {
		saved = Rights{SigningID: h.NextSigningID, From: h.Height}
	}
	r.ended.mu.Lock()
	defer r.ended.mu.Unlock()
	r.ended.rights = saved
}

// RightsAfter returns those of blocks that the node ran before it was restarted, and that the head has not reached again.
func (r *Replica) RightsAfter(h *Head) (_ Rights, found bool) {
	rights := r.ended.copy()
	return rights, rights.Height > h.Height && rights.SigningID == h.NextSigningID
}

func (l *rightsLog) copy() Rights {
	l.mu.Lock()
	defer l.mu.Unlock()
	rights := l.rights
	rights.Ended = maps.Clone(rights.Ended)
	return rights
}

// noteRights follows the publishing of a block, whose head is h.
func (r *Replica) noteRights(before, h *Head, b *replay.Block) {
	var ended []exchange.EndedKey
	var accounts uint64
	r.Engine.Read(func(_ uint64, store *state.Store) {
		v := exchange.NewView(store)
		ended, accounts = v.EndedIn(h.Height, b.Changes, era.MaxRevoked), v.AccountCount()
	})
	l, officers := &r.ended, ledger.Officers(h.Catalog)
	l.mu.Lock()
	defer l.mu.Unlock()
	rights := &l.rights
	if rights.SigningID != h.NextSigningID {
		*rights = Rights{SigningID: h.NextSigningID, From: before.Height}
	}
	if h.Height <= rights.Height || len(ended) == 0 && h.PostingKey == before.PostingKey && slices.Equal(officers, ledger.Officers(before.Catalog)) {
		return
	}
	rights.Height, rights.PostingKey, rights.Officers, rights.NextAccount = h.Height, h.PostingKey, officers, accounts
	if rights.Ended == nil {
		rights.Ended = map[exchange.EndedKey]uint64{}
	}
	for _, key := range ended {
		if _, known := rights.Ended[key]; known || len(rights.Ended) < era.MaxRevoked {
			rights.Ended[key] = h.Height
		}
	}
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

// forgetThrough is for a checkpoint that is on disk.
func (l *rightsLog) forgetThrough(height uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rights.From = max(l.rights.From, height)
	maps.DeleteFunc(l.rights.Ended, func(_ exchange.EndedKey, block uint64) bool { return block <= height })
}

// saveRights is apart from replay, which a slow or full disk must not hold up.
func (r *Replica) saveRights(ctx context.Context) error {
	for ctx.Err() == nil || len(r.ended.changed) > 0 {
		select {
		case <-r.ended.changed:
			if err := rightsFormat.Write(r.rightsPath(), func(w io.Writer) error { return gob.NewEncoder(w).Encode(r.ended.copy()) }); err != nil {
				r.Log.Warn("cannot save which keys the last blocks revoked", "error", err)
			}
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
