package reads

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/sys/catalog"
)

func describeChain(g *genesis.Genesis) (*api.GetChainResponse, error) {
	text, err := g.Marshal()
	out := &api.GetChainResponse{
		ChainId: g.ID().String(), BlockTimeMs: uint64(g.BlockMillis), BlockSlots: uint32(g.Limits.BlockTxs), BatchBlocks: g.Limits.BatchBlocks,
		GenesisJson: string(text), FeeAsset: exchange.FeeAsset,
	}
	for outcome := range exchange.Outcomes {
		out.OutcomeNames = append(out.OutcomeNames, outcome.String())
	}
	return out, err
}

// GetChain implements the API.
func (s *Service) GetChain(ctx context.Context, _ *api.GetChainRequest) (*api.GetChainResponse, error) {
	fixed, err := s.chain()
	if err != nil {
		return nil, err
	}
	if s.Head.Get() == nil {
		return nil, refuse(connect.CodeUnavailable, "this node is loading its state; retry, or ask another verifier")
	}
	done, err := s.accountReaders.Take(ctx) // the catalog may be long, and no read of a disk holds these turns
	if err != nil {
		return nil, err
	}
	defer done()
	out := proto.CloneOf(fixed)
	h := s.ReadHead(func(v exchange.View) {
		fees := v.Setup().Fees
		out.RulesEdition, out.AddKeyFee, out.OpenAccountFee, out.WithdrawalFee = v.Edition(), v.KeyFee(), fees.OpenAccount, fees.Withdrawal
		out.UsualAddKeyFee, out.CrowdFee = fees.AddKey, v.CrowdFee()
	})
	out.CatalogRevision = h.Catalog.Revision
	out.Assets, out.Markets = catalog.Assets(h.Catalog, 0, frame.MaxAssets), catalog.Markets(h.Catalog, 0, frame.MaxMarkets)
	view := s.Ledger.Get()
	out.LedgerFee, out.InboxItemFee, out.DepositToKeyFee = view.Fees.Ledger, view.Fees.InboxItem, view.OpeningFee
	signingID, current := s.Lookout.SigningID()
	if !current {
		return nil, shortOfRestore()
	}
	out.SigningId = signingID.String()
	params := view.Params
	out.ImageHash = view.Image.String()
	out.GameEdition, out.WindowBlocks, out.ClockBlocks = disputelog.Edition(params), params.Window, params.Clock
	out.MinimumBond, out.PeriodBlocks, out.AllowanceBlocks = params.MinBond, params.Long.Period, params.Long.Allowance
	return out, nil
}
