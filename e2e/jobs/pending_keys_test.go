package jobs

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// limit runs a command of the house's that allows a loss of 100 USD.
func (w *world) limit(t *testing.T, code int, line string) {
	t.Helper()
	cmd := w.command(line + " --key 3.key")
	cmd.Args = append(cmd.Args, "--max-loss", "100 USD")
	output, _ := cmd.CombinedOutput()
	require.Equal(t, code, cmd.ProcessState.ExitCode(), "%s", output)
}

func TestALimitOrARevocationOutlastsAChangeThatStillWaits(t *testing.T) { // RU100, RU101, RU102
	t.Parallel()
	for edition := 2; edition <= exchange.Edition; edition++ {
		t.Run(fmt.Sprint("edition ", edition), func(t *testing.T) {
			t.Parallel()
			owner := keyOf(house)
			w := chainWith(t, edition, 10, func(o *devnet.Options) { o.Genesis.Admin = client.AddressOf(owner) })
			w.run(t, 0, "send --key .quayside/faucet.key 100 USD --to "+client.AddressOf(owner).Checksummed())
			bot, wrong := client.AddressOf(keyOf(50)), client.AddressOf(keyOf(51))
			w.limit(t, 0, "key add --at RTM-USD=10 "+bot.Checksummed())
			entry, index := must(w.OwnKey(w.ctx, client.AddressOf(owner)))(t), must(w.KeyIn(w.ctx, bot, house))(t).Index

			sequencer := w.cluster.Of(deploy.Sequencer)[0]
			sequencer.Kill()
			mistake := must(w.Force(w.ctx, owner, owner, entry, client.Grant(index, client.Limit{Price: 25_00, MaxLoss: 100_000_00, MaxLots: 4000})))(t)
			w.limit(t, 0, "key limit --force --at RTM-USD=10 "+bot.Checksummed())
			must(mistake.Outcome(w.ctx))(t)
			var mayLose uint64
			for _, g := range must(w.Key(w.ctx, index))(t).Grants {
				mayLose += g.MaxLoss
			}
			require.EqualValues(t, 100_00, mayLose)

			mistake = must(w.Force(w.ctx, owner, owner, entry, client.AddKey(wrong, false)))(t)
			w.run(t, 0, "key revoke --force --key 3.key "+wrong.Checksummed())
			added := must(mistake.Outcome(w.ctx))(t).Operations[0].GetNewKey()
			require.True(t, must(w.Key(w.ctx, added))(t).Key.Revoked)

			check(t, sequencer.Start())
			w.limit(t, 0, "key limit --at RTM-USD=10 --at LAX-USD=25 "+bot.Checksummed())
			w.run(t, 8, "key revoke --key 3.key "+client.AddressOf(keyOf(52)).Checksummed())
			w.run(t, 0, "market close LAX-USD --key 3.key")
			w.limit(t, 0, "key limit --at RTM-USD=10 "+bot.Checksummed())
			w.limit(t, 2, "key limit --at RTM-USD=10 --at LAX-USD=25 "+bot.Checksummed())
		})
	}
}

func TestARevocationOutlastsAnAdditionThatNoNodeReports(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "RU106", Symptom: keyStillWorks}, func(t *testing.T) {
		w, wrong := chainWith(t, exchange.Edition, 10, func(*devnet.Options) {}), client.AddressOf(keyOf(51))
		link, network := w.detour(t)
		adding := w.command("key add --full-rights --key 3.key " + wrong.Checksummed() + network)
		check(t, adding.Start())
		select {
		case <-link.held:
		case <-w.ctx.Done():
		}
		entry := must(w.OwnKey(w.ctx, client.AddressOf(keyOf(house))))(t)
		must(w.ForceCancel(w.ctx, w.cluster.Faucet, keyOf(house), entry, client.RevokePublicKey(wrong), nil))(t)
		close(link.open)
		_ = adding.Wait() // the key table tells
		require.Nil(t, must(w.FindKey(w.ctx, wrong, client.Signs(&entry.Account)))(t), keyStillWorks)
	})
}

func TestAnEarlierLimitDoesNotUndoALaterOne(t *testing.T) { // RU100
	t.Parallel()
	w := chainWith(t, exchange.Edition, 10, func(o *devnet.Options) { o.Genesis.Limits.InboxBlocks = 80 })
	owner, bot := keyOf(house), client.AddressOf(keyOf(50))
	w.run(t, 0, "send --key .quayside/faucet.key 100 USD --to "+client.AddressOf(owner).Checksummed())
	w.limit(t, 0, "key add --at RTM-USD=10 "+bot.Checksummed())
	w.sync(t)
	entry, index := must(w.OwnKey(w.ctx, client.AddressOf(owner)))(t), must(w.KeyIn(w.ctx, bot, house))(t).Index
	w.cluster.Of(deploy.Sequencer)[0].Kill()

	earlier := w.command("key limit --force --key 3.key --at RTM-USD=10 " + bot.Checksummed())
	earlier.Args = append(earlier.Args, "--max-loss", "100,000 USD")
	check(t, earlier.Start())
	for len(must(w.Forcing(w.ctx, entry))(t)) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	later := must(w.Force(w.ctx, w.cluster.Faucet, owner, entry, client.Grant(index, client.Limit{Market: must(w.Market("RTM-USD"))(t), Price: 1})))(t)
	must(later.Outcome(w.ctx))(t)
	_ = earlier.Wait() // the grant tells
	require.Zero(t, must(w.Key(w.ctx, index))(t).Grants[0].MaxLoss)
}
