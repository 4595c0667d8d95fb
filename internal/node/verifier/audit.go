package verifier

import (
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/history/volumes"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/home"
)

// OpenArchive returns the archived history of a node, which may be running, for [volumes.Library.Check].
func OpenArchive(homeDir string, cfg Config) (*volumes.Library, error) {
	g, err := home.LoadGenesis(filepath.Join(homeDir, genesis.FileName))
	if err != nil {
		return nil, err
	}
	files, err := archive.Open(cfg.Archive, homeDir)
	if err != nil {
		return nil, err
	}
	files.ForCommand()
	return history.OpenLibrary(filepath.Join(homeDir, home.DataDir, history.Dir), g.ID(), history.Archiving{Archive: files}, history.Position{}, nil)
}
