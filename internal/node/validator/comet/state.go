package comet

import (
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// CometBFT normally keeps a database of its own state. Here each era is a chain of its own, in which validators and
// parameters never change and transactions have no results, so that state follows
// from the last block and the application's hash. Nothing is stored that
// could disagree with the blocks after a crash.

// stateAfter returns CometBFT's state after the block last, which is nil before the era's first. That one is dated founded.
func stateAfter(founded time.Time, v *signed.Validators, last *types.BlockMeta, appHash merkle.Hash) sm.State {
	params := *types.DefaultConsensusParams()
	params.Block.MaxBytes = int64(v.MaxBlockBytes)
	params.Evidence.MaxBytes = 0
	s := sm.State{
		Version:                          sm.InitStateVersion,
		ChainID:                          v.ChainName,
		InitialHeight:                    firstOf(v),
		LastBlockTime:                    founded.UTC(),
		LastValidators:                   types.NewValidatorSet(nil),
		LastHeightValidatorsChanged:      firstOf(v),
		ConsensusParams:                  params,
		LastHeightConsensusParamsChanged: firstOf(v),
		LastResultsHash:                  sm.TxResultsHash(nil),
		AppHash:                          appHash[:],
	}
	if last != nil {
		s.LastBlockHeight, s.LastBlockID, s.LastBlockTime = last.Header.Height, last.BlockID, last.Header.Time
		s.LastValidators = validatorsAt(v, s.LastBlockHeight)
		s.LastResultsHash = sm.TxResultsHash(emptyResults(last.NumTxs))
	}
	next := max(s.LastBlockHeight+1, s.InitialHeight)
	s.Validators, s.NextValidators = validatorsAt(v, next), validatorsAt(v, next+1)
	return s
}

func firstOf(v *signed.Validators) int64 { return int64(v.Era.First) }

// foundedAt returns the date of an era's first block, given the last block of the era before, if any.
// CometBFT needs all to know it beforehand. It is about when that block was decided, as in any other header.
func foundedAt(g *genesis.Genesis, before *signed.Record) time.Time {
	if before == nil {
		return g.Created
	}
	return before.Block.Time.Add(g.BlockTime())
}

// validatorsAt returns the set with its proposer for round 0 of height. With equal
// votes, the turns repeat after every validator has had one.
func validatorsAt(v *signed.Validators, height int64) *types.ValidatorSet {
	set := v.Set()
	for range (height - firstOf(v)) % int64(set.Size()) {
		set.IncrementProposerPriority(1)
	}
	return set
}

func emptyResults(count int) []*abci.ExecTxResult {
	results := make([]*abci.ExecTxResult, count)
	for i := range results {
		results[i] = &abci.ExecTxResult{}
	}
	return results
}

// derivedStore stands in for the database of CometBFT's state.
type derivedStore struct {
	sm.Store   // nil: executing a block calls nothing but the methods below
	validators *signed.Validators
}

func (s derivedStore) LoadValidators(height int64) (*types.ValidatorSet, error) {
	return validatorsAt(s.validators, height), nil
}

func (derivedStore) Save(sm.State) error { return nil }

func (derivedStore) SaveFinalizeBlockResponse(int64, *abci.ResponseFinalizeBlock) error { return nil }

// witness reports a validator that signs twice. The ledger has no stake to slash,
// so the evidence goes to the operator and not into blocks.
type witness struct {
	sm.EmptyEvidencePool
	report func(a, b *types.Vote)
}

func (w witness) ReportConflictingVotes(a, b *types.Vote) { w.report(a, b) }
