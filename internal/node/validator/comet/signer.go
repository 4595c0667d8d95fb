package comet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// maxUnseenRounds caps how many rounds past its last known vote a node refrains
// from proposing on a peer's word, so that a lying peer cannot stop all proposals.
const maxUnseenRounds = 16

var (
	signerFormat = disk.Format{Name: "ledgersigned", Version: 1}
	errWithheld  = errors.New("this key may have signed that step already")
)

// A position is a step of consensus. A key signs each at most once, in order.
type position struct {
	Height int64
	Round  int32
	Step   int // stepProposal, or 1 for a prevote and 2 for a precommit
}

const (
	stepProposal = 0
	noRound      = -1
)

func votePosition(vote *cmtproto.Vote) position {
	return position{vote.Height, vote.Round, int(vote.Type)}
}

func (p position) after(q position) bool {
	return cmp.Or(cmp.Compare(p.Height, q.Height), cmp.Compare(p.Round, q.Round), cmp.Compare(p.Step, q.Step)) > 0
}

// lastSigned is the content of the signer's file.
type lastSigned struct {
	Position position
	Vote     []byte // if that was a vote: a tendermint.types.Vote
	// Lock is the last precommit for a block. See [signer.bound].
	Lock []byte `json:",omitempty"`
	// Forgot says that this disk is known to have lost something, and that the key has not signed since.
	Forgot bool `json:",omitempty"`
}

// signer holds the validator's key. It records a position on disk before it
// lets the signature out, and signs nothing below the height that the guard allows.
type signer struct {
	key       crypto.PrivKey
	chainName string
	path      string
	observer  func(height int64, round int32, step int) // may be nil
	from      atomic.Int64                              // the lowest height at which it signs
	// fence is the last height of which the disk may have forgotten something.
	fence atomic.Int64
	// paused, which may be nil, is [Config.Paused].
	paused func(height int64) bool
	// date, which may be nil, is [Engine.voteDate].
	date func() time.Time
	// forgetful is last.Forgot, for those who must not wait for the disk.
	forgetful atomic.Bool
	locks     locks
	// mark is nil unless the ledger has a size at which it matters. Whole says that the record is known to have forgotten nothing.
	mark  *mark
	whole atomic.Bool
	// lostBlock is the height at which the key's last prevote was for a lock that consensus does not hold, or 0.
	lostBlock atomic.Int64

	mu     sync.Mutex
	last   lastSigned
	closed bool
	// mayHaveProposed is the last proposal that is not to be signed, though no vote follows it.
	mayHaveProposed position
	// withheld holds the refused votes of the latest round. Consensus asks for
	// a vote once, and would wait for ever if the ledger needed that one.
	withheld []cmtproto.Vote
}

func openSigner(path string, key crypto.PrivKey, chainName string) (*signer, error) {
	s := &signer{key: key, chainName: chainName, path: path}
	s.hold()
	content, err := signerFormat.ReadBytes(path)
	if errors.Is(err, os.ErrNotExist) {
		s.last.Forgot = true
		s.forgetful.Store(true)
		return s, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, &s.last); err != nil {
		return nil, fmt.Errorf("%s: %w: %w", path, disk.ErrDamaged, err)
	}
	s.forgetful.Store(s.last.Forgot)
	return s, nil
}

// close leaves the file to the node's next run. CometBFT stops without waiting for its links, which may still call remind.
func (s *signer) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
}

// hold lets the key sign nothing until [signer.allow].
func (s *signer) hold() {
	s.from.Store(math.MaxInt64)
	s.fence.Store(math.MaxInt64)
}

// setFence ends the doubt above a height. Peers then take it that the key has signed nothing far above the
// node's last block. So a node that has kept its record and lost its blocks stays in doubt until it has those.
func (s *signer) setFence(height int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fence.Store(max(height, s.last.Position.Height-fenceBlocks))
}

// allowed reports whether the guard lets the key sign at height.
func (s *signer) allowed(height int64) bool { return height >= s.from.Load() }

func (s *signer) pausedAt(height int64) bool { return s.paused != nil && s.paused(height) }

func (s *signer) signsAt(height int64) bool { return s.allowed(height) && !s.pausedAt(height) }

func (s *signer) inDoubtAt(height int64) bool { return height <= s.fence.Load() }

func (s *signer) forgot() bool { return s.forgetful.Load() }

func (s *signer) GetPubKey() (crypto.PubKey, error) { return s.key.PubKey(), nil }

func (s *signer) SignProposal(_ string, proposal *cmtproto.Proposal) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := position{proposal.Height, proposal.Round, stepProposal}
	if !s.signsAt(at.Height) || !at.after(s.last.Position) || !at.after(s.mayHaveProposed) {
		return errWithheld
	}
	if err := s.spend(lastSigned{Position: at, Lock: s.last.Lock}); err != nil {
		return err
	}
	var err error
	proposal.Signature, err = s.key.Sign(types.ProposalSignBytes(s.chainName, proposal))
	return err
}

