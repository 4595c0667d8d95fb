package comet

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// App is what consensus decides blocks for. Its methods, Progress and Urgent apart, run one at a time and hold up consensus.
type App interface {
	// Propose returns the transactions of this validator's block in that round.
	Propose(round int32) [][]byte
	// Check says why txs cannot be the next block, if they cannot.
	Check(txs [][]byte) error
	// Save puts a decided block on the disk. Peers hear of it only afterwards. An error stops the node.
	Save(Block) error
	// Apply runs the block that has just been saved. An error stops the node.
	Apply(Decided) error
	// Progress describes the last block applied.
	Progress() Progress
	// Urgent reports whether a transaction waits that a faulty proposer could harm by leaving it out of the next block.
	Urgent() bool
}

// Decided is a block as the application runs it.
type Decided struct {
	Txs [][]byte
	// Time is the validators' median clock when they decided the block before.
	Time time.Time
	// Ours says that this validator proposed it.
	Ours bool
	// PriorRound is the round that decided the block before.
	PriorRound int32
}

// Progress is how far an application has come.
type Progress struct {
	Height int64
	Hash   merkle.Hash
	At     time.Time // when the block was applied
	// NextStart is when the next is to start, by [Timing.NextStart].
	NextStart time.Time
	// Grace is how much longer than usual the next block's proposer is waited for.
	Grace time.Duration
}

// application is an [App] as CometBFT calls it. That is on the consensus goroutine, with its lock held.
type application struct {
	abci.BaseApplication
	*Engine
	offered *offered
}

// offered is this validator's last proposal. A block's header does not show whose it is, since a proposer can put any name there.
type offered struct {
	height int64
	txs    [][]byte
}

func (a application) PrepareProposal(context.Context, *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	a.offered.height, a.offered.txs = a.consensus.Height, a.App.Propose(a.consensus.Round)
	return &abci.ResponsePrepareProposal{Txs: a.offered.txs}, nil
}

func (a application) ProcessProposal(_ context.Context, r *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	err := errors.Join(checkDate(a.consensus.ProposalBlock, a.validators.Set(), a.now()), a.App.Check(r.Txs))
	if err != nil {
		a.Log.Warn("refused a proposed block", "height", r.Height, "cause", err)
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

func (a application) FinalizeBlock(_ context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	ours := bytes.Equal(r.ProposerAddress, a.signer.key.PubKey().Address()) &&
		r.Height == a.offered.height && slices.EqualFunc(r.Txs, a.offered.txs, bytes.Equal)
	*a.offered = offered{}
	if err := a.App.Apply(Decided{Txs: r.Txs, Time: r.Time, Ours: ours, PriorRound: r.DecidedLastCommit.Round}); err != nil {
		a.Fail(err) // CometBFT's panic would keep only its text
		return nil, err
	}
	hash := a.App.Progress().Hash
	return &abci.ResponseFinalizeBlock{TxResults: emptyResults(len(r.Txs)), AppHash: hash[:]}, nil
}

func (a application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	if err := a.planNext(a.App.Progress()); err != nil {
		a.Fail(err)
		return nil, err
	}
	return &abci.ResponseCommit{}, nil
}
