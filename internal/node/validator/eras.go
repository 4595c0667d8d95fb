package validator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
)

var erasFormat = disk.Format{Name: "ledgereras", Version: 1}

// errDisowned ends a run of the node, so that the next starts with no blocks.
var errDisowned = errors.New("an act has dropped blocks that this node has")

// erasFile is inside the folder of blocks, so that every backup has it.
func (d storage) erasFile() string { return filepath.Join(d.blocks(), "eras") }

// knownEras is the handovers that a node has seen, and the act that its key has signed. It can be read without waiting.
type knownEras struct {
	changed clock.Signal
	writing sync.Mutex
	proven  atomic.Pointer[era.List]
	pledged atomic.Pointer[pledge] // nil if the key has signed no act
}

func (k *knownEras) list() era.List { return *k.proven.Load() }

// openEras reads both copies of the handovers. The one beside the genesis outlasts the data, and so tells a restore of the eras that it loses.
func (n *node) openEras() error {
	list, err := n.disk.loadEras(n.genesis)
	if err != nil {
		return err
	}
	n.eras.proven.Store(&list)
	pinned, err := home.LoadHandovers(n.disk.home(), n.genesis)
	if err != nil {
		return err
	}
	if err := n.learn(pinned...); diskFailed(err) {
		return err
	}
	if kept, _ := era.NewList(n.genesis).Learn(pinned...); kept.Newest().Number < n.eras.list().Newest().Number { // an older copy has been installed
		if err := home.SaveHandovers(n.disk.home(), n.eras.list()); err != nil {
			return err
		}
	}
	signedAct, err := n.disk.loadPledge()
	n.eras.pledged.Store(signedAct)
	return err
}

// loadEras returns the handovers that lie with the blocks. After an error, or with no such file, the list knows only g.
func (d storage) loadEras(g *genesis.Genesis) (era.List, error) {
	encoded, err := erasFormat.ReadBytes(d.erasFile())
	if errors.Is(err, os.ErrNotExist) {
		return era.NewList(g), nil
	} else if err != nil {
		return era.NewList(g), err
	}
	list, err := era.DecodeList(g, encoded)
	if err != nil {
		return era.NewList(g), fmt.Errorf("%s: %w: %w", d.erasFile(), disk.ErrDamaged, err)
	}
	return list, nil
}

func (d storage) saveEras(list era.List) error {
	if err := disk.MkdirAll(d.blocks()); err != nil {
		return err
	}
	return errors.Join(erasFormat.WriteBytes(d.erasFile(), list.Encode()), home.SaveHandovers(d.home(), list))
}

func (d storage) home() string { return filepath.Dir(string(d)) }

func decodeHandovers(encoded [][]byte) (handovers []era.Handover, _ error) {
	for _, one := range encoded {
		h, err := era.DecodeHandover(one)
		if err != nil {
			return nil, err
		}
		handovers = append(handovers, h)
	}
	return handovers, nil
}

// encodeHandovers returns the first ones, as many as fit in room, and at least one.
func encodeHandovers(handovers []era.Handover, room int) (encoded [][]byte) {
	for _, h := range handovers {
		one := h.Encode()
		if room -= len(one); room < 0 && encoded != nil {
			break
		}
		encoded = append(encoded, one)
	}
	return encoded
}

// learn keeps the handovers that are new and true. It fails for a false one, or else for the disk.
func (n *node) learn(handovers ...era.Handover) error {
	before := n.eras.list().Newest().Number
	if checked, refused := n.eras.list().Learn(handovers...); checked.Newest().Number == before { // so that junk takes no lock
		return refused
	}
	n.eras.writing.Lock()
	defer n.eras.writing.Unlock()
	list, refused := n.eras.list().Learn(handovers...)
	return cmp.Or(n.keepEras(list), refused)
}

// keepEras needs the lock for writing.
func (n *node) keepEras(list era.List) error {
	if err := n.disk.saveEras(list); err != nil {
		return err
	}
	n.eras.proven.Store(&list)
	n.peers.teach(list)
	n.eras.changed.Notify()
	return nil
}

