// Package act leads the owners of a stopped ledger through an act, which lets it go on in a new era.
//
// The first validator drafts the act from its own last block, and each of the others checks that draft and signs it.
// None trusts the drafter. Package validator checks what a disk can tell, and the owner must state the rest:
// that blocks may be lost, and every key that changes. Nodes that have signed find each other's votes when they start.
package act

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/validator"
)

// Options is what an owner wants of an act. A drafter puts it in, and a signer requires the draft to match.
type Options struct {
	// Lossy accepts that blocks after the last one kept may have existed. A Backup does so too.
	Lossy bool
	// FromGenesis accepts that those are all the blocks that the chain had.
	FromGenesis bool
	// GiveUpArchive accepts the loss of any blocks that the archive should have, and cannot give.
	GiveUpArchive bool
	// GiveUpBackup accepts the loss of blocks that a backup is known to have had.
	GiveUpBackup bool
	// Pruned says that some other node has what verifiers need of the blocks that the drafter has pruned.
	Pruned bool
	// Revoke, if set, accepts an act that ends so many keys and offices again, whatever the verifiers say. A drafter that is given 0 revokes none.
	Revoke *int
	// Backup is a tar archive to put in place first, or "-" for Input.
	Backup string
	Input  io.Reader

	// Replace gives a new key the seat of an old one.
	Replace     map[genesis.Address]genesis.Address
	Add, Remove []genesis.Address
	// PostingKey is the key that posts chunks from then on. If zero, it stays.
	PostingKey genesis.Address
	Move       Move

	// Challengers are client ports. The second block after a restore waits for one of these, or of those in node.toml.
	Challengers []string
	// Handovers may show eras that no disk remembers.
	Handovers []era.Handover

	// Say, which may be nil, is told what is found. Ask returns the owner's answer; if it is nil, the options alone decide.
	Say func(format string, args ...any)
	Ask func(question string) (string, error)
	// Log may be nil. Hooks is for tests.
	Log   *slog.Logger
	Hooks validator.Hooks
}

func (o Options) say(format string, args ...any) {
	if o.Say != nil {
		o.Say(format, args...)
	}
}

func (o Options) lossy() bool { return o.Lossy || o.Backup != "" }

// restores reports whether a home drafts a lossy act, given why it cannot vouch for its last block.
func (o Options) restores(mayLose error) bool {
	return o.lossy() || o.Ask != nil && errors.Is(mayLose, validator.ErrMayLose)
}

// ErrRunning means that the other validators are making blocks.
var ErrRunning = errors.New("the ledger is making blocks, so it needs no act")

// ErrEnough means that a validator cannot sign an act, and need not.
var ErrEnough = errors.New("this validator has voted for a later block, but enough others have signed that it was never decided")

// Outcome is an act, as far as it has been signed.
type Outcome struct {
	Act        *era.Act
	Signatures int
	// Lacks says whose votes it still needs, and is nil if it has enough.
	Lacks error
}

// One signs the act in file for the node in home. If there is no such file, it drafts the act first.
func One(ctx context.Context, home, file string, o Options) (Outcome, error) {
	draft, err := readDraft(file)
	if err != nil {
		return Outcome{}, err
	}
	s, err := open(ctx, home, o)
	if err != nil {
		return Outcome{}, err
	}
	defer s.close()
	if err := s.askPeers(ctx, o); err != nil {
		return Outcome{}, err
	}
	var kept uint64
	if draft != nil && len(draft.Acts) > 0 {
		kept = draft.Act().Cut.Height // which is checked below
	}
	if err := s.reclaim(ctx, o, kept); err != nil {
		return Outcome{}, err
	}
	if draft == nil {
		if draft, err = s.draft(ctx, o, s.Lossless(s.State().Height()), s.Pruned(ctx)); err != nil {
			return Outcome{}, err
		}
	} else if len(draft.Acts) > 0 && draft.Act().Kind == era.Restore {
		s.askSurvivors(ctx, kept, o)
	}
	checked, err := s.Check(draft)
	if errors.Is(err, validator.ErrStranger) { // it can still draft, since nobody trusts a drafter
		return Outcome{}, cmp.Or(writeDraft(file, draft), err)
	}
	if err == nil && !checked.Signed && draft.Act().Kind == era.Resume {
		err = s.vouch(checked)
	}
	if err == nil && !checked.Signed {
		err = s.consent(checked, o)
	}
	if err == nil {
		err = writeDraft(file, draft) // so that a file that cannot be written binds nobody
	}
	if err == nil {
		err = s.Offer(checked, o.Challengers)
	}
	if err == nil {
		err = writeDraft(file, draft)
	}
	return outcome(checked), err
}

