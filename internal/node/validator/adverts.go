package validator

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/tidewell/quayside/internal/ledgerclient"
)

// advertise returns the handler that tells readers where this node is, and where the present validators are.
func (n *node) advertise() http.HandlerFunc {
	own := []ledgerclient.Advert{}
	if n.cfg.Advertise != "" {
		own = append(own, ledgerclient.NewAdvert(n.key, n.id, n.cfg.Advertise, n.hooks.Now()))
	}
	return func(w http.ResponseWriter, r *http.Request) {
		adverts := own
		if n.peers.Client != nil {
			adverts = append(n.peers.Adverts(), own...)
		}
		encoded, _ := json.Marshal(adverts) // these always encode
		http.ServeContent(w, r, "validators.json", time.Time{}, bytes.NewReader(encoded))
	}
}

// findValidators also lets the node fetch from validators that its configuration does not list.
func (n *node) findValidators(ctx context.Context) error {
	if n.peers.Client != nil {
		n.peers.FindValidators(ctx)
	}
	return nil
}
