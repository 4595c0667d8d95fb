package call

import (
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/internal/core/frame"
)

// ChainHeader is on every answer of every node, and holds its chain's id in hex.
const ChainHeader = "Quayside-Chain"

// A ledger node signs its answer to a call that has a ChallengeHeader. AnswerHeader then holds its key and the signature, in hex.
const (
	ChallengeHeader = "Quayside-Challenge"
	AnswerHeader    = "Quayside-Answer"
)

// ErrOtherChain means that a node serves another chain than its caller's.
var ErrOtherChain = errors.New("it serves another chain")

// Pin returns a client that fails every call whose answer does not name chain.
// Each answer is checked, since the node behind an address can change at any time.
func Pin(client connect.HTTPClient, chain frame.ChainID) connect.HTTPClient {
	return pinned{ShortErrors(client), chain.String()}
}

type pinned struct {
	client connect.HTTPClient
	chain  string
}

func (p pinned) Do(request *http.Request) (*http.Response, error) {
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	if err := NotFromNode(response); err != nil {
		return nil, err
	}
	serves := response.Header.Get(ChainHeader)
	if serves == p.chain {
		return response, nil
	}
	_ = response.Body.Close() // nothing in it is wanted
	return nil, fmt.Errorf("%w, %.40q, and the genesis is that of %s", ErrOtherChain, serves, p.chain)
}
