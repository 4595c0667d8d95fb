package comet

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

func TestGuard(t *testing.T) {
	const s = time.Second
	type step struct {
		at               time.Duration
		height, tip      int64
		idle             time.Duration
		answered, voting int
		want             verdict
	}
	for name, c := range map[string]struct {
		steps []step
		fence int64
	}{
		"no quorum, however long":     {[]step{{0, 9, 9, 0, 3, 0, holdAll}, {99 * s, 9, 9, 99 * s, 3, 0, holdAll}}, 0},
		"a ledger that moves":         {[]step{{0, 9, 50, 0, 6, 6, aboveFence}, {s, 51, 51, 0, 6, 6, aboveFence}}, 52},
		"all restart at once":         {[]step{{0, 9, 9, 0, 6, 0, needed}}, 11},
		"two missing, however long":   {[]step{{0, 9, 9, 0, 4, 4, holdAll}, {99 * s, 9, 9, 99 * s, 4, 4, holdAll}}, 0},
		"needed, with one missing":    {[]step{{0, 9, 9, 0, 5, 4, holdAll}, {s, 9, 9, s, 5, 4, holdAll}, {2 * s, 9, 9, 2 * s, 5, 4, needed}}, 11},
		"an old chain needs a quorum": {[]step{{time.Hour, 0, 9, 0, 5, 4, holdAll}, {time.Hour + 2*s, 9, 9, 0, 5, 4, needed}}, 11},
		"needed, but behind":          {[]step{{0, 9, 50, 9 * s, 6, 4, aboveFence}, {s, 50, 50, 0, 6, 4, needed}}, 52},
		"a late peer has the ledger":  {[]step{{0, 0, 0, 0, 5, 0, holdAll}, {s, 0, 50, s, 6, 0, aboveFence}}, 52},
		"voters that make no block":   {[]step{{0, 9, 9, 9 * s, 6, 6, aboveFence}, {6 * s, 9, 9, 15 * s, 6, 6, needed}}, 11},
		"the quorum is lost again":    {[]step{{0, 9, 9, 0, 6, 6, aboveFence}, {9 * s, 9, 9, 9 * s, 3, 3, aboveFence}}, 11},
		"the grace starts over":       {[]step{{0, 9, 9, 0, 5, 0, holdAll}, {s, 9, 9, 0, 3, 0, holdAll}, {2 * s, 9, 9, 0, 5, 0, holdAll}}, 0},
	} {
		start := time.Now()
		g := guard{peers: 6, quorum: 5, overdue: 6 * s}
		for i, x := range c.steps {
			if got := g.decide(survey{start.Add(x.at), x.height, x.tip, x.idle, x.answered, x.voting, 0, 0}); got != x.want {
				t.Errorf("%s, step %d: verdict %d, want %d", name, i, got, x.want)
			}
		}
		if g.fence != c.fence {
			t.Errorf("%s: the fence is %d, want %d", name, g.fence, c.fence)
		}
	}
}

func TestTooManyNodesInDoubtNeedWordFromEveryValidator(t *testing.T) {
	for _, c := range []struct {
		validators, quorum, answered, inDoubt int
		want                                  verdict
	}{
		{7, 5, 4, 1, holdAll}, {7, 5, 5, 1, needed}, {7, 5, 4, 2, holdAll}, {7, 5, 4, 3, holdAll}, {7, 5, 5, 2, holdAll}, {7, 5, 5, 3, holdAll}, {7, 5, 6, 6, needed},
		{5, 4, 3, 1, needed}, {5, 4, 3, 2, holdAll}, {5, 4, 3, 3, holdAll}, {4, 3, 2, 1, needed}, {4, 3, 2, 2, holdAll},
	} {
		for _, tip := range []int64{0, 9} {
			g := guard{peers: c.validators - 1, quorum: c.quorum}
			s := survey{now: time.Now(), height: tip, tip: tip, answered: c.answered, inDoubt: c.inDoubt}
			g.decide(s)
			s.now = s.now.Add(time.Hour)
			if got := g.decide(s); got != c.want {
				t.Errorf("%+v, after block %d: verdict %d", c, tip, got)
			}
		}
	}
}

var testKey = ed25519.GenPrivKeyFromSecret([]byte("signer"))

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newSigner(t *testing.T) *signer {
	return must(openSigner(filepath.Join(t.TempDir(), "signed"), testKey, "chain"))
}

func voteAt(p position) *cmtproto.Vote {
	return &cmtproto.Vote{
		Height: p.Height, Round: p.Round, Type: cmtproto.SignedMsgType(p.Step),
		Timestamp: time.Now(), ValidatorAddress: testKey.PubKey().Address(),
	}
}

func (s *signer) try(p position) error {
	if p.Step == stepProposal {
		return s.SignProposal("chain", &cmtproto.Proposal{Height: p.Height, Round: p.Round})
	}
	return s.SignVote("chain", voteAt(p))
}

