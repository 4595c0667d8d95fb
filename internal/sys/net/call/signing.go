package call

import (
	"errors"
	"fmt"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/internal/core/frame"
)

// SigningHeader is on each answer of a sequencer, gateway or verifier that knows its signing id, and holds that in hex.
const SigningHeader = "Quayside-Signing-Id"

// ErrRestored means that the ledger has lost blocks in a restore since the caller first relied on it.
var ErrRestored = errors.New("the ledger was restored, and has lost its last blocks")

// SigningPin keeps a caller to one signing id, and so to one history. Until the caller has relied on an
// answer it moves to any later id, since the first node may have missed a restore. It is safe for concurrent use.
type SigningPin struct {
	Chain frame.ChainID
	// Seed, if set, gives this pin the id that it keeps, and learns nothing from this one.
	Seed *SigningPin

	mu       sync.Mutex
	id       *frame.ChainID // the latest that was met
	kept     bool
	restored error
}

// Restored returns the [ErrRestored] that the pin has met, or nil.
func (p *SigningPin) Restored() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.restored
}

// Seen returns the newest id that an answer has named, or else the chain's.
func (p *SigningPin) Seen() frame.ChainID {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.id == nil {
		return p.Chain
	}
	return *p.id
}

// Keep says that the caller now relies on an answer. It reports whether the pin has an id to keep.
func (p *SigningPin) Keep() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kept = p.id != nil
	return p.kept
}

// Take returns and keeps the id that a node has told, unless the pin bars it. Nodes of earlier releases tell none, which means the chain's.
func (p *SigningPin) Take(told []byte) (frame.ChainID, error) {
	id, err := frame.ReadSigningID(told, p.Chain)
	if err != nil {
		return id, err
	}
	return id, p.meet(id, true, true)
}

func (p *SigningPin) keptID() *frame.ChainID {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.kept {
		return nil
	}
	return p.id
}

// meet says why an answer under an id must not be used. If it may, the pin can move to that id, and keep it.
func (p *SigningPin) meet(told frame.ChainID, move, keep bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.Seed != nil && !p.kept {
		if seed := p.Seed.keptID(); seed != nil {
			p.id, p.kept = seed, true
		}
	}
	switch {
	case p.id == nil || told == *p.id:
	case !told.Follows(*p.id, p.Chain):
		return fmt.Errorf("its signing id is %s, so it has not yet seen the restore that began %s", told, p.id)
	case p.kept:
		p.restored = fmt.Errorf("%w: its signing id is now %s, so what was signed under %s and is not posted never will be. "+
			"Connect anew, and check what is still there before you send anything again", ErrRestored, told, p.id)
		return p.restored
	}
	if move {
		p.id, p.kept = &told, p.kept || keep
	}
	return nil
}

// Hold returns a client that fails every call whose answer is of another history than the pin's.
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
	if err == nil {
		_, err = frame.ReadSigningID(told[:], h.pin.Chain)
	}
	if err == nil { // a refusal gives the caller nothing of that history, so it moves no pin
		err = h.pin.meet(told, response.StatusCode == http.StatusOK, false)
	}
	if err != nil {
		_ = response.Body.Close() // nothing in it is wanted
		return nil, err
	}
	return response, nil
}
