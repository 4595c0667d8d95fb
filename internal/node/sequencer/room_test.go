package sequencer

import (
	"io"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryNodeHearsOfRoomUntilTheGatewayIsGone(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, shippedGated)
	hears := func(node int) bool {
		response, err := http.Get("http://" + c.members[node].cfg.Listen + "/metrics")
		check(err)
		defer response.Body.Close()
		return !regexp.MustCompile(`(?m)_most_room 0$`).Match(must(io.ReadAll(response.Body)))
	}
	require.False(t, hears(0))
	g := c.startGateway("gateway")
	require.Eventually(t, func() bool { return hears(0) && hears(g) }, time.Minute, 10*time.Millisecond)
	c.members[g].stop()
	require.Eventually(t, func() bool { return !hears(0) }, time.Minute, 10*time.Millisecond)
}
