// Package sequencer is the node that orders transactions and posts them.
package sequencer

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"

	"github.com/tidewell/quayside/internal/keyfile"
)

// Run runs a sequencer until ctx ends or the node must stop.
func Run(_ context.Context, home string, cfg Config, _ *slog.Logger) error {
	key, err := keyfile.Read(filepath.Join(home, nodeKeyFile))
	if err != nil {
		return err
	}
	if err := cfg.validate(keyfile.Public(key)); err != nil {
		return err
	}
	return errors.New("this build has no sequencer yet")
}
