package jobs

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

// outrunLink posts a program's payment of 1 USD to account 20 before all that it passes on.
type outrunLink struct {
	slowLink
	program  *client.Signer
	payments atomic.Int64
}

func (l *outrunLink) Submit(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	ctx = context.WithoutCancel(ctx)
	if _, err := l.program.Do(ctx, client.Pay(20, usd, 100, fmt.Sprint("order-", l.payments.Add(1)))); err != nil {
		return nil, err
	}
	return l.slowLink.Submit(ctx, r)
}

func TestPayGetsPastAProgramsEqualPaymentsOrEnds(t *testing.T) { // RU252
	t.Parallel()
	w := chainWith(t, exchange.Edition, 30, func(*devnet.Options) {})
	second := w.withSecondKey(t)
	link, _ := w.detour(t)
	close(link.open)
	network := w.through(t, &outrunLink{slowLink: link, program: w.signer(t, house)})
	w.write(t, "readable.csv", heading+"20,1,USD,RENT\n")
	w.run(t, 0, "pay readable.csv"+second+network, "1 of 1 rows are paid.")
	w.write(t, "rent.csv", heading+"20,1,USD,Büromiete\n") // the rules cannot read its hash
	w.run(t, 5, "pay rent.csv"+second+network, "keeps making equal payments")
	require.Contains(t, w.read(t, "rent.results.csv"), "failed,similar_reference")
	w.run(t, 0, "pay rent.csv"+second, "1 of 1 rows are paid.")
}
