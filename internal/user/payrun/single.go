package payrun

import (
	"context"
	"slices"
	"strings"

	"github.com/tidewell/quayside/client"
)

// PaidAs returns another spelling of a reference under which the payer has made this very payment, a hash that may be one, or "".
// The chain compares references exactly, so it would pay again. It looks where a file's run does.
func PaidAs(ctx context.Context, c *client.Client, payer uint64, p Payment, typed string) (string, error) {
	reference := Clean(typed)
	spellings := variants(nil, reference, unmangled(typed))
	for _, variant := range slices.Clone(spellings) {
		spellings = append(spellings, Qualified(variant, p.Account))
	}
	found, err := c.References(ctx, payer, spellings)
	if err != nil || found.RulesEdition == 0 {
		return "", err
	}
	for _, use := range found.Used {
		if (Payment{Account: use.To, Asset: uint8(use.Asset), Amount: use.Amount}) != p {
			continue
		}
		if use.Index == 0 { // the chain itself refuses that
			return "", nil
		}
		return use.Reference, nil
	}
	statement, err := c.LatestStatement(ctx, payer)
	for _, line := range statement.GetLines() {
		if paid, ok := paymentIn(line); !ok || paid != p || line.Reference == "" || line.Reference == client.ReferenceOf(reference) {
			continue
		}
		if gistOf(strings.TrimSuffix(line.Reference, Qualified("", p.Account))).matches(gistOf(reference)) ||
			IsHash(line.Reference) && mayBeRecased(reference, p.Account) {
			return line.Reference, nil
		}
	}
	return "", err
}
