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
const maxVotesBytes = 128 << 10

var pledgeFormat = disk.Format{Name: "ledgerpledge", Version: 1}

// pledge is the last act that a key has signed. From then on it signs nothing under a lower number.
//
// An act that loses nothing may turn out to lack signers, because some have precommitted to the next block. All are then
// needed to finish that block, but a vote cannot be taken back: somebody may hold enough others. So a key first only
// offers its vote, which opens no era, and casts it once enough keys have offered theirs.
type pledge struct {
	// Acts ends with that one, which has the votes that this node has seen.
	Acts           []era.Act
	Signers, Opens era.Era
	// Complete says that those votes are enough.
	Complete bool
	// Challengers are waited for beside those of the configuration.
	Challengers []string

	Offers []era.Vote `json:",omitempty"`
	// Withheld says that the key has only offered its vote. It may then go back to the Earlier pledge, which may be nil.
	Withheld bool    `json:",omitempty"`
	Earlier  *pledge `json:",omitempty"`
}

// offerFor returns what an offer is a vote for. It names the act, and is of a kind that opens no era.
func offerFor(a *era.Act, offers []era.Vote) *era.Act {
	return &era.Act{Kind: era.Founding, Chain: a.Chain, Nonce: a.Hash(), Validators: a.Validators, Votes: offers}
}

// lacks says whose votes or offers the act still needs.
func (p *pledge) lacks() error { return lacks(p.act(), p.Signers, p.Offers) }

func lacks(a *era.Act, signers era.Era, offers []era.Vote) error {
	return a.Lacks(signers, append(a.Voters(), offerFor(a, offers).Voters()...))
}

// cast returns the pledge with the node's own vote.
func (n *node) cast(p *pledge) *pledge {
	p = p.with([]era.Vote{p.act().Vote(n.key, uint64(n.hooks.Now().UnixMilli()))})
	p.Withheld, p.Earlier = false, nil
	return p
}

// keepPledge puts a pledge on the disk, before anyone can see its votes. It may be nil.
func (n *node) keepPledge(p *pledge) (err error) {
	if p == nil {
		err = errors.Join(disk.Remove(n.disk.pledgeFile()), disk.SyncDir(n.disk.consensus()))
	} else {
		err = writeJSON(pledgeFormat, n.disk.pledgeFile(), p)
	}
	if err == nil {
		n.eras.pledged.Store(p)
	}
	return err
}

func (p *pledge) act() *era.Act { return &p.Acts[len(p.Acts)-1] }

// with returns the pledge with those of the votes and offers that count and are new.
func (p pledge) with(votes []era.Vote) *pledge {
	p.Acts = slices.Clone(p.Acts)
	addVotes(p.act(), p.Signers, votes)
	offered := offerFor(p.act(), p.Offers)
	addVotes(offered, p.Signers, votes)
	p.Offers = offered.Votes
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
		votes = slices.Concat(p.act().Votes, p.Offers)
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
	if before.Complete || len(p.act().Votes)+len(p.Offers) == len(before.act().Votes)+len(before.Offers) {
		return nil
	}
	if p.Withheld && p.lacks() == nil {
		p = n.cast(p)
	}
	if err := n.keepPledge(p); err != nil {
		return err
	}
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
