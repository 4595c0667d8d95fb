package reads

import (
	"context"
	"net/http"
	"time"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

// ReadPatience is the longest that a read waits for moves, each time.
const ReadPatience = time.Second

// readAfterMoves holds a read back for a while if the moves need the cores.
func (s *Service) readAfterMoves(ctx context.Context) {
	if s.Pressed() == (replica.Pressure{}) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ReadPatience)
	defer cancel()
	s.Pressure.Await(ctx, func(p *replica.Pressure) bool { return *p == replica.Pressure{} })
}

// callsAfterMoves does that to every call but the status, which an operator then needs most.
func (s *Service) callsAfterMoves(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != apiconnect.VerifierServiceGetVerifierStatusProcedure {
			s.readAfterMoves(r.Context())
		}
		next.ServeHTTP(w, r)
	})
}
