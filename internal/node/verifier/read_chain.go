package verifier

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
func (s *service) GetChain(context.Context, *api.GetChainRequest) (*api.GetChainResponse, error) {
	out := proto.CloneOf(s.chain)
	if s.head.get() == nil {
		return nil, refuse(connect.CodeUnavailable, "this node is loading its state; retry, or ask another verifier")
	}
	h := s.readHead(func(v exchange.View) {
		fees := v.Setup().Fees
		out.RulesEdition, out.AddKeyFee, out.OpenAccountFee, out.WithdrawalFee = v.Edition(), v.KeyFee(), fees.OpenAccount, fees.Withdrawal
		out.UsualAddKeyFee, out.CrowdFee = fees.AddKey, uint64(v.Setup().Room.CrowdFee)
	})
	out.CatalogRevision = h.catalog.Revision
	out.Assets, out.Markets = catalog.Assets(h.catalog, 0, frame.MaxAssets), catalog.Markets(h.catalog, 0, frame.MaxMarkets)
	view := s.ledger.get()
	out.LedgerFee, out.InboxItemFee, out.DepositToKeyFee = view.fees.Ledger, view.fees.InboxItem, view.openingFee
	signingID, current := s.lookout.SigningID()
	if !current {
		return nil, refuse(connect.CodeUnavailable, "the ledger was restored, and this node has yet to reach that block; retry, or ask another verifier")
	}
	out.SigningId = signingID.String()
	params := view.params
	out.ImageHash = view.image.String()
	out.GameEdition, out.WindowBlocks, out.ClockBlocks = disputelog.Edition(params), params.Window, params.Clock
	out.MinimumBond, out.PeriodBlocks, out.AllowanceBlocks = params.MinBond, params.Long.Period, params.Long.Allowance
	return out, nil
}
