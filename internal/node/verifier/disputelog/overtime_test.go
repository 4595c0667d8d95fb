package disputelog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Its reader may be in another time zone than the node.
func TestTheReasonForOvertimeNamesNoTimeOfDay(t *testing.T) { // CL205
	reason := (&Overtime{Defended: 7200}).Tell(0, time.Second).Reason
	require.Contains(t, reason, "in about 2")
	require.NotRegexp(t, `\d\d:\d\d`, reason)
}
