package light

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// FinalRoot is a final root, with all that it takes to check it against its era.
type FinalRoot struct {
	wallet.FinalProof
	// Height is the block after which it was the last final root.
	Height uint64
	// Header is the next block's, with its signatures, and Time is that block's time.
	Header []byte
	Time   time.Time
}

// CheckFinalRoot returns the root that proof shows, if the validators signed header and it bears the proof out.
func CheckFinalRoot(eras era.List, proof wallet.FinalProof, header []byte) (FinalRoot, error) {
	checked, err := eras.Header(header)
	if err != nil {
		return FinalRoot{}, err
	}
	if !proof.Verify(checked.AppHash) {
		return FinalRoot{}, errors.New("its proof of the final root is false")
	}
	return FinalRoot{FinalProof: proof, Height: checked.Height - 1, Header: header, Time: checked.Time}, nil
}

// FinalRoot returns the last final root. A node can hold back a newer root but
// cannot invent one, so this is the newest that more nodes show than may lie,
// or that any show if the rest fail.
func (c *Client) FinalRoot(ctx context.Context) (FinalRoot, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := askAll(ctx, c, c.finalRoot)
	var proved []FinalRoot
	var failures []error
	for len(proved) <= c.faulty() && len(proved)+len(failures) < len(c.nodes) {
		a := <-answers
		if a.err != nil {
			failures = append(failures, a.err)
			continue
		}
		proved = append(proved, a.value)
	}
	slices.SortFunc(proved, func(a, b FinalRoot) int { return cmp.Compare(b.Height, a.Height) })
	for _, root := range proved {
		// A later answer may have shown that its signers had retired, or that its block is lost.
		_, err := c.Eras.List().Header(root.Header)
		err = cmp.Or(err, c.Eras.CheckRecent(root.Height+1))
		if err == nil {
			return root, nil
		}
		failures = append(failures, err)
	}
	return FinalRoot{}, fmt.Errorf("%w: %w", ErrUnreachable, errors.Join(failures...))
}

func (c *Client) finalRoot(ctx context.Context, n node) (FinalRoot, error) {
	response, err := n.signed.GetFinalRoot(ctx, &api.LedgerGetFinalRootRequest{})
	if err != nil {
		return FinalRoot{}, err
	}
	proof := wallet.FinalProof{
		Batch: response.Batch, Root: toHash(response.Root), SealedAt: response.SealedAt, Posted: response.Posted,
	}
	for _, sibling := range response.Path {
		proof.Path = append(proof.Path, toHash(sibling))
	}
	if _, err := c.Eras.Header(ctx, n.signed, response.SignedHeader); err != nil {
		return FinalRoot{}, err
	}
	return CheckFinalRoot(c.Eras.List(), proof, response.SignedHeader)
}

// toHash pads or cuts bytes of the wrong length, which then fail their check.
func toHash(b []byte) (h merkle.Hash) {
	copy(h[:], b)
	return h
}
