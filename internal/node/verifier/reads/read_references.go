package reads

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// maxReferences is the most that one FindReferences takes.
const maxReferences = 1024

// Limits of one ListReferences.
const (
	maxPayees      = 256
	referencesPage = 16_384
)

// FindReferences implements the API.
func (s *Service) FindReferences(ctx context.Context, r *api.FindReferencesRequest) (*api.FindReferencesResponse, error) {
	if len(r.References) > maxReferences {
		return nil, malformed("%d references are past the limit of %d", len(r.References), maxReferences)
	}
	if _, err := s.awaitHead(ctx, r.AtLeast); err != nil {
		return nil, err
	}
	out := new(api.FindReferencesResponse)
	err := s.heavy(ctx, func() error {
		var exists bool
		h := s.ReadHead(func(v exchange.View) {
			exists = v.HasAccount(r.Account)
			out.RulesEdition, out.Used = v.Edition(), s.usedReferences(v, r)
			room, fee := v.References()
			out.Remembered, out.Room, out.Fee, out.NextNumber = room.Used, room.Limit, fee, v.NextReference()
			out.Aliases = v.Aliases()
			if from := v.Edition1From(); from != 0 && s.Genesis.Setup().Edition == 0 {
				out.UpgradedHeight = from - s.Genesis.Limits.ReopeningBlocks()
			}
		})
		if !exists {
			return s.noAccount(r.Account, h.Position)
		}
		out.Position, out.Freshness = s.stamp(h.Position)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (s *Service) usedReferences(v exchange.View, r *api.FindReferencesRequest) (used []*api.UsedReference) {
	references := make([]frame.Reference, len(r.References))
	for i, text := range r.References {
		references[i] = frame.NewReference(text)
	}
	v.FindReferences(r.Account, references, func(i int, paid exchange.Payment) {
		used = append(used, &api.UsedReference{
			Index: uint32(i), Reference: references[i].String(), To: paid.To, Asset: uint32(paid.Asset), Amount: paid.Amount,
			Earmark: s.describeEarmark(v, paid.Earmark),
		})
	})
	slices.SortFunc(used, func(a, b *api.UsedReference) int { return cmp.Compare(a.Index, b.Index) })
	return used
}

// ListReferences implements the API.
func (s *Service) ListReferences(ctx context.Context, r *api.ListReferencesRequest) (*api.ListReferencesResponse, error) {
	if len(r.Payees) > maxPayees {
		return nil, malformed("%d payees are past the limit of %d", len(r.Payees), maxPayees)
	}
	if _, err := s.awaitHead(ctx, r.AtLeast); err != nil {
		return nil, err
	}
	out := new(api.ListReferencesResponse)
	err := s.heavy(ctx, func() error {
		var exists bool
		h := s.ReadHead(func(v exchange.View) {
			exists = v.HasAccount(r.Account)
			var page []exchange.Remembered
			page, out.Next = v.ListReferences(r.Account, r.From, referencesPage)
			for _, used := range page {
				if len(r.Payees) == 0 || slices.Contains(r.Payees, used.To) {
					out.References = append(out.References, &api.RememberedReference{
						Number: used.Number, Name: used.Name.String(), To: used.To, Asset: uint32(used.Asset), Amount: used.Amount, Aliases: used.Aliases,
						Earmark: s.describeEarmark(v, used.Earmark),
					})
				}
			}
		})
		if !exists {
			return s.noAccount(r.Account, h.Position)
		}
		out.Position, out.Freshness = s.stamp(h.Position)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return out, nil
}
