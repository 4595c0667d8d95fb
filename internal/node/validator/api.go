package validator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/validator/oldblocks"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

const (
	maxSubmitTxs = 1024
	// pollWait is how long a request waits for a block that is not there yet.
	pollWait = 20 * time.Second
	// maxHeaderLoads bounds the old blocks that are in memory for their headers' sake.
	maxHeaderLoads = 2
	// maxHandoverBytes is as many as one answer has.
	maxHandoverBytes = 512 << 10
)

// service is the Connect API. Its comments are in ledger.proto.
type service struct {
	*node
	headerLoads, submits *budget.Turns
	scans                *budget.Turns // of the catalog or the inbox
	outlines             *outlines
	allowances           allowances
	heartbeats           heartbeats
}

func (s *service) available() error {
	if err := s.current(); err != nil {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w; ask another node", err))
	}
	return nil
}

// readable also waits for the last block to be applied. It is served before that, and its reader may ask what came of it.
func (s *service) readable(ctx context.Context) error {
	if err := s.available(); err != nil {
		return err
	}
	for served := s.store.Height(); ; {
		applied := s.app.applied.Next()
		if s.app.Progress().Height >= served {
			return nil
		}
		select {
		case <-applied:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *service) Submit(ctx context.Context, r *api.LedgerSubmitRequest) (*api.LedgerSubmitResponse, error) {
	if len(r.Transactions) > maxSubmitTxs {
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("the request has %d transactions; send at most %d at a time", len(r.Transactions), maxSubmitTxs))
	}
	if sales := ledger.SalesIn(r.Transactions); len(r.Transactions)+sales > maxSubmitTxs { // each has a signature to check
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("the request has %d transactions and %d sales; send at most %d of both together", len(r.Transactions), sales, maxSubmitTxs))
	}
	if err := s.available(); err != nil {
		return nil, err
	}
	results, err := s.submitInTurn(ctx, r.Transactions)
	if err != nil {
		return nil, err
	}
	response := &api.LedgerSubmitResponse{Height: uint64(s.app.Progress().Height)}
	for i, err := range results {
		result := "pooled"
		if err != nil {
			result = ledger.Code(err)
			response.Refusals = append(response.Refusals, &api.LedgerRefusal{Index: uint32(i), Code: result, Message: err.Error()})
		}
		s.metrics.submitted.WithLabelValues(result).Inc()
	}
	return response, nil
}

func (s *service) GetStatus(context.Context, *api.LedgerGetStatusRequest) (*api.LedgerGetStatusResponse, error) {
	status := s.status()
	status.Commit = s.lastCommit(status.Height)
	if served := uint64(s.store.Height()); served > status.Height {
		status.ServedCommit = s.lastCommit(served)
	}
	return status, nil
}

func (s *service) GetAccount(ctx context.Context, r *api.LedgerGetAccountRequest) (*api.LedgerGetAccountResponse, error) {
	if len(r.Address) != len(ledger.Address{}) {
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("an address has 32 bytes, not %d; in JSON, write them in base64", len(r.Address)))
	}
	if err := s.readable(ctx); err != nil {
		return nil, err
	}
	done, err := s.scans.Take(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	s.app.mu.RLock()
	defer s.app.mu.RUnlock()
	state, owner := s.app.state, ledger.Address(r.Address)
	response := &api.LedgerGetAccountResponse{Height: state.Height(), NextSequence: state.Sequence(owner)}
	var balances []uint64
	for asset := range state.Catalog().Assets {
		balances = append(balances, state.Balance(owner, uint16(asset)))
	}
	response.Balances, response.ListedBalances = balances[:len(s.genesis.Assets)], balances[len(s.genesis.Assets):]
	for _, owed := range state.OwedTo(owner) {
		response.Stakes = append(response.Stakes, &api.LedgerStake{
			Number: uint64(owed.Stake), Tag: owed.Tag, Amount: owed.Amount, Out: owed.Out,
			Releasable: owed.Free, WaitsForBatch: owed.Batch, ReleasableHeight: owed.FreeAt, Debt: owed.Debt, BarredFrom: owed.BarredFrom,
		})
	}
	return response, nil
}

