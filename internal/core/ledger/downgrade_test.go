package ledger

import (
	"testing"

	"github.com/tidewell/quayside/internal/core/machine/retired"
)

// Edition 0 ignores references, so going back to it would pay invoices twice.
func TestTheRulesNeverGoBackToAnEarlierEdition(t *testing.T) {
	w := newWorld(t)
	_, decree := w.schedule(retired.Images()[0].Hash, 607)
	w.refuses(ErrTerms, decree)
}
