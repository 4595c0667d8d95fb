package liar

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

// administer returns the admin's next transaction. After its last comes one chunk, whose marker puts all its frames in one batch.
func (s *stage) administer(state *ledger.State) []byte {
	if body := s.office(state); body != nil {
		return ledger.Sign(validatortest.Key("admin"), state.ID(), body)
	}
	return ledger.Sign(validatortest.Key("operator"), state.ID(), &ledger.Chunk{Number: 1, Inbox: state.InboxAdded()})
}

// Each chain has only the frames that its admin sends. The lie is in the heaviest of a batch, or the first of equals.
func TestALieInsideEachListingLoses(t *testing.T) {
	const asset, market = 13, 12
	for name, steps := range map[string]func(*stage) []ledger.Body{
		"list_asset":  func(s *stage) []ledger.Body { return []ledger.Body{list(s.newAsset(asset))} },
		"list_market": func(*stage) []ledger.Body { return []ledger.Body{list(newMarket(market, 1))} },
		"halt":        func(*stage) []ledger.Body { return []ledger.Body{list(genesis.Listing{Action: frame.HaltMarket})} },
		"reopen":      func(*stage) []ledger.Body { return []ledger.Body{list(genesis.Listing{Action: frame.ReopenMarket})} },
		"close":       func(*stage) []ledger.Body { return []ledger.Body{list(genesis.Listing{Action: frame.CloseMarket})} },
		"set_fees": func(*stage) []ledger.Body {
			return []ledger.Body{list(genesis.Listing{Action: frame.SetFees, TakerFee: 5})}
		},
		"orders and payments in a listed asset": func(s *stage) []ledger.Body {
			var ops []frame.Op
			for n := range uint32(90) {
				ops = append(ops, frame.Op{Kind: frame.PlaceOrder, Market: market, OrderID: n, Side: frame.Sell, Price: 9, Lots: 1},
					frame.Op{Kind: frame.Transfer, Asset: asset, Account: uint64(n), Amount: 1})
			}
			forced := frame.Sign(s.people.PrivateKey(0), s.config.Genesis.ID(), frame.DomainForced, 0, 0, ops)
			return []ledger.Body{
				list(s.newAsset(asset), newMarket(market, asset)),
				&ledger.Supply{Sequence: 1, Asset: asset, Amount: 1000},
				&ledger.Inbox{Sequence: 2, Deposits: []ledger.Deposit{{Asset: asset, Amount: 1000}}, Forced: [][]byte{forced}},
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t)
			bodies := steps(s)
			s.config.Lie = InHeaviest
			s.office = func(state *ledger.State) ledger.Body {
				if next := state.Sequence(s.config.Genesis.Admin); next < uint64(len(bodies)) {
					return bodies[next]
				}
				return nil
			}
			r := s.play()
			require.Len(t, s.stepped, 1)
			require.Equal(t, r.Claims[0].Position, s.stepped[0].Position)
			require.Equal(t, game.ByProof, s.out[0].Stake.Out)
			t.Log(r.Claims[0].Story)
		})
	}
}

func list(changes ...genesis.Listing) ledger.Body { return &ledger.List{Changes: changes} }

func (s *stage) newAsset(number uint16) genesis.Listing {
	return genesis.Listing{Action: frame.ListAsset, Number: number, Asset: genesis.Asset{Symbol: "NEW", Supply: 1000, Issuer: s.config.Genesis.Admin}}
}

func newMarket(number, base uint16) genesis.Listing {
	return genesis.Listing{Action: frame.ListMarket, Number: number, Market: genesis.Market{Name: "NEW-USD", Base: base, Lot: 1, Tick: 1}}
}
