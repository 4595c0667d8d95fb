package sequencer

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/keyindex"
)

var errNoKeyTable = errors.New("this node is catching up with the ledger; try another node")

// FindSigner implements the service. Searches take turns, so they use one core at most.
func (s service) FindSigner(_ context.Context, request *api.FindSignerRequest) (*api.FindSignerResponse, error) {
	public, err := keyindex.Parse(request.PublicKey)
	if err != nil {
		return nil, err
	}
	ran := s.view.Ran()
	if ran == nil || !s.view.Synced() || s.ledgerLags() {
		return nil, connect.NewError(connect.CodeUnavailable, errNoKeyTable)
	}
	response := &api.FindSignerResponse{Height: ran.Height}
	response.Keys, response.More = s.view.Keys.Page(s.view.Read, request.FromIndex, public)
	return response, nil
}
