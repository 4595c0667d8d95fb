package validator

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// maxLead is how far past a signer's clock an act's number may be. A larger one would bar every later act.
const maxLead = 24 * time.Hour

// mostToFinish is how many blocks a node may lack and yet be told to finish. Nodes that stop together differ by a block or two.
// The order vouches for the disk, so it must not cover a disk that is old, or a height that was mistyped.
const mostToFinish = 4

// Why a validator will not say that an act loses nothing.
var (
	ErrMayLose      = errors.New("blocks may have been lost")
	ErrPrecommitted = errors.New("a later block may have been decided")
)

// ErrStranger means that a key has no vote on an act.
var ErrStranger = errors.New("is not a validator, and the act does not make it one")

// Stopped is the home of a node that is not running, and cannot start until it is closed. An act is signed in one.
type Stopped struct {
	n     *node
	Close func()
	// Newest is the newest era that the home knows of. Its validators sign an act.
	Newest era.Era
}

// Draft is an act on its way from signer to signer, with what a signer needs to check it.
type Draft struct {
	// Acts ends with the act. Any before it opened eras of which it keeps no block.
	Acts []era.Act `json:"acts"`
	// Header is that of the last block that it keeps, with its signatures, and Handovers lead to that block's era.
	Header    []byte         `json:"header,omitempty"`
	Handovers []era.Handover `json:"handovers,omitempty"`
	// Offers are from keys that will vote once enough others will: see [Stopped.Offer].
	Offers []era.Vote `json:"offers,omitempty"`
}

// Act returns the act itself.
func (d *Draft) Act() *era.Act { return &d.Acts[len(d.Acts)-1] }

// OpenStopped reads a node's data as a start would.
func OpenStopped(ctx context.Context, home string, cfg Config, hooks Hooks, log *slog.Logger) (*Stopped, error) {
	set, err := loadSetup(home, cfg, hooks, log)
	if err != nil {
		return nil, err
	}
	set.archive.ForCommand()
	set.archive.UnreadableAfter = 0 // or a restore would offer to give up what may be sound
	unlock, err := disk.LockDir(string(set.disk))
	if err != nil {
		return nil, fmt.Errorf("stop the node first: %w", err)
	}
	n := &node{setup: set, fail: func(error) {}, metrics: newMetrics(prometheus.NewRegistry()), peers: new(peers)}
	s := &Stopped{n: n, Close: unlock}
	if err = n.open(ctx); err == nil {
		err = s.Learn()
	}
	if err != nil {
		unlock()
		return nil, set.disk.explain(err)
	}
	return s, nil
}

// Genesis returns the chain's.
func (s *Stopped) Genesis() *genesis.Genesis { return s.n.genesis }

// Key returns the public half of the node's.
func (s *Stopped) Key() genesis.Address { return s.n.self }

// State returns the ledger's state after the node's last block.
func (s *Stopped) State() *ledger.State { return s.n.app.state }

// Last returns the height and the date of the node's last block.
func (s *Stopped) Last() (uint64, time.Time) { return uint64(s.n.store.Height()), s.n.lastDate() }

// Pruned returns the last block that the node has deleted for good, or 0 if there is none or its snapshot makes up for them.
func (s *Stopped) Pruned(ctx context.Context) uint64 {
	if s.n.store.keepsAll || s.n.checkAnchor(ctx) != 0 {
		return 0
	}
	return uint64(s.n.store.oldestHeight()) - 1
}

// SigningIDAt returns that of a block, by the eras that the home knows.
func (s *Stopped) SigningIDAt(height uint64) frame.ChainID {
	return s.n.eras.list().At(max(height, 1)).SigningID
}

// Now returns the date that the home's vote would have.
func (s *Stopped) Now() time.Time { return s.n.hooks.Now() }

// Handovers returns those that the home has.
func (s *Stopped) Handovers() []era.Handover { return s.n.eras.list().Handovers() }

// Learn keeps those of the handovers that are new, up to the first that is false.
func (s *Stopped) Learn(handovers ...era.Handover) error {
	if err := s.n.learn(handovers...); diskFailed(err) {
		return err
	}
	s.Newest = s.n.eras.list().Newest()
	if decreed := s.State().Era(); decreed.Number > s.Newest.Number {
		s.Newest = decreed
	}
	return s.n.weigh(nil)
}

