package reads

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/history/lending"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// Reads that reach the archive take turns among themselves, so that a slow archive holds up no others.
const (
	coresPerOldReader, leastOldReaders = 2, 2
	oldTurnPatience                    = 10 * time.Second
)

func (s *Service) takeOldTurn(ctx context.Context) (done func(), _ error) {
	waiting, cancel := context.WithTimeout(ctx, oldTurnPatience)
	defer cancel()
	done, err := s.oldReaders.Take(waiting)
	if err != nil {
		return func() {}, fmt.Errorf("%w: other reads have held it for %v", archive.ErrSlow, oldTurnPatience)
	}
	return done, nil
}

// withHistory is [Service.heavy] for a read of history. With no view, it takes the latest once its turn has come.
func (s *Service) withHistory(ctx context.Context, view *history.View, read func(history.View) error) error {
	done, err := s.readers.Take(ctx)
	if err != nil {
		return err
	}
	defer func() { done() }()
	s.readAfterMoves(ctx)
	changeTurns := sync.OnceValue(func() (err error) {
		done()
		done, err = s.takeOldTurn(ctx)
		return err
	})
	return s.refusal(ctx, read(cmp.Or(view, s.Recorded.Get()).WithArchive(ctx, changeTurns)))
}

// archiveRefusal keeps the archive's paths and addresses for the log.
func (s *Service) archiveRefusal(err error) error {
	s.archiveWarnings.Do(func() { s.Log.Warn("a read of old history failed", "error", err) })
	kinds := []error{archive.ErrSlow, archive.ErrMissing, archive.ErrDamaged, archive.ErrDown}
	kind := kinds[slices.IndexFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })]
	return refuse(connect.CodeUnavailable, "the answer may lie in old history, and %v; retry, or ask another verifier", kind)
}

// LendingHandler returns the path and handler by which other verifiers borrow history.
func (s *Service) LendingHandler() (string, http.Handler) {
	path, handler := apiconnect.NewHistoryServiceHandler(lending.NewService(lender{s}), serve.HandlerOptions(maxRequestBytes))
	return path, s.callsAfterMoves(handler)
}

// lender implements [lending.Node].
type lender struct{ *Service }

func (l lender) Store(ctx context.Context) (*history.Store, error) {
	if _, err := l.awaitHead(ctx, nil); err != nil {
		return nil, err
	}
	return l.History, nil
}

func (l lender) InTurn(ctx context.Context, read func() error) error {
	done, err := l.takeOldTurn(ctx)
	if err != nil {
		return err
	}
	defer done()
	return read()
}

func (l lender) GiveWay(ctx context.Context) { l.readAfterMoves(ctx) }

func (l lender) Refusal(ctx context.Context, err error) error { return l.refusal(ctx, err) }
