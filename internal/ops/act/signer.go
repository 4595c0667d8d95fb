package act

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/user/network"
	"github.com/tidewell/quayside/internal/user/outfile"
)

const (
	// peerPatience is how long the other validators get to say where they are. Most are stopped.
	peerPatience = 3 * time.Second
	// survivorPatience is how long verifiers get to say what a restore would lose.
	survivorPatience = 15 * time.Second
	maxDraftBytes    = 64 << 20
)

var errNoKey = errors.New("has no " + home.KeyFile)

// signer is a validator's home.
type signer struct {
	*validator.Stopped
	home      string
	config    validator.Config
	survivors []survivor
}

// open puts any backup in place, and says what the home then holds.
func open(ctx context.Context, dir string, o Options) (_ *signer, err error) {
	s := &signer{home: dir}
	if _, err := os.Stat(filepath.Join(dir, home.KeyFile)); isMissing(err) {
		return nil, fmt.Errorf("%s %w", dir, errNoKey)
	}
	if err := network.ReadTOML(filepath.Join(dir, home.ConfigFile), &s.config); err != nil {
		return nil, fmt.Errorf("%s is not a ledger node's home: %w", dir, err)
	}
	defer func() {
		if err != nil {
			handBack(dir)
		}
	}()
	if err := unpack(dir, o); err != nil {
		return nil, err
	}
	if s.Stopped, err = validator.OpenStopped(ctx, dir, s.config, o.Hooks, cmp.Or(o.Log, slog.New(slog.DiscardHandler))); err != nil {
		return nil, err
	}
	if err := s.Learn(o.Handovers...); err != nil {
		s.Close()
		return nil, err
	}
	height, at := s.Last()
	found := fmt.Sprintf("%s has the key %s, and blocks up to %d, of %s.", dir, s.Key().Short(), height, date(at))
	if height == 0 {
		found = fmt.Sprintf("%s has the key %s, and no block.", dir, s.Key().Short())
	}
	if why := s.Lossless(height); why != nil {
		found += fmt.Sprintf(" By its disk, %v.", why)
	}
	o.say("%s", found)
	return s, nil
}

func (s *signer) close() {
	handBack(s.home)
	s.Close()
}

func unpack(dir string, o Options) error {
	archive := o.Input
	if o.Backup == "" {
		return nil
	} else if o.Backup != "-" {
		file, err := os.Open(o.Backup)
		if err != nil {
			return err
		}
		defer file.Close()
		archive = file
	}
	aside, err := validator.Unpack(dir, bufio.NewReaderSize(archive, 1<<20))
	if err != nil {
		return fmt.Errorf("the backup was not put in place: %w", err)
	} else if aside != "" {
		o.say("The blocks that it had are now in %s.", aside)
	}
	return nil
}

// handBack gives what root has written in a home to the home's owner, as whom the node runs.
func handBack(dir string) {
	owner := func(info fs.FileInfo) *syscall.Stat_t { return info.Sys().(*syscall.Stat_t) }
	top, err := os.Stat(dir)
	if err != nil || os.Geteuid() != 0 || owner(top).Uid == 0 {
		return
	}
	give := func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil //nolint:nilerr // the node names any file that it cannot open
		}
		if info, err := entry.Info(); err == nil && owner(info).Uid == 0 {
			_ = os.Lchown(path, int(owner(top).Uid), int(owner(top).Gid))
		}
		return nil
	}
	_ = filepath.WalkDir(filepath.Join(dir, home.DataDir), give)
	_ = filepath.WalkDir(filepath.Join(dir, home.HandoversFile), give)
}