func outcome(c validator.Checked) Outcome {
	if c.Draft == nil {
		return Outcome{}
	}
	signatures, lacks := c.Signatures()
	return Outcome{Act: c.Act(), Signatures: signatures, Lacks: lacks}
}

// vouch says why the home cannot sign an act that loses nothing. If that has enough signers, they can no longer finish a block.
func (s *signer) vouch(c validator.Checked) error {
	err := s.Lossless(c.Act().Cut.Height)
	if _, lacks := c.Signatures(); lacks == nil && errors.Is(err, validator.ErrPrecommitted) {
		return ErrEnough
	}
	return s.explain(err)
}

// All is [One] for an owner who has every validator's home on one machine. It drafts in the home that has most blocks.
func All(ctx context.Context, homes []string, o Options) (*era.Act, error) {
	if o.Backup == "-" {
		return nil, errors.New("a backup for several homes must be a file")
	}
	var all []*signer
	var drafter *signer
	for _, home := range homes {
		s, err := open(ctx, home, o)
		if errors.Is(err, errNoKey) {
			o.say("%v; it does not sign.", err)
			continue
		} else if err != nil {
			return nil, err
		}
		defer s.close()
		if all = append(all, s); drafter == nil || s.State().Height() > drafter.State().Height() {
			drafter = s
		}
	}
	if drafter == nil {
		return nil, errors.New("no home has a validator's key")
	}
	for _, s := range all {
		if err := drafter.Learn(s.Handovers()...); err != nil {
			return nil, err
		}
	}
	if err := drafter.askPeers(ctx, o); err != nil {
		return nil, err
	}
	known, pruned := drafter.Handovers(), drafter.Pruned(ctx)
	for _, s := range all {
		pruned = min(pruned, s.Pruned(ctx))
		if err := s.reclaim(ctx, o, drafter.State().Height(), known...); err != nil {
			return nil, err
		}
		if s.State().Height() > drafter.State().Height() {
			drafter = s
		}
	}
	willing, why := vouching(all, drafter)
	draft, err := drafter.draft(ctx, o, why, pruned)
	if err != nil {
		return nil, err
	}
	if draft.Act().Kind == era.Restore {
		willing = all
	}
	return draft.Act(), signAll(willing, drafter, draft, o)
}

// vouching returns the homes that can sign an act that loses nothing, and why they are too few, if they are.
//
// A reader gets a block only from a node that has saved it. So if every validator's disk is here, is whole,
// and lacks the next block, then nobody has that block, whoever has voted for it.
func vouching(all []*signer, drafter *signer) (willing []*signer, why error) {
	members, cut := drafter.Newest.Validators, drafter.State().Height()
	var whole, sure era.Set
	for _, s := range all {
		err := s.Lossless(cut)
		if err == nil {
			sure = append(sure, s.Key())
		} else if why == nil || errors.Is(why, validator.ErrPrecommitted) {
			why = fmt.Errorf("%s: %w", s.home, err)
		}
		if err == nil || errors.Is(err, validator.ErrPrecommitted) {
			whole = append(whole, s.Key())
		}
	}
	if len(members.Without(whole)) == 0 {
		sure = whole
	}
	for _, s := range all {
		if sure.Has(s.Key()) {
			willing = append(willing, s)
		}
	}
	if len(members.Within(sure)) >= members.Quorum() {
		return willing, nil
	}
	return willing, why
}

