package chaos

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tidewell/quayside/internal/lab/audit"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

func TestThePromisesHoldAmongCheats(t *testing.T) {
	devnettest.Parallel(t)
	config := Config{
		Seed: 6, Accounts: 2000, Rate: 200, Ledgers: 4, BlockTime: 400 * time.Millisecond, Window: 100, Rounds: 1, Hold: 8 * time.Second,
		Faults: []string{"double-signing+false-receipts+wrong-answers+hurried-blocks", "bad-frames", "stolen-turns"},
		Dir:    t.TempDir(), Binary: devnettest.Binary(t), Progress: t.Logf,
	}
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	t.Log(result)
	require.NoError(t, result.Err())
	require.Positive(t, result.Audit.BadFrames)

	// The audit excuses only what the record owns up to.
	record, err := audit.Open(filepath.Join(config.Dir, RecordDir))
	require.NoError(t, err)
	calls := record.Calls
	record.Calls = func(yield func(audit.Call, error) bool) {
		for c, err := range calls {
			switch c.Request.(type) {
			case *wrapperspb.BoolValue, *wrapperspb.BytesValue:
			default:
				if !yield(c, err) {
					return
				}
			}
		}
	}
	report, err := audit.Judge(t.Context(), record)
	require.NoError(t, err)
	require.Equal(t, audit.Broken, report.Of(audit.AppliedOnce).Verdict)
	require.Equal(t, audit.Broken, report.Of(audit.OneLedger).Verdict)
}
