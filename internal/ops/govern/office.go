package govern

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/genesis"
)

func (o Order) appoints() bool { return actions[o.Action].Appoints() }

func (o Order) describeAppointment() string {
	switch o.Action {
	case SetAdmin:
		return fmt.Sprintf("make %s the admin, and the issuer of all that the old admin issues", o.Appointee)
	case SetIssuer:
		return fmt.Sprintf("make %s the issuer of asset %d", o.Appointee, o.Asset)
	default:
		return fmt.Sprintf("make %s the issuer of all that %s issues", o.Appointee, o.Remove)
	}
}

func (o Order) showsInCatalog(c genesis.Catalog) bool {
	issues := func(key genesis.Address) bool {
		return slices.ContainsFunc(c.Assets, func(a genesis.Asset) bool { return a.Issuer == key })
	}
	switch o.Action {
	case SetAdmin:
		return c.Admin == o.Appointee
	case SetIssuer:
		return int(o.Asset) < len(c.Assets) && c.Assets[o.Asset].Issuer == o.Appointee
	default:
		return issues(o.Appointee) && !issues(o.Remove)
	}
}