// Lossless says why this validator cannot vouch that no block followed the one at cut, if it cannot.
func (s *Stopped) Lossless(cut uint64) error {
	n, next := s.n, uint64(s.n.store.Height())+1
	switch f := n.evidence.finding.Load(); {
	case f.stops(cut):
		return fmt.Errorf("%w: it has been shown a signed block %d that is not in its chain", ErrMayLose, f.header.Height)
	case len(s.Handovers()) > 0 && n.eras.list().Newest().First > cut:
		return fmt.Errorf("%w: its handovers show a block %d", ErrMayLose, n.eras.list().Newest().First)
	case !s.Newest.Validators.Has(n.self):
		return nil // a new key has signed no block, and its word adds nothing
	case n.restored:
		return fmt.Errorf("%w: its data is from a backup", ErrMayLose)
	}
	eras := []era.Era{n.eraAt(next - 1), n.eraAt(next), s.Newest}
	if p := n.eras.pledged.Load(); p != nil {
		eras = append(eras, p.Opens)
	}
	var kept bool
	var precommitted uint64
	for _, e := range eras {
		record, err := comet.ReadRecord(n.disk.consensus(), e)
		if err != nil {
			return err
		}
		kept, precommitted = kept || record.Kept, max(precommitted, record.Precommitted)
	}
	switch {
	case !kept:
		return fmt.Errorf("%w: it has no whole record of its votes, since its disk is new or old", ErrMayLose)
	case precommitted > cut+1:
		return fmt.Errorf("%w: it has voted for block %d", ErrMayLose, precommitted)
	case precommitted > cut:
		return fmt.Errorf("%w: it has cast its second vote for a block %d", ErrPrecommitted, precommitted)
	}
	return nil
}

// KeepsNothing reports whether a cut leaves nothing of what the chain had: it is at the start, or on a chain that empty disks have founded again.
func (s *Stopped) KeepsNothing(cut era.Cut) bool {
	const firstDated = 2 // block 1 has the genesis's date
	lost := s.n.evidence.finding.Load()
	if lost == nil || cut.Height != s.State().Height() {
		return cut.Height == 0
	} else if cut.Height < firstDated {
		return true
	}
	first, err := s.n.record(context.Background(), firstDated)
	return err == nil && first.Block.Time.After(lost.header.Time)
}

// Draft returns an act with no votes. It keeps every block of this node's, the newest validators and the posting key.
func (s *Stopped) Draft(kind era.Kind) (*Draft, error) {
	last, err := s.n.lastRecord()
	if err != nil {
		return nil, err
	}
	if s.n.disowns(last) {
		return nil, errors.New("an earlier act has dropped this node's last block; draft on another validator")
	}
	d := new(Draft)
	var nonce, block merkle.Hash
	if last != nil {
		d.Header, block = headerOf(last), merkle.Hash(last.Block.Hash())
	}
	d.Handovers = handoversUpTo(s.n.eras.list(), s.State().Height())
	number := max(uint64(s.n.hooks.Now().UnixMilli()), s.Newest.Number+1)
	if p := s.binding(); p != nil {
		if signed := time.UnixMilli(int64(p.Opens.Number)); signed.Sub(s.Now()) > maxLead {
			return nil, fmt.Errorf("this key signed an act that is dated %s, and this machine's clock says %s. If the clock is right now, "+
				"and no other validator signed that act, draft on another, which must have all the blocks to keep; "+
				"once the ledger runs, start this node on an empty data folder", signed.UTC().Format(time.DateTime), s.Now().UTC().Format(time.DateTime))
		}
		number = max(number, p.Opens.Number+1)
	}
	_, _ = rand.Read(nonce[:]) // it never fails
	d.Acts, err = s.State().DraftAct(kind, number, nonce, block, s.knownActs(kind))
	return d, err
}

// binding returns the pledge above which the key's next act must be numbered. An offer opens no era, so one that a wrong clock has dated is passed over.
func (s *Stopped) binding() *pledge {
	p := s.n.eras.pledged.Load()
	if p != nil && p.Withheld && time.UnixMilli(int64(p.Opens.Number)).Sub(s.Now()) > maxLead {
		return p.Earlier
	}
	return p
}

