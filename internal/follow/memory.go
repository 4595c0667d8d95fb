package follow

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
)

const (
	memoryFile = "last-header"
	// asidePrefix and the number of an act name the folder with the data that the act has left behind.
	asidePrefix = "lost-"
)

// A lookout's file is a [memoryHead], the signed header, and the list of eras.
var memoryFormat = disk.Format{Name: "last header", Version: 1}

// memory is what a lookout keeps from one start to the next, beside the eras.
type memory struct {
	signingID frame.ChainID // of the data
	reached   uint64        // the highest block that the data may rest on
	header    []byte        // the highest that was seen, or nil
}

type memoryHead struct {
	SigningID   frame.ChainID
	Reached     uint64
	HeaderBytes uint32
}

func (m memory) encode(eras era.List) []byte {
	head, _ := binary.Append(nil, binary.LittleEndian, memoryHead{m.signingID, m.reached, uint32(len(m.header))}) // its size is fixed
	return slices.Concat(head, m.header, eras.Encode())
}

func decodeMemory(g *genesis.Genesis, encoded []byte) (memory, era.List, error) {
	var head memoryHead
	size, err := binary.Decode(encoded, binary.LittleEndian, &head)
	if err != nil || uint64(head.HeaderBytes) > uint64(len(encoded)-size) {
		return memory{}, era.List{}, fmt.Errorf("%w: it is cut short", disk.ErrDamaged)
	}
	m, rest := memory{signingID: head.SigningID, reached: head.Reached}, encoded[size:]
	if head.HeaderBytes > 0 {
		m.header = rest[:head.HeaderBytes]
	}
	eras, err := era.DecodeList(g, rest[head.HeaderBytes:])
	if err != nil || !m.signingID.Of(g.ID()) {
		return memory{}, era.List{}, fmt.Errorf("%w, or of another chain", disk.ErrDamaged)
	}
	return m, eras, nil
}

// OpenLookout returns the lookout of a node whose data folder is locked, and not yet in use. It teaches up the
// handovers that the node has pinned or saved. If they show that the data is of a lost history, it sets that aside.
func OpenLookout(ctx context.Context, g *genesis.Genesis, up *ledgerclient.Client, cfg LookoutConfig) (*Lookout, error) {
	pinned, err := home.LoadHandovers(cfg.Home, g)
	if err == nil {
		err = up.Eras.Learn(pinned...)
	}
	if err != nil {
		return nil, err
	}
	l := &Lookout{Client: up, LookoutConfig: cfg, blockTime: g.BlockTime(), signingID: g.ID()}
	if err := l.recall(g); err != nil {
		return nil, err
	}
	l.recallAdverts()
	own, aside, err := l.contents()
	if err != nil {
		return nil, err
	}
	l.aside.Store(&aside)
	if len(own) == 0 && l.Signs { // an act that it only heard of later would raise a needless alert
		asking, cancel := context.WithTimeout(ctx, lookInterval)
		up.Statuses(asking)
		cancel()
	}
	if len(own) == 0 {
		l.signingID = up.Eras.List().Newest().SigningID
		return l, l.save()
	}
	if l.check() != nil {
		return l, l.SetAside()
	}
	return l, nil
}

func (l *Lookout) path(name string) string { return filepath.Join(l.Home, home.DataDir, name) }

// recall reads the lookout's file. Without one, the data counts as from before any restore.
func (l *Lookout) recall(g *genesis.Genesis) error {
	var saved memory
	var eras era.List
	encoded, err := memoryFormat.ReadBytes(l.path(memoryFile))
	if err == nil {
		saved, eras, err = decodeMemory(g, encoded)
	}
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case errors.Is(err, disk.ErrDamaged):
		l.Log.Warn("the last signed header is lost", "file", l.path(memoryFile), "error", err)
		return nil
	case err != nil:
		return err
	}
	if err := l.Eras.Learn(eras.Handovers()...); err != nil {
		return fmt.Errorf("%s contradicts the handovers that this node has seen: %w", home.HandoversFile, err)
	}
	l.memory = saved
	for _, e := range eras.All() { // the header may be of a block that the newest has dropped
		if seen, err := e.Header(saved.header); err == nil {
			l.seen, l.recalled, l.recalledHeight = seen, saved.header, seen.Height
			return nil
		}
	}
	l.header = nil
	return nil
}