func TestAKeySignsEachStepOnceAcrossRestarts(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 1)), newSigner(t)
	var last position
	count := 0
	for i := range 600 {
		if i%7 == 0 {
			s = must(openSigner(s.path, testKey, "chain"))
			must(s.allow(1, noRound))
		}
		p := position{max(1, last.Height+random.Int64N(4)-2), random.Int32N(3), random.IntN(3)}
		if err := s.try(p); (err == nil) != p.after(last) {
			t.Fatalf("signing %v after %v: %v", p, last, err)
		} else if err == nil {
			last, count = p, count+1
		}
	}
	if count < 100 {
		t.Errorf("only %d were signed", count)
	}
}

func TestEveryStartIsInDoubtUntilItsFence(t *testing.T) {
	s, peer := newSigner(t), newSigner(t)
	reopen := func() { s = must(openSigner(s.path, testKey, "chain")) }
	must(peer.allow(5, noRound))
	must(0, peer.try(position{5, 0, 1}))
	must(0, s.remind(peer.last.Vote))
	if reopen(); !s.inDoubtAt(1000) {
		t.Error("a peer's reminder made the disk pass for a whole one")
	}
	s.fence.Store(7)
	if !s.inDoubtAt(7) || s.inDoubtAt(8) {
		t.Error("the doubt must end with the fence")
	}
	must(s.allow(8, noRound))
	must(0, s.try(position{8, 0, 1}))
	if reopen(); !s.inDoubtAt(1000) {
		t.Error("a file that may be an old copy made the disk pass for a whole one")
	}
}

func TestANodeWhoseRecordIsFarAheadOfItsBlocksVouchesForNobody(t *testing.T) {
	s := newSigner(t)
	must(s.allow(1, noRound))
	must(0, s.try(position{20, 0, 1}))
	if s.setFence(7); !s.inDoubtAt(18) || s.inDoubtAt(19) {
		t.Error("the doubt must end once the node has block 18, two below its last vote")
	}
}

func TestWithheldVotesAreCastOnceAllowed(t *testing.T) {
	s := newSigner(t)
	for _, p := range []position{{5, 0, 1}, {5, 1, 0}, {5, 1, 1}, {5, 1, 2}} {
		if err := s.try(p); !errors.Is(err, errWithheld) {
			t.Fatalf("before the guard spoke, %v gave %v", p, err)
		}
	}
	if votes := must(s.allow(6, noRound)); len(votes) != 0 {
		t.Fatalf("votes below the fence were cast: %v", votes)
	}
	votes := must(s.allow(5, 2))
	if len(votes) != 2 || votes[0].Round != 1 || votes[1].Type != cmtproto.PrecommitType || votes[1].Verify("chain", testKey.PubKey()) != nil {
		t.Fatalf("got %v, want both votes of round 1", votes)
	}
	if s.try(position{5, 2, 0}) == nil || s.try(position{5, 3, 0}) != nil {
		t.Error("it must propose only after the round that its peers are in")
	}
	restarted := must(openSigner(s.path, testKey, "chain"))
	must(restarted.allow(9, 1<<30))
	if err := restarted.try(position{9, maxUnseenRounds + 1, 0}); err != nil {
		t.Errorf("a peer that lies about its round stops all proposals: %v", err)
	}
}

func TestARememberedVoteIsRepeatedAndNeverReplaced(t *testing.T) {
	before, s := newSigner(t), newSigner(t)
	must(before.allow(1, noRound))
	old := voteAt(position{5, 1, 1})
	hash := make([]byte, 32)
	old.BlockID = cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
	must(0, before.SignVote("chain", old))
	forged := *old
	forged.Height = 1000
	for _, encoded := range [][]byte{signed.Marshal(old), signed.Marshal(&forged), {0xff}, {}} {
		must(0, s.remind(encoded))
	}
	_ = s.try(position{5, 1, 1}) // now for nil, and withheld
	votes := must(s.allow(5, 1))
	if len(votes) != 1 || !votes[0].BlockID.Equals(*must(types.BlockIDFromProto(&old.BlockID))) {
		t.Errorf("got %v, want only the old vote", votes)
	}
	if err := s.try(position{5, 1, 2}); err != nil {
		t.Errorf("the next step: %v", err)
	}
}

func TestAClosedSignerLeavesItsFileAlone(t *testing.T) {
	earlier, s := newSigner(t), newSigner(t)
	must(earlier.allow(1, noRound))
	must(0, earlier.try(position{1, 0, 1}))
	s.close()
	err := s.remind(earlier.last.Vote)
	if stored := must(openSigner(s.path, testKey, "chain")).last; err == nil || stored.Vote != nil {
		t.Errorf("a reminder after the stop gave %v, and the file has %+v", err, stored.Position)
	}
}

func TestEveryStartNeedsAnHonestMemberOfEveryQuorum(t *testing.T) {
	for _, c := range []struct {
		validators, quorum, answered, inDoubt int
		waits                                 bool
	}{
		{7, 5, 4, 1, true}, {7, 5, 5, 1, false}, {7, 5, 5, 2, true}, {7, 5, 6, 7, false},
		{6, 5, 4, 1, false}, {5, 4, 3, 1, false}, {4, 3, 2, 1, false}, {1, 1, 0, 1, false},
	} {
		g := guard{peers: c.validators - 1, quorum: c.quorum}
		if got := g.mayBeLost(survey{answered: c.answered, inDoubt: c.inDoubt}); got != c.waits {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
