package released

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// That release recorded deposits without their numbers in the inbox.
func TestADepositOfAnEarlierReleaseIsNotDenied(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	unpack(t, "testdata/b792e2f"+archiveSuffix, dir)
	c := open(t, dir, devnettest.Binary(t))
	c.launch(deploy.Verifier, deploy.Ledger)
	for request, code := range map[string]string{`{"deposit": 1}`: "out_of_range", `{"deposit": 1000000}`: "not_found"} {
		_, answer := c.fetch(http.MethodPost, serve.URL(c.Verifiers[0])+"/quayside.v1.VerifierService/GetTransaction", request)
		require.Contains(t, string(answer), code, request)
	}
}
