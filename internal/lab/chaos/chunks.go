package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// withheldChunks lets the sequencers reach only one validator, so the others must get every chunk from it.
func (s *strike) withheldChunks() error {
	only := s.shuffled(deploy.Ledger)[0].Name
	s.note = "from all but " + only
	apart := func(a, b string) bool {
		return strings.HasPrefix(a, string(deploy.Sequencer)) && isLedger(b) && b != only
	}
	return s.harm(harm{cut: true}, func(from, to string) bool { return apart(from, to) || apart(to, from) })
}

// rivalChunks is a second holder of the operator's key. In each block it gives one validator
// an empty chunk for a number that the sequencers are about to use, which can never be posted.
// Every few blocks it gives all of them one that can, and that races the sequencers' own.
func (s *strike) rivalChunks() error {
	const racesEvery = 4
	key, err := s.cluster.Operator()
	if err != nil {
		return err
	}
	up, err := ledgerclient.New(s.cluster.Genesis, s.cluster.Ledger)
	if err != nil {
		return err
	}
	defer up.Close()
	up.Statuses(s.ctx)
	from, held, racing := up.Tip().Height+1, 0, map[merkle.Hash]uint64{}
	for turn, end := 0, time.Now().Add(s.hold); time.Now().Before(end) && clock.Sleep(s.ctx, s.cluster.Genesis.BlockTime()); turn++ {
		cursors, err := up.Cursors(s.ctx)
		if err != nil {
			continue
		}
		rival := &ledger.Chunk{Number: cursors.NextChunk + 1 + s.random.Uint64N(64), Prev: merkle.Hash{byte(turn), 1}}
		nodes := s.random.Perm(up.Nodes())[:1]
		if turn%racesEvery == 0 {
			rival, nodes = &ledger.Chunk{Number: cursors.NextChunk, Prev: merkle.Hash(cursors.LastChunkHash)}, s.random.Perm(up.Nodes())
			racing[rival.Hash()] = rival.Number
		}
		data := rival.Data()
		for _, node := range nodes {
			if answer, _ := up.Upload(s.ctx, node, data.Sign(key, s.chain), data); answer.Code == ledgerclient.Held {
				held++
			}
		}
	}
	posted, err := countWinners(s.ctx, up, from, racing)
	s.result.rivalsPosted += posted
	s.note = fmt.Sprintf("validators took %d copies, and %d were posted", held, posted)
	return err
}

// countWinners follows the ledger until it has given the numbers of all the racing chunks, to them or to others.
func countWinners(ctx context.Context, up *ledgerclient.Client, from uint64, racing map[merkle.Hash]uint64) (won int, _ error) {
	if len(racing) == 0 {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	last, decided := slices.Max(slices.Collect(maps.Values(racing))), errors.New("every race is decided")
	err := up.Follow(ctx, from, func(b ledgerclient.Block) error {
		for _, d := range b.Data {
			if racing[d.Hash] != 0 {
				won++
			}
			if d.Number >= last {
				return decided
			}
		}
		return nil
	})
	if !errors.Is(err, decided) {
		return won, fmt.Errorf("waiting for chunk %d: %w", last, err)
	}
	return won, nil
}

// lostCopies empties as many validators' disks as may be faulty, at one moment, with their receipts outstanding.
func (s *strike) lostCopies() error {
	nodes := s.shuffled(deploy.Ledger)
	nodes = nodes[:len(nodes)-s.cluster.Genesis.Quorum()]
	for _, node := range nodes {
		node.Pause()
	}
	for _, node := range nodes {
		if err := node.Wipe(); err != nil {
			return err
		}
	}
	return Crash(s.ctx, s.hold/4, nodes...)
}
