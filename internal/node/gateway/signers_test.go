package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/intake"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/news"
)

// A skipped key is told as zeros, which is a point of small order: anybody's signature would pass.
func TestASkippedKeyIsUnknown(t *testing.T) {
	report := &news.Report{LogID: 1, Leading: true, Current: true, KeyCount: 2, Keys: keys(0, 2)}
	o := newOutlook().with("a", news.Ask{}, report, start)
	var n node
	n.outlook.Store(o.with("a", o.ask(), report, time.Now().Add(time.Hour)))
	signers := make([]intake.Signer, 3)
	n.Signers([]job.Tx{{Key: 0}, {Key: 1}, {Key: 2}}, signers)
	require.Equal(t, []intake.Signer{{Refusal: job.UnknownKey}, {Key: [keySize]byte(keys(1, 2))}, {Refusal: job.UnknownKey}}, signers)
}
