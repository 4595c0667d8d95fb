package verifier

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/verifier/reads"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

const (
	// localHistoryMiB is 21 minutes at 40,000 a second, so that feeds and most lookups never need the archive.
	localHistoryMiB = 4 << 10
	// ArchiveKeyFile stands in for node.key in a home that has none, to sign its catalogs in the archive.
	ArchiveKeyFile = "archive.key"
)

// dropsHistory reports whether the settings are a limit on all the disk that history takes, which the default archive would defeat.
func (c *Config) dropsHistory() bool { return c.HistoryMiB != 0 && c.Archive == archive.Config{} }

// keeping needs the node's key, if it has one.
func (n *node) keeping(homeDir string, key ed25519.PrivateKey) (k reads.Keeping, err error) {
	k = reads.Keeping{
		BudgetBytes: int64(min(cmp.Or(n.cfg.HistoryMiB, localHistoryMiB), 1<<40)) << 20, Lenders: n.cfg.HistoryFrom,
		Secret: func() ([]byte, error) { return archiveSecret(homeDir, key) },
		DisputeBytes: func() (bytes int64) {
			if key != nil && !n.Genesis.Devnet {
				n.ReadLedger(func(base *ledger.State) { bytes = DisputeDiskBytes(base.Terms(), base.Edition()) })
			}
			return bytes
		},
	}
	if !n.cfg.dropsHistory() {
		k.Archive, err = archive.Open(n.cfg.Archive, homeDir)
	}
	return k, err
}

// archiveSecret comes from a key that outlasts data/. A watcher keeps its own when it is given a node.key.
func archiveSecret(homeDir string, nodeKey ed25519.PrivateKey) ([]byte, error) {
	path := filepath.Join(homeDir, ArchiveKeyFile)
	key, err := keyfile.Read(path)
	if errors.Is(err, os.ErrNotExist) && nodeKey != nil {
		key, err = nodeKey, nil
	} else if errors.Is(err, os.ErrNotExist) {
		key, err = keyfile.Generate(path)
	}
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, key.Seed(), nil, "quayside history catalogs", sha256.Size)
}
