package health

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/ops/deploy"
)

func TestAHugeAnswerIsNotRead(t *testing.T) {
	const chain = "aa"
	ask := func(release, note string) error {
		status, err := proto.Marshal(&api.GetVerifierStatusResponse{ChainId: chain, NotReady: note})
		require.NoError(t, err)
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			answer := status
			if r.URL.Path == "/version" {
				answer = []byte(`{"release": "` + release + `"}`)
			}
			w.Header().Set("Content-Type", "application/proto")
			_, _ = w.Write(answer) // the client may hang up
		}))
		defer node.Close()
		return (&Answer{Address: node.URL, Role: deploy.Verifier}).fill(t.Context(), node.Client(), chain)
	}
	huge := strings.Repeat("x", 2<<20)
	require.NoError(t, ask("0.2.0", "catching up"))
	require.Error(t, ask("0.2.0", huge))
	require.Error(t, ask(huge, "catching up"))
}