// knownActs includes one that has enough votes. Its first block may be lost, with accounts that were opened after it.
func (s *Stopped) knownActs(kind era.Kind) []era.Act {
	acts := s.n.eras.list().Acts()
	if p := s.n.pending(); p != nil && p.Complete && kind == era.Restore {
		for _, a := range p.Acts {
			if len(acts) == 0 || a.Number > acts[len(acts)-1].Number {
				acts = append(acts, a)
			}
		}
	}
	return acts
}

// Checked is a draft that a home has found no fault in, short of what only its owner can judge.
type Checked struct {
	*Draft
	// Signers is the era whose validators sign it.
	Signers era.Era
	// Kept is the last block that it keeps, if any.
	Kept era.Header
	// Signed says that this home has signed it already.
	Signed bool
}

// Check trusts nothing of the drafter's. It does not ask whether an act that claims to lose nothing is right: see [Stopped.Lossless].
func (s *Stopped) Check(d *Draft) (c Checked, err error) {
	if len(d.Acts) == 0 || d.Act().Kind != era.Resume && d.Act().Kind != era.Restore {
		return c, errors.New("it holds no act that restarts a ledger")
	}
	if err := s.Learn(d.Handovers...); err != nil {
		return c, err
	}
	a := d.Act()
	if a.Number <= s.Newest.Number {
		return c, fmt.Errorf("act %d has been used, or a later one has; remove the file, and draft a new one", a.Number)
	}
	from := s.n.eras.list().At(a.Cut.Height)
	c.Draft = d
	if c.Signers, err = from.Signers(d.Acts); err == nil {
		err = a.CheckDraft(c.Signers)
	}
	switch {
	case err != nil:
		return c, err
	case c.Signers.Number < s.Newest.Number || c.Signers.Number == s.Newest.Number && c.Signers.ID != s.Newest.ID:
		return c, fmt.Errorf("the draft knows nothing of era %d; draft on this validator instead", s.Newest.Number)
	}
	if c.Signed, err = s.checkNumber(c); err != nil {
		return c, err
	}
	if a.Cut.Height > 0 {
		if c.Kept, err = from.Header(d.Header); err != nil || c.Kept.Height != a.Cut.Height || c.Kept.Hash != a.Cut.Block {
			return c, errors.Join(fmt.Errorf("the draft does not prove that the validators signed its block %d", a.Cut.Height), err)
		}
	}
	if !c.Signers.Validators.Has(s.Key()) && !a.Validators.Has(s.Key()) {
		return c, fmt.Errorf("the key %s %w", s.Key(), ErrStranger)
	}
	return c, s.checkCut(c)
}

func (s *Stopped) checkNumber(c Checked) (signed bool, _ error) {
	a, p := c.Act(), s.binding()
	if ahead := time.UnixMilli(int64(a.Number)).Sub(s.n.hooks.Now()); ahead > maxLead {
		return false, fmt.Errorf("the act's number is a date %v past this machine's clock; check both clocks", ahead.Round(time.Minute))
	}
	signed = p != nil && p.Opens.ID == a.Hash()
	record, err := comet.ReadRecord(s.n.disk.consensus(), a.Opens(c.Signers))
	switch {
	case err != nil:
		return false, err
	case !signed && offerFor(a, c.Offers).Voters().Has(s.Key()):
		return false, fmt.Errorf("this key signed act %d before its data was replaced, or before it was told to finish a block; remove the file, and draft a new one", a.Number)
	case !signed && a.Voters().Has(s.Key()), signed && record.Exists && s.n.restored:
		return false, fmt.Errorf("this key signed act %d before its data was replaced, so the act may have been used; remove the file, and draft a new one", a.Number)
	case !signed && p != nil && a.Number <= p.Opens.Number:
		return false, fmt.Errorf("this key has signed act %d, and signs no other up to that number; draft on this validator instead", p.Opens.Number)
	}
	return signed, nil
}

// checkCut lets an act drop blocks of this node's only if the validators have signed another in place of one.
func (s *Stopped) checkCut(c Checked) error {
	cut, height := c.Act().Cut, s.State().Height()
	if cut.Height > height {
		return nil // the ledger's rules check the rest, once this node has fetched up to the cut
	}
	if cut.Height > 0 && !s.n.store.pruned(int64(cut.Height)) {
		own, err := s.n.record(context.Background(), int64(cut.Height))
		if err != nil {
			return err
		}
		if merkle.Hash(own.Block.Hash()) != cut.Block && c.Act().Kind == era.Restore {
			return nil
		} else if merkle.Hash(own.Block.Hash()) != cut.Block {
			return fmt.Errorf("%w: this node has another block %d", ErrMayLose, cut.Height)
		}
	}
	if cut.Height < height {
		return fmt.Errorf("the act keeps %d blocks, and this node has %d; remove the file, and draft on this validator instead", cut.Height, height)
	}
	return s.State().CheckAct(c.Acts)
}

