package verifier

import (
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

// serveRestores answers whatever state the ledger is in, since it is asked while that stands still.
func (n *node) serveRestores(w http.ResponseWriter, _ *http.Request) {
	told := ledgerclient.Restores{Eras: n.Up.Eras.List().Encode()}
	if h := n.Head.Get(); h != nil {
		told.SigningID = h.NextSigningID
	}
	writeJSON(w, told)
}

// lossTeller tells those who are about to restore the ledger what only a reader can still know.
type lossTeller struct {
	*node
	turns *budget.Turns
}

func (n lossTeller) serve(w http.ResponseWriter, r *http.Request) {
	cut, err := strconv.ParseUint(r.URL.Query().Get("cut"), 10, 63)
	if err != nil {
		http.Error(w, "cut must be the number of a block", http.StatusBadRequest)
		return
	}
	done, err := n.turns.Take(r.Context())
	if err != nil {
		return // the caller has left
	}
	defer done()
	h := n.Head.Get()
	if h == nil {
		http.Error(w, "this node is starting", http.StatusServiceUnavailable)
		return
	}
	told := ledgerclient.Loss{Chain: n.ID, Height: h.Height, PostingKey: h.PostingKey, GoesOnFrom: h.Height}
	if told.Height > cut {
		told.GoesOnFrom = follow.KeptBefore(n.Genesis, n.Data, cut)
	}
	writeJSON(w, told)
}

func writeJSON(w http.ResponseWriter, told any) {
	body, _ := json.Marshal(told) // ids, numbers and bytes always encode
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body) // a caller that gets less asks again
}
