package light

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Eras is what a reader has verified of who validates which blocks. It only moves on, so a
// set of validators that it knows to have retired cannot speak for the present. It is safe for concurrent use.
type Eras struct {
	mu      sync.Mutex
	list    era.List
	changed clock.Signal
}

// NewEras returns the eras of a reader that knows only g.
func NewEras(g *genesis.Genesis) *Eras { return &Eras{list: era.NewList(g)} }

// List returns the eras as they are known now.
func (e *Eras) List() era.List {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.list
}

// Changed returns a channel that closes when a newer era is learnt.
func (e *Eras) Changed() <-chan struct{} { return e.changed.Next() }

// CheckRecent refuses a block that is offered as the ledger's last, and is older than the newest era.
// Retired validators can sign any history at their own heights, and it passes every other check.
func (e *Eras) CheckRecent(height uint64) error {
	newest := e.List().Newest()
	if newest.Number > 0 && height < newest.First {
		return fmt.Errorf("the nodes show block %d, and a handover proves block %d: they are behind, or their validators have retired", height, newest.First)
	}
	return nil
}

// Learn takes handovers, oldest first, as [era.List.Learn] does.
func (e *Eras) Learn(handovers ...era.Handover) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	next, err := e.list.Learn(handovers...)
	if next.Newest().Number != e.list.Newest().Number {
		e.list = next
		e.changed.Notify()
	}
	return err
}

// LearnFrom takes all the newer handovers that a node has. Any node will do, since each handover proves itself.
// If they do not follow on from the reader's, it weighs the node's whole list.
func (e *Eras) LearnFrom(ctx context.Context, node apiconnect.LedgerServiceClient) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	refused := e.fetch(ctx, node)
	if refused == nil {
		return nil
	}
	theirs := Eras{list: e.List().Founding()}
	if theirs.fetch(ctx, node) != nil {
		return refused
	}
	return e.Learn(theirs.list.Handovers()...)
}

func (e *Eras) fetch(ctx context.Context, node apiconnect.LedgerServiceClient) error {
	for {
		known := e.List().Newest().Number
		page, err := node.ListHandovers(ctx, &api.LedgerListHandoversRequest{After: known})
		if err != nil {
			return fmt.Errorf("list its handovers: %w", err)
		}
		for _, encoded := range page.Handovers {
			h, err := era.DecodeHandover(encoded)
			if err == nil {
				err = e.Learn(h)
			}
			if err != nil {
				return err
			}
		}
		if e.List().Newest().Number == known {
			return nil
		}
	}
}

// KeepUp learns from a node whose status names a newer era.
func (e *Eras) KeepUp(ctx context.Context, node apiconnect.LedgerServiceClient, status *api.LedgerGetStatusResponse) error {
	if status.Era <= e.List().Newest().Number {
		return nil
	}
	return e.LearnFrom(ctx, node)
}

// Header checks a signed header that a node gave. If its era is unknown, that node must prove it.
func (e *Eras) Header(ctx context.Context, from apiconnect.LedgerServiceClient, encoded []byte) (era.Header, error) {
	header, err := e.List().Header(encoded)
	if !errors.Is(err, era.ErrUnknownEra) {
		return header, err
	}
	if unproved := e.LearnFrom(ctx, from); unproved != nil {
		return header, fmt.Errorf("%w; %s", err, unproved.Error())
	}
	return e.List().Header(encoded)
}
