package verifier

import (
	"context"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/rules"
)

func describeChain(g *genesis.Genesis) (*api.GetChainResponse, error) {
	text, err := g.Marshal()
	out := &api.GetChainResponse{
		ChainId: g.ID().String(), BlockTimeMs: uint64(g.BlockMillis), BlockSlots: uint32(g.Limits.BlockTxs), BatchBlocks: g.Limits.BatchBlocks,
		WindowBlocks: g.Game.Window, ClockBlocks: g.Game.Clock, Cover: uint32(g.Game.Cover), MinimumBond: g.Game.MinBond,
		ImageHash: g.Image.String(), GenesisJson: string(text),
		FeeAsset: rules.FeeAsset, OpenAccountFee: g.Fees.OpenAccount, AddKeyFee: g.Fees.AddKey, WithdrawalFee: g.Fees.Withdrawal,
	}
	for id, asset := range g.Assets {
		out.Assets = append(out.Assets, &api.Asset{Id: uint32(id), Symbol: asset.Symbol, Decimals: uint32(asset.Decimals)})
	}
	for id, m := range g.Markets {
		out.Markets = append(out.Markets, &api.Market{Id: uint32(id), Name: m.Name, Base: uint32(m.Base), Quote: uint32(m.Quote), Lot: m.Lot, Tick: m.Tick})
	}
	for outcome := rules.OK; outcome <= rules.Refunded; outcome++ {
		out.OutcomeNames = append(out.OutcomeNames, outcome.String())
	}
	return out, err
}

// GetChain implements the API.
func (s *service) GetChain(context.Context, *api.GetChainRequest) (*api.GetChainResponse, error) {
	return s.chain, nil
}
