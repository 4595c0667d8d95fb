package reads

import (
	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
)

func (s *Service) checkMarket(market uint32, atLeast *api.Position) error {
	return s.checkListed("market", market, atLeast, func(c genesis.Catalog) int { return len(c.Markets) })
}

func (s *Service) checkAsset(asset uint32, atLeast *api.Position) error {
	return s.checkListed("asset", asset, atLeast, func(c genesis.Catalog) int { return len(c.Assets) })
}

// checkListed denies a number only if the node has every block that could have listed it, as far as it and the client know.
func (s *Service) checkListed(what string, number uint32, atLeast *api.Position, count func(genesis.Catalog) int) error {
	if int(number) < count(s.Genesis.Catalog()) {
		return nil
	}
	if s.Head.Get() == nil {
		return refuse(connect.CodeUnavailable, "this node is loading its state; retry, or ask another verifier")
	}
	view := s.Ledger.Get()
	switch fresh := s.Contact.Freshness(view.Height); {
	case int(number) < count(view.Catalog):
		return nil
	case fresh.Stale || atLeast.GetHeight() > view.Height || fresh.BlocksBehind > 0 && view.Catalog.Admin != genesis.Address{}:
		return refuse(connect.CodeUnavailable, "this node knows no %s %d as of block %d, and is behind; retry, or ask another verifier", what, number, view.Height)
	}
	return refuse(connect.CodeInvalidArgument, "there is no %s %d: this chain has %d, numbered from 0", what, number, count(view.Catalog))
}
