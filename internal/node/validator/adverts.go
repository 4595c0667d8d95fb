package validator

import (
	"context"
	"net/http"

	"github.com/tidewell/quayside/internal/ledgerclient"
)

// advertise returns the handler that tells readers where this node is, and where the present validators are.
func (n *node) advertise() http.HandlerFunc {
	own := []ledgerclient.Advert{}
	if n.cfg.Advertise != "" {
		own = append(own, ledgerclient.NewAdvert(n.key, n.id, n.cfg.Advertise, n.hooks.Now()))
	}
	return func(w http.ResponseWriter, _ *http.Request) {
		if n.peers.Client == nil {
			answer(w, own)
			return
		}
		answer(w, append(n.peers.Adverts(), own...))
	}
}

// findValidators also lets the node fetch from validators that its configuration does not list.
func (n *node) findValidators(ctx context.Context) error {
	if n.peers.Client != nil {
		n.peers.FindValidators(ctx)
	}
	return nil
}
