package health

import (
	"strings"

	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
)

// warning is something that needs attention. It degrades the cluster, unless whoever made it knew that it is only advice, which no wait would end.
type warning struct {
	text   string
	advice bool
}

func (w warning) degrades() bool { return !w.advice }

// alertOf reads one of a node's alerts, which must not have been joined with any other text. Every release has the same words for advice.
func alertOf(text string) warning {
	return warning{text, strings.HasPrefix(text, challenger.NoSpareBond) || strings.HasPrefix(text, challenger.TooSlow) ||
		strings.HasPrefix(text, "this node "+challenger.ShortAllowance) || strings.HasSuffix(text, follow.KeptAside)}
}