// Sign adds this key's vote to the draft. Before that it binds the node, which never again signs in an earlier era.
// After a restore the node waits for the challengers at these addresses, beside those of its configuration.
func (s *Stopped) Sign(c Checked, challengers []string) error {
	return s.keep(c, s.n.cast(s.pledgeFor(c, challengers)))
}

// Offer is [Stopped.Sign] for an owner who cannot know that enough others will sign. Until they have, the vote on an act
// that loses nothing is withheld, so that [Stopped.Finish] is still possible. The running node then casts it by itself.
// So is the first vote on any act, whose number no second clock has judged yet.
func (s *Stopped) Offer(c Checked, challengers []string) error {
	p := s.pledgeFor(c, challengers)
	if p.Withheld && (p.Opens.Kind == era.Resume || len(p.act().Votes) == 0 && !s.othersOffered(p)) && p.Signers.Validators.Has(s.Key()) {
		p = p.with([]era.Vote{offerFor(p.act(), nil).Vote(s.n.key, 0)})
		if p.lacks() != nil {
			return s.keep(c, p)
		}
	}
	return s.keep(c, s.n.cast(p))
}

func (s *Stopped) othersOffered(p *pledge) bool {
	return slices.ContainsFunc(p.Offers, func(offer era.Vote) bool { return offer.Validator != s.Key() })
}

// pledgeFor returns the home's pledge with the draft's votes and offers. A new one is withheld.
func (s *Stopped) pledgeFor(c Checked, challengers []string) *pledge {
	p := s.n.eras.pledged.Load()
	if !c.Signed {
		earlier := p
		if p != nil && p.Withheld {
			earlier = p.Earlier
		}
		p = &pledge{Acts: slices.Clone(c.Acts), Signers: c.Signers, Opens: c.Act().Opens(c.Signers), Withheld: true, Earlier: earlier}
		p.act().Votes = nil // those that do not count are left out
	}
	p = p.with(slices.Concat(c.Act().Votes, c.Offers))
	p.Challengers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.Challengers, challengers))))
	return p
}

func (s *Stopped) keep(c Checked, p *pledge) error {
	if err := s.n.keepPledge(p); err != nil {
		return err
	}
	c.Act().Votes, c.Offers = p.act().Votes, p.Offers
	return errors.Join(disk.RemoveAll(s.n.disk.restoredMark()), disk.RemoveAll(s.n.disk.finishFile()), disk.SyncDir(string(s.n.disk)))
}

// Signatures returns how many keys have voted or offered to, and whose the act still needs, if anyone's.
func (c Checked) Signatures() (count int, lacking error) {
	voters, offered := c.Act().Voters(), offerFor(c.Act(), c.Offers).Voters()
	return len(voters) + len(offered.Without(voters)), lacks(c.Act(), c.Signers, c.Offers)
}

// Finish has the node help to decide the blocks up to a height, whoever is absent, and then wait for an act.
// It takes back a vote that the key has only offered.
func (s *Stopped) Finish(height uint64) error {
	last := s.State().Height()
	if height < last {
		return fmt.Errorf("this node has %d blocks, so block %d is decided; draft the act on this validator", last, height)
	} else if height > last+mostToFinish {
		return fmt.Errorf("this node has only %d blocks. If %d is the right block, finish it on the others, and start this node beside them "+
			"until it has block %d; then stop it, and run this again", last, height, height-1)
	}
	if err := s.Lossless(height); err != nil {
		return err
	}
	if p := s.n.pending(); p != nil && p.Withheld && p.Opens.Kind == era.Resume {
		if err := s.n.keepPledge(p.Earlier); err != nil {
			return err
		}
	}
	if p := s.n.pending(); p != nil && !p.Complete {
		return fmt.Errorf("this key has voted for act %d, and so signs no earlier block; start the nodes that signed it, or draft another", p.Opens.Number)
	}
	return writeJSON(finishFormat, s.n.disk.finishFile(), finishing{s.n.eraAt(height).ID, height})
}
