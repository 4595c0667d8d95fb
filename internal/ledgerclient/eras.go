package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

var (
	// ErrRolledBack means that an act has dropped a block that the reader has already taken.
	ErrRolledBack = errors.New("the ledger no longer has a block that was read")
	// ErrRetired means that a block was signed by validators whom the state before it has replaced.
	ErrRetired = errors.New("the block's signers have retired")
)

// blockPlace is a block's height and its era's id, which together name it among all the histories of a chain.
type blockPlace struct {
	Height uint64
	Era    merkle.Hash
}

// in reports whether the block belongs to the history that these eras make.
func (p blockPlace) in(eras era.List) bool { return eras.At(p.Height).ID == p.Era }

func (p blockPlace) lost() error { return fmt.Errorf("%w: block %d", ErrRolledBack, p.Height) }

// signers keeps each era's validators in the form that checks blocks.
type signers struct {
	genesis *genesis.Genesis
	byEra   sync.Map
}

func (s *signers) of(e era.Era) *signed.Validators {
	v, known := s.byEra.Load(e.ID)
	if !known {
		v, _ = s.byEra.LoadOrStore(e.ID, signed.ValidatorsOf(s.genesis, e))
	}
	return v.(*signed.Validators)
}

func (c *Client) validatorsAt(height uint64) *signed.Validators {
	return c.signers.of(c.Eras.List().At(height))
}

// Validators returns the newest set that the client knows.
func (c *Client) Validators() era.Set { return c.Eras.List().Newest().Validators }

// faulty returns how many validators may lie without harm.
func (c *Client) faulty() int { return c.Validators().Faulty() }

// Show gives every node a signed header, if there is one, and learns of any newer era that a node has.
// A validator that has lost that block stops. It waits for a silent node until ctx ends, and calls answered for each of the others.
// One that is up may still not have judged the header: its archive can fail or hang, or others can keep it busy.
func (c *Client) Show(ctx context.Context, header []byte, answered func(judged bool)) {
	request := &api.LedgerShowHeaderRequest{SignedHeader: header}
	for _, h := range c.Eras.List().Handovers() {
		request.Handovers = append(request.Handovers, h.Encode())
	}
	var calls sync.WaitGroup
	for _, n := range c.nodes() {
		calls.Go(func() { // a node that is down is shown it the next time
			up := make(chan bool, 1)
			calls.Go(func() {
				_, err := c.status(ctx, n)
				up <- err == nil
			})
			var err error
			if header != nil {
				_, err = n.api.ShowHeader(ctx, request)
			}
			switch code := connect.CodeOf(err); {
			case err == nil, code == connect.CodeUnimplemented: // nobody is to wait for its upgrade
				answered(true)
			case connect.IsWireError(err), code == connect.CodeDeadlineExceeded && <-up:
				answered(false)
			}
		})
	}
	calls.Wait()
}

// SigningID returns the id that the next block's signatures must cover, as the nodes agree on it. It keeps trying until ctx ends.
func (c *Client) SigningID(ctx context.Context) (frame.ChainID, error) {
	for wait := c.Backoff(); ; {
		at, err := c.Cursors(ctx)
		if err == nil {
			return frame.ReadSigningID(at.SigningId, c.chain)
		} else if errors.Is(err, call.ErrOtherChain) || !wait.Wait(ctx) {
			return frame.ChainID{}, err
		}
	}
}
