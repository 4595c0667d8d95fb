package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// NumberError is the [ErrRestored] of a look-up whose number was told in another history. The client is still of use.
type NumberError struct {
	SigningID string // of the present history
}

func (e *NumberError) Error() string {
	return fmt.Sprintf("%v: a number from before that may now be another's, so look for yours in a statement. "+
		"A number from since then needs the signing id %s", ErrRestored, e.SigningID)
}

func (e *NumberError) Unwrap() error { return ErrRestored }

// inHistory passes on a look-up's result only if it is of the history that f names. A verifier before 0.4.0 does not check that.
func inHistory[T any](f Feeds, found *T, err error) (*T, error) {
	now := f.client.SeenSigningID().String()
	if refusal, ok := errors.AsType[*connect.Error](err); ok && (IsNotFound(err) || refusal.Code() == connect.CodeFailedPrecondition) {
		now = cmp.Or(refusal.Meta().Get(call.SigningHeader), now) // a refusal moves no pin
	} else if err != nil {
		return nil, err
	}
	if !strings.EqualFold(now, cmp.Or(f.signingID, f.client.chain.String())) {
		return nil, &NumberError{now}
	}
	return found, err
}

// TransactionNumbered returns the transaction at a place in the posted order.
func (f Feeds) TransactionNumbered(ctx context.Context, number uint64) (*api.GetTransactionResponse, error) {
	found, err := read(ctx, f.client, verifier.GetTransaction, &api.GetTransactionRequest{
		By: &api.GetTransactionRequest_Number{Number: number}, SigningId: f.signingID, AtLeast: f.client.atLeast(),
	})
	return inHistory(f, found, err)
}

// Withdrawal returns the state of the withdrawal with this number.
func (f Feeds) Withdrawal(ctx context.Context, number uint64) (*api.GetWithdrawalResponse, error) {
	found, err := read(ctx, f.client, verifier.GetWithdrawal, &api.GetWithdrawalRequest{
		Number: number, SigningId: cmp.Or(f.signingID, f.client.chain.String()), Partial: true, AtLeast: f.client.atLeast(),
	})
	return inHistory(f, found, err)
}

// WaitPaid waits until the ledger has paid a withdrawal. It passes each state that it sees to progress, if not nil.
func (f Feeds) WaitPaid(ctx context.Context, number uint64, progress func(*api.GetWithdrawalResponse)) error {
	for {
		state, err := f.Withdrawal(ctx, number)
		if err != nil || state.Paid {
			return err
		}
		if progress != nil {
			progress(state)
		}
		if !clock.Sleep(ctx, f.client.genesis.BlockTime()) {
			return context.Cause(ctx)
		}
	}
}
