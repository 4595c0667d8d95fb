package validator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// maxVotesBytes bounds a peer's answer with the votes that it has gathered.
const maxVotesBytes = 64 << 10

var pledgeFormat = disk.Format{Name: "ledgerpledge", Version: 1}

// pledge is the last act that a key has signed. From then on it signs nothing under a lower number.
type pledge struct {
	// Acts ends with that one, which has the votes that this node has seen.
	Acts           []era.Act
	Signers, Opens era.Era
	// Complete says that those votes are enough.
	Complete bool
	// Challengers are waited for beside those of the configuration.
	Challengers []string
}

func (p *pledge) act() *era.Act { return &p.Acts[len(p.Acts)-1] }

// with returns the pledge with those of the votes that count and are new.
func (p pledge) with(votes []era.Vote) *pledge {
	p.Acts = slices.Clone(p.Acts)
	addVotes(p.act(), p.Signers, votes)
	p.Complete = p.act().Check(p.Signers) == nil
	return &p
}

func addVotes(a *era.Act, signers era.Era, votes []era.Vote) {
	for _, vote := range votes {
		key := vote.Validator
		if (signers.Validators.Has(key) || a.Validators.Has(key)) && !a.Voters().Has(key) && a.Counts(vote) {
			a.Votes = append(slices.Clip(a.Votes), vote)
		}
	}
}

// pledgeFile is with the record of votes, so that no backup has it.
func (d storage) pledgeFile() string { return filepath.Join(d.consensus(), "act") }

func (d storage) loadPledge() (*pledge, error) {
	p := new(pledge)
	found, err := readJSON(pledgeFormat, d.pledgeFile(), p)
	if !found || err != nil {
		return nil, err
	}
	return p, nil
}

func readJSON(format disk.Format, path string, into any) (found bool, _ error) {
	content, err := format.ReadBytes(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := json.Unmarshal(content, into); err != nil {
		return false, fmt.Errorf("%s: %w: %w", path, disk.ErrDamaged, err)
	}
	return true, nil
}

func writeJSON(format disk.Format, path string, value any) error {
	content, err := json.Marshal(value)
	if err = errors.Join(err, disk.MkdirAll(filepath.Dir(path))); err != nil {
		return err
	}
	return format.WriteBytes(path, content)
}

// pending returns the pledge, if its era is still to have a block and no later one has.
func (n *node) pending() *pledge {
	if p := n.eras.pledged.Load(); p != nil && p.Opens.Number > n.eras.list().Newest().Number {
		return p
	}
	return nil
}

// barred reports whether the act that the key has signed would drop a block of that era and height.
func (n *node) barred(e era.Era, height uint64) bool {
	p := n.pending()
	return p != nil && e.Number < p.Opens.Number && height >= p.Opens.First
}

// serveVotes lets the signers of an act gather each other's votes, so that nobody has to bring them the finished file.
func (n *node) serveVotes(w http.ResponseWriter, _ *http.Request) {
	votes := []era.Vote{}
	if p := n.eras.pledged.Load(); p != nil {
		votes = p.act().Votes
	}
	answer(w, votes)
}

// gatherVotes fails only for the disk.
func (n *node) gatherVotes(ctx context.Context, from *scouted) error {
	var votes []era.Vote
	if p := n.pending(); p == nil || p.Complete || from.get(ctx, "/v1/act", &votes) != nil {
		return nil //nolint:nilerr // a peer that is down is asked again
	}
	n.eras.writing.Lock()
	defer n.eras.writing.Unlock()
	before := n.eras.pledged.Load()
	p := before.with(votes)
	if before.Complete || len(p.act().Votes) == len(before.act().Votes) {
		return nil
	}
	if err := writeJSON(pledgeFormat, n.disk.pledgeFile(), p); err != nil {
		return err
	}
	n.eras.pledged.Store(p)
	n.eras.changed.Notify()
	return nil
}

func (s *scouted) get(ctx context.Context, path string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+path, nil)
	if err != nil {
		return err
	}
	response, err := s.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(io.LimitReader(response.Body, maxVotesBytes)).Decode(into)
}
