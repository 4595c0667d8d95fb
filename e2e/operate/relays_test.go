package operate

import (
	"fmt"
	"iter"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
	"github.com/tidewell/quayside/internal/user/network"
)

func TestAFeedResumesOnARelayThatWasAddedAfterItsOwnWasKilled(t *testing.T) {
	devnettest.Parallel(t)
	s := foundWith(t, []string{"--relays", hosts(t, 1)}, 1)
	s.status(0, "relay0", " readers")
	s.run("configure", "cluster", "--add-relays", hosts(t, 1))
	s.shell("cp -a cluster/relay1 machines; test ! -e machines/relay1/node.key")
	grown, err := network.Load(s.path("cluster"))
	require.NoError(t, err)
	first, added := s.Of(deploy.Relay)[0], s.Adopt(grown)

	payments, book := fmt.Sprint("payments/", payee), "provisional/book/0/10/instant"
	next, stop := iter.Pull2(s.dial().Live(payments, book).Updates(s.ctx))
	defer stop()
	var subscribed bool
	var credits []uint64
	var bids []client.Level
	readUntil := func(done func() bool) {
		for !done() {
			update, err, _ := next()
			require.NoError(t, err)
			subscribed = subscribed || update.Type == "subscribed" && update.Channel == payments
			for _, line := range update.Payments {
				credits = append(credits, line.Credit)
			}
			if update.Book != nil {
				bids = update.Book.Bids
			}
		}
	}
	signer, err := s.client.Signer(s.ctx, seeded.PrivateKey(loadSeed, payee+1))
	require.NoError(t, err)
	act := func(n uint64) {
		_, err := signer.Do(s.ctx, client.Transfer(payee+2, 0, 99), client.Transfer(payee, 0, n),
			client.Place(client.Order{ID: uint32(n), Side: client.Buy, Price: n, Lots: 1}))
		require.NoError(t, err)
	}
	readUntil(func() bool { return subscribed })
	act(1)
	readUntil(func() bool { return len(credits) == 1 && len(bids) == 1 })
	first.Kill()
	act(2)
	s.start(added...)
	act(3)
	readUntil(func() bool { return len(credits) >= 3 && len(bids) == 3 })
	require.Equal(t, []uint64{1, 2, 3}, credits)
}

func resumed(c *client.Client, after client.Cursor) *client.Live {
	live := c.Live()
	live.Resume(after, "payments/0")
	return live
}

// endOf returns once a feed is subscribed or has failed, and reads it on in the background until it fails.
func (s *site) endOf(live *client.Live) <-chan error {
	ended, subscribed := make(chan error, 1), make(chan struct{})
	begin := sync.OnceFunc(func() { close(subscribed) })
	go func() {
		defer begin()
		for update, err := range live.Updates(s.ctx) {
			if err != nil {
				ended <- err
			} else if update.Type == "subscribed" {
				begin()
			}
		}
	}()
	<-subscribed
	return ended
}
