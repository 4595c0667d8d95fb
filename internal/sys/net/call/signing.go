package call

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/internal/core/frame"
)

// SigningHeader is on each answer of a sequencer, gateway or verifier that knows its signing id, and holds that in hex.
const SigningHeader = "Quayside-Signing-Id"

// ErrRestored means that the ledger has lost blocks in a restore since the caller first heard from it.
var ErrRestored = errors.New("the ledger was restored, and has lost its last blocks")

// SigningPin keeps a caller to the first signing id that it meets, and so to one history. It is safe for concurrent use.
type SigningPin struct {
	Chain frame.ChainID
	// Seed, if set, gives its id in place of the first that this pin meets, and learns nothing from this one.
	Seed *SigningPin

	id atomic.Pointer[frame.ChainID]
}

// Take returns the pinned id, and fails if a node has told another. Nodes of earlier releases tell none, which means the chain's.
func (p *SigningPin) Take(told []byte) (frame.ChainID, error) {
	id, err := frame.ReadSigningID(told, p.Chain)
	if err != nil {
		return id, err
	}
	if p.pinned() == nil {
		p.id.CompareAndSwap(nil, &id)
	}
	return id, p.compare(id)
}

// Pinned reports whether the pin has met an id.
func (p *SigningPin) Pinned() bool { return p.pinned() != nil }

func (p *SigningPin) pinned() *frame.ChainID {
	if p.Seed != nil && p.id.Load() == nil {
		p.id.CompareAndSwap(nil, p.Seed.pinned())
	}
	return p.id.Load()
}

func (p *SigningPin) compare(told frame.ChainID) error {
	switch pinned := p.pinned(); {
	case pinned == nil || told == *pinned:
		return nil
	case told.Follows(*pinned, p.Chain):
		return fmt.Errorf("%w: its signing id is now %s, so what was signed under %s and is not posted never will be. "+
			"Connect anew, and check what is still there before you send anything again", ErrRestored, told, pinned)
	default:
		return fmt.Errorf("its signing id is %s, so it has not yet seen the restore that began %s", told, pinned)
	}
}

// Hold returns a client that fails every call whose answer names another signing id than the pinned one.
func (p *SigningPin) Hold(client connect.HTTPClient) connect.HTTPClient { return held{client, p} }

type held struct {
	client connect.HTTPClient
	pin    *SigningPin
}

func (h held) Do(request *http.Request) (*http.Response, error) {
	response, err := h.client.Do(request)
	if err != nil || response.Header.Get(SigningHeader) == "" {
		return response, err
	}
	var told frame.ChainID
	err = told.UnmarshalText([]byte(response.Header.Get(SigningHeader)))
	switch {
	case err != nil:
	case response.StatusCode == http.StatusOK:
		_, err = h.pin.Take(told[:])
	default: // a node that cannot answer may be cut off, and so is no guide to the newest id
		err = h.pin.compare(told)
	}
	if err != nil {
		_ = response.Body.Close() // nothing in it is wanted
		return nil, err
	}
	return response, nil
}
