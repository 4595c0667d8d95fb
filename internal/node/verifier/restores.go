package verifier

import (
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/tidewell/quayside/internal/ledgerclient"
)

// serveRestores answers whatever state the ledger is in, since it is asked while that stands still.
func (n *node) serveRestores(w http.ResponseWriter, _ *http.Request) {
	told := ledgerclient.Restores{Eras: n.Up.Eras.List().Encode()}
	if h := n.Head.Get(); h != nil {
		told.SigningID = h.NextSigningID
	}
	body, _ := json.Marshal(told) // an id and bytes always encode
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body) // a caller that gets less asks again
}
