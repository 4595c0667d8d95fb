package light

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
)

// FinalRoot is a final root, with all that it takes to check it against the genesis.
type FinalRoot struct {
	wallet.FinalProof
	// Height is the block after which it was the last final root.
	Height uint64
	// Header is the next block's, with its signatures, and Time is that block's time.
	Header []byte
	Time   time.Time
}

// CheckFinalRoot returns the root that proof shows, if the validators signed header and it bears the proof out.
func (v *Validators) CheckFinalRoot(proof wallet.FinalProof, header []byte) (FinalRoot, error) {
	checked, err := v.Header(header)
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
	var newest FinalRoot
	var failures []error
	proofs := 0
	for proofs <= c.faulty() && proofs+len(failures) < len(c.nodes) {
		a := <-answers
		if a.err != nil {
			failures = append(failures, a.err)
			continue
		}
		proofs++
		if a.value.Height >= newest.Height {
			newest = a.value
		}
	}
	if proofs == 0 {
		return FinalRoot{}, fmt.Errorf("%w: %w", ErrUnreachable, errors.Join(failures...))
	}
	return newest, nil
}

func (c *Client) finalRoot(ctx context.Context, n node) (FinalRoot, error) {
	response, err := n.signed.GetFinalRoot(ctx, &api.LedgerGetFinalRootRequest{})
	if err != nil {
		return FinalRoot{}, err
	}
	proof := wallet.FinalProof{Final: wallet.Final{
		Batch: response.Batch, Root: toHash(response.Root), SealedAt: response.SealedAt, Posted: response.Posted,
	}}
	for _, sibling := range response.Path {
		proof.Path = append(proof.Path, toHash(sibling))
	}
	return c.Validators.CheckFinalRoot(proof, response.SignedHeader)
}