// contents lists the node's own files, and the folders that have been set aside.
func (l *Lookout) contents() (own, aside []string, _ error) {
	entries, err := os.ReadDir(l.path(""))
	for _, entry := range entries {
		switch name := entry.Name(); {
		case strings.HasPrefix(name, asidePrefix):
			aside = append(aside, l.path(name))
		case name != "lost+found" && name != home.BallastFile: // the folder may be a disk of its own
			own = append(own, name)
		}
	}
	return own, aside, err
}

func (l *Lookout) encoded() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.encode(l.Eras.List())
}

func (l *Lookout) isPlaced() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.placed
}

func (l *Lookout) save() error { return memoryFormat.WriteBytes(l.path(memoryFile), l.encoded()) }

// keepSaved holds up nothing, and gives up on nothing: the header is only evidence.
func (l *Lookout) keepSaved(ctx context.Context) {
	var saved []byte
	for live, failing := true, false; live; {
		live = clock.Sleep(ctx, max(lookInterval, l.blockTime))
		if _, aside, err := l.contents(); err == nil {
			l.aside.Store(&aside)
		}
		now := l.encoded()
		if bytes.Equal(now, saved) || !l.isPlaced() { // until then the data may prove to be another chain's
			continue
		}
		err := memoryFormat.WriteBytes(l.path(memoryFile), now)
		if err == nil {
			saved = now
		} else if !failing {
			l.Log.Warn("cannot save the last signed header", "error", err)
		}
		failing = err != nil
	}
}

// SetAside moves all of the node's data into a folder beside it, and deletes nothing. The node must have closed
// its files, and [Lookout.Run] ended. The lookout's own file changes last, so a start after a crash finishes the move.
func (l *Lookout) SetAside() error {
	newest := l.Eras.List().Newest()
	to := l.path(fmt.Sprint(asidePrefix, restoreOf(l.Eras.List()).Number))
	if err := errors.Join(l.save(), disk.MkdirAll(to)); err != nil {
		return err
	}
	own, aside, err := l.contents()
	if err != nil {
		return err
	}
	for _, name := range own {
		if name == memoryFile {
			continue
		}
		if err := disk.Rename(l.path(name), unused(filepath.Join(to, name))); err != nil {
			return fmt.Errorf("set aside the data of a lost history: %w", err)
		}
	}
	if err := memoryFormat.WriteBytes(unused(filepath.Join(to, memoryFile)), l.encoded()); err != nil {
		return err
	}
	if err := disk.SyncDir(l.path("")); err != nil {
		return err
	}
	l.aside.Store(&aside)
	l.Log.Error(l.Alert(), "had_blocks_through", l.reached, "signing_id", newest.SigningID.String())
	l.memory, l.seen = memory{signingID: newest.SigningID}, era.Header{}
	l.recalled, l.recalledHeight = nil, 0
	return l.save()
}

// restoreOf returns the era that began the newest signing id.
func restoreOf(eras era.List) era.Era {
	all := eras.All()
	return all[slices.IndexFunc(all, func(e era.Era) bool { return e.SigningID == eras.Newest().SigningID })]
}

// unused returns a name like path that no file has. Old data that is put back after a restore is set aside a second time.
func unused(path string) string {
	name := path
	for n := 2; ; n++ {
		if _, err := os.Lstat(name); err != nil {
			return name
		}
		name = fmt.Sprintf("%s.%d", path, n)
	}
}

// SetAsideCount returns how many folders of lost histories lie in the data folder.
func (l *Lookout) SetAsideCount() int { return len(*l.aside.Load()) }

// KeptAside ends the alert of a node that works, but has a folder of a lost history.
const KeptAside = "That may be the only record of what was lost: move it elsewhere to end this alert"

// Alert tells of those folders, or returns "".
func (l *Lookout) Alert() string {
	aside := *l.aside.Load()
	if len(aside) == 0 {
		return ""
	}
	return fmt.Sprintf("the ledger was restored and lost blocks, so this node set its data aside in %s. %s", strings.Join(aside, " and "), KeptAside)
}
