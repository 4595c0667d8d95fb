package follow

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
)

var advertsFormat = disk.Format{Name: "adverts", Version: 1}

// savedAdverts is where the validators are, with the [era.List] that shows who they are.
type savedAdverts struct {
	Eras    []byte
	Adverts []ledgerclient.Advert
}

// advertsFile is in the home, since a node whose data is emptied or set aside must still find the ledger.
func (l *Lookout) advertsFile() string { return filepath.Join(l.Home, "validators.bin") }

// recallAdverts leaves the node with those that it lists if the file cannot be read.
func (l *Lookout) recallAdverts() {
	var saved savedAdverts
	encoded, err := advertsFormat.ReadBytes(l.advertsFile())
	if errors.Is(err, os.ErrNotExist) {
		return
	} else if err == nil {
		err = json.Unmarshal(encoded, &saved)
	}
	eras, unproved := l.DecodeEras(saved.Eras)
	if unproved == nil {
		unproved = l.Eras.Learn(eras.Handovers()...)
	}
	if err := errors.Join(err, unproved); err != nil {
		l.Log.Warn("the validators' addresses are lost", "file", l.advertsFile(), "error", err)
	}
	l.Meet(saved.Adverts...)
}

// keepAdverts runs apart from all else, so that a slow disk holds up nothing.
func (l *Lookout) keepAdverts(ctx context.Context) {
	var saved []byte
	for live, failing := true, false; live; {
		live = clock.Sleep(ctx, lookInterval)
		eras := l.Eras.List()
		now, _ := json.Marshal(savedAdverts{eras.Encode(), l.Adverts()}) // these always encode
		if eras.Newest().Number == 0 || bytes.Equal(now, saved) {
			continue
		}
		err := advertsFormat.WriteBytes(l.advertsFile(), now)
		if err == nil {
			saved = now
		} else if !failing {
			l.Log.Warn("cannot save the validators' addresses", "error", err)
		}
		failing = err != nil
	}
}