func (s *service) GetCursors(ctx context.Context, _ *api.LedgerGetCursorsRequest) (*api.LedgerGetCursorsResponse, error) {
	if err := s.readable(ctx); err != nil {
		return nil, err
	}
	s.app.mu.RLock()
	defer s.app.mu.RUnlock()
	state := s.app.state
	operator, image := state.Operator(), state.Image()
	chunk, hash := state.LastChunk()
	cursors := &api.LedgerGetCursorsResponse{
		Height: state.Height(), Operator: operator[:], NextChunk: chunk + 1, LastChunkHash: hash[:],
		InboxAdded: state.InboxAdded(), InboxPlaced: state.InboxPlaced(),
		SealedBatch: state.Sealed(), FinalBatch: state.Final().Batch, PaidWithdrawals: state.Paid(),
		Rotations: state.Rotations(), Decrees: state.Decrees(), Image: image[:],
		GameEdition: uint32(state.GameEdition()), Bond: state.Game().Params().MinBond,
		Backlogged: state.Backlogged(), InboxBacklogged: state.InboxBacklogged(),
		LedgerFee: state.Fees().Ledger, InboxItemFee: state.Fees().InboxItem, DepositToKeyFee: state.OpeningFee(), AwaitsSkip: state.AwaitsSkip(),
		BrakedThrough: state.Game().BrakedThrough(), Excess: state.Excess(), Slowed: state.Slowed().String(),
	}
	signingID := state.SigningID()
	cursors.SigningId = signingID[:]
	for _, key := range state.Validators() {
		cursors.Validators = append(cursors.Validators, key[:])
	}
	if amendment, ok := state.Amendment(); ok {
		cursors.GameMoveHeight = amendment.Height
	}
	if upgrade, ok := state.Upgrade(); ok {
		cursors.UpgradeImage, cursors.UpgradeHeight = upgrade.Image[:], upgrade.Height
	}
	return cursors, nil
}

func (s *service) ListHandovers(_ context.Context, r *api.LedgerListHandoversRequest) (*api.LedgerListHandoversResponse, error) {
	return &api.LedgerListHandoversResponse{Handovers: encodeHandovers(s.eras.list().After(r.After), maxHandoverBytes)}, nil
}

func (s *service) GetHeader(ctx context.Context, r *api.LedgerGetHeaderRequest) (*api.LedgerGetHeaderResponse, error) {
	if err := s.awaitBlock(ctx, r.Height); err != nil {
		return nil, err
	}
	header, err := s.header(ctx, int64(r.Height))
	return &api.LedgerGetHeaderResponse{SignedHeader: header}, err
}

func (s *service) awaitBlock(ctx context.Context, height uint64) error {
	if height == 0 || height > math.MaxInt64 {
		return connect.NewError(connect.CodeInvalidArgument, errors.New("give a height; the first block is 1"))
	}
	waiting, cancel := context.WithTimeout(ctx, pollWait)
	defer cancel()
	if s.store.await(waiting, int64(height)) != nil {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("this node has blocks up to %d only; ask again later", s.store.Height()))
	}
	return nil
}

func (s *service) header(ctx context.Context, height int64) (header []byte, _ error) {
	err := s.either(height, s.readArchived(ctx, height, false, func(b *oldblocks.Block) error {
		header = headerOf(b.Record)
		return nil
	}), func() (err error) {
		if s.store.cached(height) == nil {
			done, err := s.headerLoads.Take(ctx)
			if err != nil {
				return err
			}
			defer done()
		}
		header, err = s.store.signedHeader(height)
		return err
	})
	if err != nil {
		return nil, s.refusal(err, connect.CodeNotFound)
	}
	return header, nil
}

func (s *service) GetFinalRoot(ctx context.Context, _ *api.LedgerGetFinalRootRequest) (*api.LedgerGetFinalRootResponse, error) {
	// With no quorum the proof still holds, and users need it most. A node that knows of later blocks stays out.
	if status := s.status(); status.Condition == api.LedgerCondition_LEDGER_CONDITION_BEHIND {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("%s; ask another node", status.Problem))
	}
	p := s.app.progress.Load()
	if p.priorFinal == nil {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("this node has applied no block since it started; ask again after the next"))
	}
	header, err := s.header(ctx, p.Height)
	if err != nil {
		return nil, err
	}
	final := p.priorFinal
	response := &api.LedgerGetFinalRootResponse{
		Height: uint64(p.Height - 1), Batch: final.Batch, Root: final.Root[:], SealedAt: final.SealedAt, Posted: final.Posted,
		SignedHeader: header,
	}
	for _, sibling := range final.Path {
		response.Path = append(response.Path, sibling[:])
	}
	return response, nil
}
