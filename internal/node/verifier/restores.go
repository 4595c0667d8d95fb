package verifier

import (
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/tidewell/quayside/internal/ledgerclient"
)

// serveRestores answers whatever state the ledger is in, since it is asked while that stands still.
func (n *node) serveRestores(w http.ResponseWriter, _ *http.Request) {
	var told ledgerclient.Restores
	if h := n.head.get(); h != nil {
		told.SigningID = h.signingID
	}
	var err error
	if told.Eras, err = n.lookout.Furthest(); err != nil {
		http.Error(w, "this node cannot read its handovers", http.StatusServiceUnavailable)
		return
	}
	body, _ := json.Marshal(told) // an id and bytes always encode
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body) // a caller that gets less asks again
}