// signAll binds no home until it is known that enough will sign.
func signAll(willing []*signer, drafter *signer, draft *validator.Draft, o Options) error {
	own, err := drafter.Check(draft)
	if err != nil && !errors.Is(err, validator.ErrStranger) {
		return err
	}
	checked := map[*signer]validator.Checked{}
	var voters era.Set
	for _, s := range willing {
		c, err := s.Check(draft)
		if errors.Is(err, validator.ErrStranger) {
			o.say("%s: %v; it does not sign.", s.home, err)
			continue
		} else if err != nil {
			return fmt.Errorf("%s: %w", s.home, err)
		}
		checked[s], voters = c, append(voters, s.Key())
	}
	if err := draft.Act().Lacks(own.Signers, voters); err != nil {
		return fmt.Errorf("too few homes can sign: %w", err)
	}
	if err := drafter.consent(own, o); err != nil {
		return err
	}
	for range 2 { // the second time, each is given all the votes
		for s, c := range checked {
			if err := s.Sign(c, o.Challengers); err != nil {
				return fmt.Errorf("%s: %w", s.home, err)
			}
		}
	}
	return nil
}

// Look puts any backup in place, says what the home holds, and signs nothing. It returns [ErrRunning] if no act is needed.
func Look(ctx context.Context, home string, o Options) error {
	s, err := open(ctx, home, o)
	if err != nil {
		return err
	}
	defer s.close()
	return s.askPeers(ctx, o)
}

// Finish has the node in home help to decide the block at height when it starts, and then wait for an act.
func Finish(ctx context.Context, home string, height uint64, o Options) error {
	s, err := open(ctx, home, o)
	if err != nil {
		return err
	}
	defer s.close()
	return s.Finish(height)
}

// draft makes an act that loses nothing, unless the owner says otherwise or there is a reason why not. No home here has the blocks through pruned.
func (s *signer) draft(ctx context.Context, o Options, mayLose error, pruned uint64) (*validator.Draft, error) {
	if !o.lossy() && s.State().Height() == 0 && !s.Newest.Validators.Has(s.Key()) {
		return nil, errors.New("this node has a new key and no block, so it cannot draft; draft on a validator that has its own disk, and sign here afterwards")
	}
	kind := era.Resume
	if o.restores(mayLose) {
		kind = era.Restore
		s.askSurvivors(ctx, s.State().Height(), o)
		if err := s.checkFollowed(pruned, o); err != nil {
			return nil, err
		}
	} else if mayLose != nil {
		return nil, s.explain(mayLose)
	}
	d, err := s.Draft(kind)
	if err != nil {
		return nil, err
	}
	a := d.Act()
	if a.Validators, err = o.validators(a.Validators); err != nil {
		return nil, err
	}
	if o.PostingKey != (genesis.Address{}) {
		a.Operator = o.PostingKey
	}
	if kind == era.Restore {
		s.endRights(d.Acts, o)
	}
	a.Move, err = o.Move.draft(s.State())
	return d, err
}

// explain adds what to do about a reason why an act may lose something.
func (s *signer) explain(mayLose error) error {
	switch next := s.State().Height() + 1; {
	case errors.Is(mayLose, validator.ErrPrecommitted):
		return fmt.Errorf("%w. To lose nothing, run `quayside act --finish %d --home HOME` on each validator and start them; "+
			"once they have that block, stop them and draft anew. If they cannot decide it, draft with --lossy", mayLose, next)
	case errors.Is(mayLose, validator.ErrMayLose):
		return fmt.Errorf("%w. If more than two thirds of the validators have their own disks, only those need sign. Otherwise draft with --lossy", mayLose)
	}
	return mayLose
}

func date(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05 UTC") }

func isMissing(err error) bool { return errors.Is(err, os.ErrNotExist) }
