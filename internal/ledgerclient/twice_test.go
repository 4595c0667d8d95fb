package ledgerclient_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

func TestANodeThatIsListedTwiceDoesNotOutnumberTheLiars(t *testing.T) {
	g := validatortest.Genesis(validatortest.Keys(4))
	for second, want := range map[string]bool{"http://127.0.0.1:1/": false, "127.0.0.1:1": false, "127.0.0.1:2": true} {
		c := must(ledgerclient.New(g, []string{"127.0.0.1:1", second}))
		require.Equal(t, want, c.OutnumbersLiars(), second)
		c.Close()
	}
}
