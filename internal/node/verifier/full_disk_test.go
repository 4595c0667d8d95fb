package verifier

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
	"github.com/tidewell/quayside/internal/sys/home"
)

// unarchived starts a verifier whose archive takes nothing, on a disk that the test can fill.
// It returns once several segments wait, with the position that they reach.
func (w *world) unarchived(p *peer) (*disktest.Small, *api.Position) {
	p.config.HistoryMiB, p.config.Archive.Location = 1, archive.DefaultDir
	check(w.t, os.MkdirAll(filepath.Join(p.home, archive.DefaultDir), 0o755))
	check(w.t, os.WriteFile(filepath.Join(p.home, archive.DefaultDir, "history"), nil, 0o600))
	small := disktest.Fillable(w.t, p.home)
	end := p.start().settle(w.trade(20))
	require.Greater(w.t, len(p.segments()), 4)
	return small, end
}

func (p *peer) segments() []string {
	return must(filepath.Glob(filepath.Join(p.home, home.DataDir, "history", "*.meta")))
}

func (p *peer) untilItRecordsNoMore() {
	p.until("it records no more", func(s *status) bool { return strings.Contains(s.HistoryNote, "no more is recorded") })
}

func TestADuelOnAFullDiskCostsNoLastCopy(t *testing.T) { // VE60
	t.Parallel()
	w := newWorld(t, setup{validators: 4, genesis: shortWindow})
	honest := w.challenger()
	small, _ := w.unarchived(honest)
	w.prune(3, 1) // the liar needs the fourth, whose word alone is not enough
	ballast := disk.Ballast(filepath.Join(honest.home, home.DataDir, home.BallastFile))
	w.until("it holds room for a duel", func() bool { return ballast.Bytes() > 0 })
	honest.settle(w.trade(1))
	waiting, batch := honest.segments(), honest.status().SealedBatch+1

	small.Leave(replica.ReserveBytes / 2)
	report := w.attack(liar.WrongHalt, cast.Attack{Batch: batch})
	honest.untilItRecordsNoMore()
	w.trade(2)
	if r := report(); r.Removed != 1 || r.Final != 0 {
		t.Fatalf("%+v", r)
	}
	require.Subset(t, honest.segments(), waiting, "nothing else has those blocks")
	w.until("it has let go of that room", func() bool { return ballast.Bytes() == 0 })
}