// askPeers refuses to bind a validator whose ledger is running, and learns what the peers and verifiers that are up know.
func (s *signer) askPeers(ctx context.Context, o Options) error {
	if err := network.TrustCA(s.home); err != nil {
		return err
	}
	if err := s.askVerifiers(ctx, o); err != nil {
		return err
	}
	var addresses []string
	for _, peer := range s.config.Peers {
		addresses = append(addresses, peer.API)
	}
	if len(addresses) == 0 {
		return nil
	}
	peers, err := ledgerclient.New(s.Genesis(), addresses)
	if err != nil {
		return err
	}
	defer peers.Close()
	_ = peers.Eras.Learn(s.Handovers()...) // the home has checked them
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	running := 0
	for _, peer := range peers.Statuses(ctx) {
		if peer.Status.GetCondition() == api.LedgerCondition_LEDGER_CONDITION_CURRENT && peer.Status.GetVoting() {
			running++
		}
		if peer.Status.GetHeight() > s.State().Height() {
			o.say("%s has blocks up to %d. An act loses least if it is drafted where most are.", peer.Address, peer.Status.Height)
		}
	}
	if err := s.Learn(peers.Eras.List().Handovers()...); err != nil {
		return err
	}
	if running > s.Newest.Validators.Faulty() {
		return ErrRunning
	}
	return nil
}

// reclaim takes from the archive the blocks that a lossy act would give up. Another home has those up to kept.
// It comes after the peers have been asked, so that it takes none which an earlier act dropped.
func (s *signer) reclaim(ctx context.Context, o Options, kept uint64, known ...era.Handover) error {
	const reportBlocks = 10_000
	before := s.State().Height()
	if !o.restores(s.Lossless(before)) {
		return nil
	}
	if err := s.Learn(known...); err != nil {
		return err
	}
	err := s.Reclaim(ctx, func(height uint64) bool { return height <= kept || o.GiveUpArchive }, func(height uint64) {
		if height%reportBlocks == 0 {
			o.say("Running the archive's later blocks; at block %d.", height)
		}
	})
	switch {
	case errors.Is(err, validator.ErrArchiveInDoubt):
		return fmt.Errorf("the archive of %s may have later blocks: %w. Mend it, or accept their loss with --give-up-archive", s.home, err)
	case errors.Is(err, archive.ErrPassing), errors.Is(err, archive.ErrSlow):
		return fmt.Errorf("the archive of %s may have later blocks: %w. Nothing has been given up; run this again once it answers", s.home, err)
	case err != nil:
		return fmt.Errorf("the archive of %s may have later blocks: %w. Mend it, or name an empty one in node.toml and add --give-up-archive", s.home, err)
	}
	if height, at := s.Last(); height > before {
		o.say("The archive of %s had later blocks, so it now has those up to %d, of %s.", s.home, height, date(at))
	} else {
		o.say("No later block was found in an archive of %s.", s.home)
	}
	return nil
}

// askVerifiers learns of eras that every validator's disk may have lost.
func (s *signer) askVerifiers(ctx context.Context, o Options) (err error) {
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	client := call.NewClient()
	defer client.CloseIdleConnections()
	verifiers := slices.Concat(s.config.Verifiers, o.Challengers)
	seen := make([]era.List, len(verifiers))
	var calls sync.WaitGroup
	for i, address := range verifiers {
		calls.Go(func() { _, seen[i], _ = ledgerclient.AskRestores(ctx, client, s.Genesis(), address) }) // the node asks one that is down again
	}
	calls.Wait()
	for _, eras := range seen {
		err = errors.Join(err, s.Learn(eras.Handovers()...))
	}
	return err
}

// readDraft returns nil if there is no file.
func readDraft(path string) (*validator.Draft, error) {
	file, err := os.Open(path)
	if isMissing(err) {
		return nil, outfile.Check(path)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxDraftBytes))
	if err != nil {
		return nil, err
	}
	draft := new(validator.Draft)
	if err := genesis.DecodeFile(text, draft); err != nil {
		return nil, fmt.Errorf("%s is not an act: %w", path, err)
	}
	return draft, nil
}

func writeDraft(path string, draft *validator.Draft) error {
	return outfile.Write(path, func(w io.Writer) error {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		return encoder.Encode(draft)
	})
}
