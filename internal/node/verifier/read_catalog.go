package verifier

import (
	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
)

func (s *service) checkMarket(market uint32, atLeast *api.Position) error {
	return s.checkListed("market", market, atLeast, func(c genesis.Catalog) int { return len(c.Markets) })
}

func (s *service) checkAsset(asset uint32, atLeast *api.Position) error {
	return s.checkListed("asset", asset, atLeast, func(c genesis.Catalog) int { return len(c.Assets) })
}

// checkListed denies a number only if the node has every block that could have listed it, as far as it and the client know.
func (s *service) checkListed(what string, number uint32, atLeast *api.Position, count func(genesis.Catalog) int) error {
	if int(number) < count(s.genesis.Catalog()) {
		return nil
	}
	if s.head.get() == nil {
		return refuse(connect.CodeUnavailable, "this node is loading its state; retry, or ask another verifier")
	}
	view := s.ledger.get()
	switch fresh := s.contact.freshness(view.Height); {
	case int(number) < count(view.catalog):
		return nil
	case fresh.Stale || atLeast.GetHeight() > view.Height || fresh.BlocksBehind > 0 && view.catalog.Admin != genesis.Address{}:
		return refuse(connect.CodeUnavailable, "this node knows no %s %d as of block %d, and is behind; retry, or ask another verifier", what, number, view.Height)
	}
	return refuse(connect.CodeInvalidArgument, "there is no %s %d: this chain has %d, numbered from 0", what, number, count(view.catalog))
}
