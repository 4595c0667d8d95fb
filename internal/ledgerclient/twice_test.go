package ledgerclient_test

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

func TestANodeThatIsListedTwiceDoesNotOutnumberTheLiars(t *testing.T) {
	g := validatortest.Genesis(validatortest.Keys(4))
	for second, want := range map[string]bool{"http://127.0.0.1:1/": false, "127.0.0.1:1": false, "127.0.0.1:2": true} {
		c := must(ledgerclient.New(g, []string{"127.0.0.1:1", second}))
		require.Equal(t, want, c.OutnumbersLiars(), second)
		require.Equal(t, want, c.Nodes() == 2, second)
		require.Equal(t, c.Nodes()-1, c.NodeAt(second))
		c.Close()
	}
}

func TestALiarsStatedLengthIsNotAllocatedHoweverItIsListed(t *testing.T) {
	c, ctx := start(t, 4)
	direct := must(ledgerclient.New(c.Genesis, c.Addresses[:1]))
	defer direct.Close()
	must(direct.Block(ctx, 2))
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(serve.URL(c.Addresses[0]))))
	lie := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/checkpoint" {
			proxy.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Length", strconv.Itoa(1<<60))
		_, _ = w.Write(make([]byte, 2*ledger.HeadSize))
	}
	liar, alias := mockNode(t, lie), mockNode(t, lie)
	for second, want := range map[string]string{liar: "must be from 0 to 16777216", alias: "cut short"} {
		up := must(ledgerclient.New(c.Genesis, []string{liar, second}))
		_, err := up.Checkpoint(ctx, ledger.BuiltIn(), 0)
		require.ErrorContains(t, err, want)
		up.Close()
	}
}