func (s *signer) SignVote(_ string, vote *cmtproto.Vote) error {
	if s.date != nil && isLock(vote) {
		vote.Timestamp = s.date() // consensus takes that back with the signature
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.signsAt(vote.Height) {
		if lock := s.bound(vote); lock != nil && !s.locks.released(lock, vote.Round) {
			s.lostBlock.Store(vote.Height)
			return s.prevoteFor(lock, *vote)
		}
		if vote.Type == cmtproto.PrevoteType {
			s.lostBlock.Store(0)
		}
		return s.signVote(vote)
	}
	if len(s.withheld) > 0 && (s.withheld[0].Height != vote.Height || s.withheld[0].Round != vote.Round) {
		s.withheld = nil
	}
	s.withheld = append(s.withheld, *vote)
	return errWithheld
}

func (s *signer) signVote(vote *cmtproto.Vote) error {
	if !votePosition(vote).after(s.last.Position) {
		return errWithheld
	}
	done := *vote
	var err error
	if done.Signature, err = s.key.Sign(types.VoteSignBytes(s.chainName, vote)); err != nil {
		return err
	}
	if err := s.spend(lastSigned{Position: votePosition(vote), Vote: signed.Marshal(&done), Lock: s.lockAfter(&done)}); err != nil {
		return err
	}
	vote.Signature = done.Signature
	return nil
}

// spend uses up a position for a new signature.
func (s *signer) spend(last lastSigned) error {
	err := s.record(last)
	if at := last.Position; err == nil && s.observer != nil {
		s.observer(at.Height, at.Round, at.Step)
	}
	return err
}

// record also syncs the file's directory, which the consensus log shares. So the
// log's files are on disk by name too, before anything is signed on their strength.
func (s *signer) record(last lastSigned) error {
	if s.closed {
		return os.ErrClosed
	}
	content, err := json.Marshal(last)
	if err == nil {
		err = signerFormat.WriteBytes(s.path, content)
	}
	if err != nil {
		return err
	}
	s.last = last
	s.forgetful.Store(last.Forgot)
	return s.leaveMark()
}

// remind takes in a vote that a peer says this key has signed. A false one is ignored.
func (s *signer) remind(encoded []byte) error {
	var vote cmtproto.Vote
	if vote.Unmarshal(encoded) != nil {
		return nil
	}
	if _, err := decodeVote(&vote); err != nil || !s.key.PubKey().VerifySignature(types.VoteSignBytes(s.chainName, &vote), vote.Signature) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.last
	known.Lock = s.lockAfter(&vote)
	if at := votePosition(&vote); at.after(known.Position) {
		known.Position, known.Vote, known.Forgot = at, encoded, true
	} else if bytes.Equal(known.Lock, s.last.Lock) {
		return nil
	}
	return s.record(known)
}

// allow lets the key sign from height on, but propose at that height only after
// the given round. It returns the votes that consensus must now be given: the
// last one signed, which a crash may have kept from going out, and those withheld.
func (s *signer) allow(height int64, peersRound int32) ([]*types.Vote, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.from.Store(min(height, s.from.Load()))
	var known int32
	var due []cmtproto.Vote
	if s.last.Position.Height == height {
		known = s.last.Position.Round
		if last := new(cmtproto.Vote); s.last.Vote != nil && last.Unmarshal(s.last.Vote) == nil {
			due = append(due, *last)
		}
	}
	s.mayHaveProposed = position{height, min(peersRound, known+maxUnseenRounds), stepProposal}
	return s.signWithheld(due)
}

// resume returns the votes that a pause has kept back, if it is over.
func (s *signer) resume() ([]*types.Vote, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.leaveMark(); err != nil {
		return nil, err
	}
	return s.signWithheld(nil)
}

// signWithheld returns the votes that are due, and after them the withheld ones that may now be signed.
func (s *signer) signWithheld(due []cmtproto.Vote) ([]*types.Vote, error) {
	var withheld []cmtproto.Vote
	if len(s.withheld) > 0 && s.signsAt(s.withheld[0].Height) {
		withheld, s.withheld = s.withheld, nil
	}
	for _, vote := range withheld {
		if lock := s.bound(&vote); lock != nil {
			vote.BlockID = lock.BlockID
		}
		if err := s.signVote(&vote); err == nil {
			due = append(due, vote)
		} else if !errors.Is(err, errWithheld) {
			return nil, err
		}
	}
	votes := make([]*types.Vote, len(due))
	for i := range due {
		var err error
		if votes[i], err = decodeVote(&due[i]); err != nil {
			return nil, err
		}
	}
	return votes, nil
}

func decodeVote(message *cmtproto.Vote) (*types.Vote, error) {
	vote, err := types.VoteFromProto(message)
	if err != nil {
		return nil, err
	}
	return vote, vote.ValidateBasic()
}
