package cli

import (
	"bufio"
	"fmt"
	"os"

	"github.com/tidewell/quayside/internal/node/validator"
)

type checkBackupCmd struct {
	Archive string `arg:"" type:"path" help:"A tar archive of a ledger node's blocks and checkpoint."`
}

func (checkBackupCmd) Help() string {
	return "It checks each file's checksum, and that no block lacks a chunk. The steps in docs/operating.md also look for missing blocks.\n\nExample:\n\n  quayside check-backup ledger.tar"
}

func (c checkBackupCmd) Run(out *Output) error {
	file, err := os.Open(c.Archive)
	if err != nil {
		return err
	}
	defer file.Close()
	files, err := validator.CheckBackup(bufio.NewReader(file))
	if err != nil {
		return fmt.Errorf("%s: %w; keep the last backup, and back up another unpruned node", c.Archive, err)
	}
	return out.Result(map[string]int{"files": files}, "None of its %d files is damaged, and no block lacks a chunk.", files)
}