// overrule is for the first block of an act that knew nothing of a lost era, if it was decided just as the node
// heard of that era. The node's handovers must be those of its own blocks, and the others become evidence.
func (n *node) overrule(own era.Handover, first uint64) error {
	n.eras.writing.Lock()
	defer n.eras.writing.Unlock()
	heard := n.eras.list()
	all := heard.Handovers()
	lost := n.verify(&api.LedgerShowHeaderRequest{SignedHeader: all[len(all)-1].Header, Handovers: encodeHandovers(all, maxRequestBytes/2)})
	list, err := heard.Founding().Learn(append(handoversUpTo(heard, first-1), own)...)
	if err == nil {
		err = n.weigh(lost)
	}
	if err != nil {
		return err
	}
	return n.keepEras(list)
}

// handoversUpTo returns those of the eras that have begun by a height.
func handoversUpTo(list era.List, height uint64) []era.Handover {
	all := list.Handovers()
	return all[:len(all)-len(list.After(list.At(height).Number))]
}

// noteHandover makes the handover of an era from its first block, which is on the disk and is about to be applied.
func (n *node) noteHandover(height uint64, txs [][]byte, header []byte) error {
	acts, opens := ledger.ActsOf(txs)
	if !opens {
		if e := n.app.state.Era(); e.Kind != era.Change || e.First != height {
			return nil
		}
		acts = n.app.state.Acts() // only this goroutine changes the state
	}
	own := era.Handover{Acts: acts, Header: header}
	err := n.learn(own)
	if err != nil && !diskFailed(err) && n.eras.list().Newest().First >= max(height, 2) {
		return n.overrule(own, height)
	}
	return err
}

// eraAt returns the era of the block at height. The newest may have no block yet, and so no handover.
func (n *node) eraAt(height uint64) era.Era {
	found := n.eras.list().At(height)
	consider := func(e era.Era) {
		if e.First <= height && e.Number > found.Number {
			found = e
		}
	}
	consider(n.app.state.Era())
	if p := n.eras.pledged.Load(); p != nil && p.Complete {
		consider(p.Opens)
	}
	return found
}

// actsOf returns the acts that opened an era, or nil if that was no stop.
func (n *node) actsOf(e era.Era) []era.Act {
	if e.Kind != era.Resume && e.Kind != era.Restore {
		return nil
	}
	if p := n.eras.pledged.Load(); p != nil && p.Complete && p.Opens.ID == e.ID {
		return p.Acts
	}
	if later := n.eras.list().After(e.Number - 1); len(later) > 0 {
		return later[0].Acts
	}
	return nil
}

// restoredSince reports whether an act has declared that blocks of an era may be lost.
func (n *node) restoredSince(number uint64) bool {
	eras := n.eras.list().All()
	if p := n.eras.pledged.Load(); p != nil && p.Complete {
		eras = append(eras, p.Opens)
	}
	for _, e := range eras {
		if e.Kind == era.Restore && e.Number > number {
			return true
		}
	}
	return false
}

// outdated reports whether the key must sign nothing more in an era, since a later one has begun or has its signature.
func (n *node) outdated(e era.Era) bool {
	p := n.eras.pledged.Load()
	return max(n.eras.list().Newest().Number, n.app.state.Era().Number) > e.Number || p != nil && p.Opens.Number > e.Number
}

// disowns reports whether the chain has gone on without a block, which is this node's last.
func (n *node) disowns(last *signed.Record) bool {
	if last == nil {
		return false
	}
	height := uint64(last.Block.Height)
	if n.eraAt(height).Name() != last.Block.ChainID {
		return true
	}
	next := n.eraAt(height + 1)
	acts := n.actsOf(next)
	return acts != nil && next.First == height+1 && !bytes.Equal(acts[len(acts)-1].Cut.Block[:], last.Block.Hash())
}

// setAside moves the blocks and the checkpoint to a new folder, and returns that. They may be the only copy of what an act has dropped.
// The checkpoint goes first: a start that finds the blocks alone comes to the same verdict.
func (d storage) setAside() (string, error) {
	aside := filepath.Join(string(d), "aside-"+strconv.FormatInt(time.Now().UnixMilli(), 10))
	if err := disk.MkdirAll(aside); err != nil {
		return "", err
	}
	for _, path := range []string{d.checkpoint(), d.blocks()} {
		if err := disk.Rename(path, filepath.Join(aside, filepath.Base(path))); err != nil && !errors.Is(err, os.ErrNotExist) {
			return "", err
		}
		if err := errors.Join(disk.SyncDir(aside), disk.SyncDir(string(d))); err != nil {
			return "", err
		}
	}
	return aside, nil
}
