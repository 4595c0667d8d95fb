package verifier

import (
	"context"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier/reads"
	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

func (n *node) serve(ctx context.Context) error {
	server := serve.New(n.ID, n.Ready)
	server.Standing = n.standingOf
	server.Metrics.MustRegister(append(n.Metrics.All, gauges{n})...)
	path, handler := reads.StatusOnly(n.status)
	if n.service != nil {
		path, handler = n.service.Handler()
		lendingPath, lending := n.service.LendingHandler()
		server.Service(lendingPath, serve.NameSigningID(lending, n.knownSigningID))
		if n.cfg.Explorer != nil {
			server.Mux.Handle("/", n.cfg.Explorer)
		}
	}
	server.Service(path, serve.NameSigningID(handler, n.knownSigningID))
	server.Mux.HandleFunc("GET "+ledgerclient.RestoresPath, n.serveRestores)
	server.Mux.HandleFunc("GET "+ledgerclient.LossPath, lossTeller{n, budget.NewTurns(1)}.serve)
	return server.Run(ctx, n.cfg.Config)
}

// knownSigningID returns false until the node has heard from the ledger, since a new node could not tell of a restore before.
func (n *node) knownSigningID() (frame.ChainID, bool) {
	id, current := n.Lookout.SigningID()
	return id, current && n.Contact.Called.Load()
}

// standingOf says whose room a client may use once it has proved key.
func (n *node) standingOf(key [32]byte) budget.Standing {
	standing := budget.Stranger
	n.ReadLedger(func(base *ledger.State) { standing = ledgerclient.StandingOf(base, key) })
	return standing
}
