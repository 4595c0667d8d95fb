package validator

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
)

// Unpack puts a backup in place of a stopped node's blocks, once all of it has passed [CheckBackup]. It returns the
// folder that has the old ones, if there were any. The record of votes stays, and the node is marked as restored.
func Unpack(homeDir string, archive io.Reader) (aside string, _ error) {
	g, err := home.LoadGenesis(filepath.Join(homeDir, genesis.FileName))
	if err != nil {
		return "", err
	}
	d := storage(filepath.Join(homeDir, home.DataDir))
	unlock, err := disk.LockDir(string(d))
	if err != nil {
		return "", fmt.Errorf("stop the node first: %w", err)
	}
	defer unlock()
	fresh := storage(filepath.Join(string(d), "unpacking"))
	defer func() { _ = disk.RemoveAll(string(fresh)) }() // a later try removes what is left
	if err := errors.Join(disk.RemoveAll(string(fresh)), fresh.extract(archive)); err != nil {
		return "", err
	}
	if err := fresh.readSaved(g.ID(), func(int64, int, io.Reader) error { return nil }); err != nil {
		return "", fmt.Errorf("its checkpoint: %w", err)
	}
	own, err := d.highestBlock()
	theirs, listErr := fresh.highestBlock()
	if err := errors.Join(err, listErr); err != nil {
		return "", err
	} else if own > theirs {
		return "", fmt.Errorf("it ends at block %d, and %s has block %d, so leave the backup out. If that folder is damaged, give it another name first", theirs, d, own)
	}
	if err := d.checkKept(g, fresh, uint64(theirs)); err != nil {
		return "", err
	}
	if err := disk.MkdirAll(d.restoredMark()); err != nil {
		return "", err
	}
	if own > 0 {
		aside, err = d.setAside()
	} else {
		err = disk.RemoveAll(d.blocks())
	}
	if err == nil {
		err = disk.Rename(fresh.blocks(), d.blocks())
	}
	if err == nil {
		err = disk.Rename(fresh.checkpoint(), d.checkpoint())
	}
	return aside, errors.Join(err, disk.SyncDir(string(d)))
}

// checkKept refuses a backup that runs past the cut of an act which it knows nothing of. Its height may pass for later than the node's.
func (d storage) checkKept(g *genesis.Genesis, backup storage, last uint64) error {
	theirs, err := backup.loadEras(g)
	if err != nil {
		return err
	}
	known, _ := d.loadEras(g) // the backup may be meant to replace a damaged file
	pinned, err := home.LoadHandovers(d.home(), g)
	if err != nil {
		return err
	}
	known, _ = known.Learn(pinned...)
	for _, e := range known.All() {
		if e.Kind == era.Restore && e.Number > theirs.Newest().Number && e.First <= last {
			return fmt.Errorf("it ends at block %d, and act %d gave up the blocks after %d; use a backup from before that block, or from since the act", last, e.Number, e.First-1)
		}
	}
	return nil
}

func (d storage) highestBlock() (int64, error) {
	heights, err := newBlockStore(d.blocks(), 1, true).heightsAbove(0)
	return slices.Max(append(heights, 0)), err
}

// extract writes an archive's blocks and checkpoint, and checks them in the same pass.
func (d storage) extract(archive io.Reader) error {
	toCheck, copied := io.Pipe()
	checked := make(chan error, 1)
	go func() {
		_, err := CheckBackup(toCheck)
		_ = toCheck.CloseWithError(err)
		checked <- err
	}()
	err := d.writeFiles(tar.NewReader(io.TeeReader(archive, copied)))
	if err == nil {
		_, err = io.Copy(copied, archive) // what follows its end is checked too
	}
	_ = copied.CloseWithError(err)
	if verdict := <-checked; verdict != nil && !diskFailed(err) {
		return verdict
	} else if err != nil {
		return err
	}
	if _, err := os.Stat(string(d)); err != nil {
		return fmt.Errorf("it holds no blocks: %w", err)
	}
	return disk.SyncTree(string(d))
}

func (d storage) writeFiles(r *tar.Reader) error {
	for {
		entry, err := r.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		name := filepath.Join(string(d), path.Clean("/"+entry.Name))
		if entry.Typeflag != tar.TypeReg || name != d.checkpoint() && !strings.HasPrefix(name, d.blocks()+"/") {
			continue
		}
		if err := disk.MkdirAll(filepath.Dir(name)); err != nil {
			return err
		}
		file, err := disk.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, r)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
}
