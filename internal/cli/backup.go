package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/time/rate"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/user/outfile"
)

// backupFlags name a backup.
type backupFlags struct {
	networkFlag
	File string `arg:"" type:"path" help:"The backup: a tar file of the ledger's blocks and checkpoint."`
	// It copies each old block once, and not in every backup. It is off because the file is then no longer whole by
	// itself. Use it once a backup takes too long. See journal/ledger-archive.md.
	Archive string `placeholder:"FOLDER|URL" help:"Where the backup's old blocks are kept, in place of the file. A store's keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."`
}

// open returns a backup whose client the caller must close.
func (f backupFlags) open(out *Output) (b validator.Backup, _ error) {
	n, err := f.load()
	if err != nil {
		return b, err
	}
	b.Genesis, b.Progress = n.Genesis, blockProgress(out)
	if f.Archive != "" {
		if !strings.Contains(f.Archive, "://") {
			f.Archive = kong.ExpandPath(f.Archive)
		}
		if b.Archive, err = archive.Open(archive.Config{Location: f.Archive}, f.folder()); err != nil {
			return b, exitError{err, exitUsage}
		}
		b.Archive.ForCommand()
	}
	b.Ledger, err = dialLedger(n)
	return b, err
}

// folder is where the archive's mount point is noted: beside the file, since the command may run anywhere. A pipe has no such place.
func (f backupFlags) folder() string {
	if info, err := os.Stat(f.File); err == nil && !info.Mode().IsRegular() {
		return f.Archive
	}
	return filepath.Dir(f.File)
}

// blockProgress says now and then how far a long job has got.
func blockProgress(out *Output) func(height uint64) {
	reports := rate.Sometimes{Interval: 10 * time.Second}
	reports.Do(func() {})
	return func(height uint64) { reports.Do(func() { out.Progress("At block %d.", height) }) }
}

type backupCmd struct {
	backupFlags
	// It finds damage that leaves a file's size unchanged. It is off because it reads the whole archive. Use it now and
	// then, and before you rely on that copy alone. See journal/ledger-archive.md.
	Recheck bool `help:"Read all that the archive has, and fetch again what is damaged."`
}

func (backupCmd) Help() string {
	return "It reads the ledger as any client does, and checks each block's signatures. The file is replaced only by a whole backup that ends no earlier.\n\n" +
		"Examples:\n\n  quayside backup ledger.tar\n  quayside backup ledger.tar --archive old-blocks    # copies each old block only once"
}

func (c backupCmd) Run(ctx context.Context, out *Output) error {
	if c.Recheck && c.Archive == "" {
		return exitError{errors.New("--recheck needs --archive"), exitUsage}
	}
	b, err := c.open(out)
	if err != nil {
		return err
	}
	defer b.Ledger.Close()
	b.Recheck = c.Recheck
	if b.AtLeast, err = lastBackedUp(c.File, b.Genesis.ID()); err != nil {
		return fmt.Errorf("%s was not replaced: %w", c.File, err)
	}
	var made validator.Contents
	if err := outfile.Write(c.File, func(file io.Writer) error {
		w := bufio.NewWriterSize(file, 1<<20)
		if made, err = b.Write(ctx, w); err != nil {
			return err
		}
		return w.Flush()
	}); err != nil {
		return fmt.Errorf("no backup was made: %w", err)
	}
	if err := c.attest(ctx, b, made.Last); err != nil {
		out.Progress("The ledger nodes' homes could not be told of this backup: %v", err)
	}
	return out.Result(made, "%s", c.describe(made))
}

// attest tells any ledger nodes' homes beside network.toml of the backup.
func (c backupCmd) attest(ctx context.Context, b validator.Backup, last uint64) error {
	n, err := c.load()
	if err != nil {
		return err
	}
	dir := c.Network
	if info, err := os.Stat(dir); err == nil && !info.IsDir() {
		dir = filepath.Dir(dir)
	}
	return deploy.Attest(ctx, dir, n, b.Ledger, last)
}

// lastBackedUp returns 0 unless there is a file at path.
func lastBackedUp(path string, chain frame.ChainID) (uint64, error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return 0, nil //nolint:nilerr // writing reports any trouble
	}
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	found, err := validator.SkimBackup(file)
	if err == nil && found.Last == 0 {
		return 0, errors.New("it is no backup of a ledger")
	}
	return found.Last, cmp.Or(err, checkChainOf(found, chain))
}

func checkChainOf(backup validator.Contents, chain frame.ChainID) error {
	if backup.Chain != chain && backup.Chain != (frame.ChainID{}) {
		return fmt.Errorf("it is a backup of chain %s, and the network is chain %s; check --network and QUAYSIDE_NETWORK", backup.Chain, chain)
	}
	return nil
}

func (f backupFlags) describe(c validator.Contents) string {
	if c.First > 1 {
		return fmt.Sprintf("%s has blocks %d to %d, and %s has all the earlier ones. A restore needs both.", f.File, c.First, c.Last, f.Archive)
	}
	return fmt.Sprintf("%s has blocks 1 to %d.", f.File, c.Last)
}

type checkBackupCmd struct{ backupFlags }

func (checkBackupCmd) Help() string {
	return "It checks each file's checksum, and that no block or chunk is missing. No node need run.\n\nExample:\n\n  quayside check-backup ledger.tar"
}

func (c checkBackupCmd) Run(ctx context.Context, out *Output) error {
	file, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	found, err := validator.CheckBackup(bufio.NewReader(file))
	if n, unnamed := c.load(); unnamed == nil { // a whole backup can be checked with no network
		if err := checkChainOf(found, n.Genesis.ID()); err != nil {
			return fmt.Errorf("%s: %w", c.File, err)
		}
	}
	if err == nil && found.Chain == (frame.ChainID{}) {
		err = errors.New("it holds no checkpoint")
	}
	if err == nil && found.First != 1 {
		err = c.checkEarlier(ctx, out, found)
	}
	if err != nil {
		return fmt.Errorf("%s: %w; keep the last good backup, and make another with `quayside backup`", c.File, err)
	}
	return out.Result(found, "None of its %d files is damaged, and no block lacks a chunk. It is of chain %s.\n%s", found.Files, found.Chain, c.describe(found))
}

func (c checkBackupCmd) checkEarlier(ctx context.Context, out *Output, found validator.Contents) error {
	if found.First == 0 {
		return errors.New("it holds no block")
	} else if c.Archive == "" {
		return fmt.Errorf("it lacks blocks before %d, and no --archive was named for them", found.First)
	}
	b, err := c.open(out)
	if err != nil {
		return err
	}
	defer b.Ledger.Close()
	return b.CheckArchive(ctx, found)
}
