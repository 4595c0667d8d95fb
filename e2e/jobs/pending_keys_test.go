package jobs

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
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

func TestARevocationOutlastsAnAdditionThatNoNodeReports(t *testing.T) { // RU106
	t.Parallel()
	for edition := 2; edition <= exchange.Edition; edition++ {
		t.Run(fmt.Sprint("edition ", edition), func(t *testing.T) {
			t.Parallel()
			w, owner := chainWith(t, edition, 10, func(*devnet.Options) {}), keyOf(house)
			bot, wrong := client.AddressOf(keyOf(50)), client.AddressOf(keyOf(51))
			w.run(t, 0, "send --key .quayside/faucet.key 100 USD --to "+client.AddressOf(owner).Checksummed())
			w.limit(t, 0, "key add --at RTM-USD=10 "+bot.Checksummed())
			second := w.withSecondKey(t) // a command locks its key file
			holdUp := func(line string, more []string, meanwhile func()) {
				link, network := w.detour(t)
				held := w.command(line + second + network)
				held.Args = append(held.Args, more...)
				check(t, held.Start())
				select {
				case <-link.held:
				case <-w.ctx.Done():
				}
				meanwhile()
				close(link.open)
				_ = held.Wait() // the key table tells
				w.sync(t)
			}

			holdUp("key add --full-rights "+wrong.Checksummed(), nil, func() {
				if edition < frame.EndStateEdition {
					w.run(t, 8, "key revoke --force --key 3.key "+wrong.Checksummed())
					return
				}
				entry := must(w.OwnKey(w.ctx, client.AddressOf(owner)))(t)
				must(w.ForceCancel(w.ctx, w.cluster.Faucet, owner, entry, client.RevokePublicKey(wrong), nil))(t)
			})
			assert.Nil(t, must(w.FindKey(w.ctx, wrong, client.Signs(new(uint64(house)))))(t), keyStillWorks)

			twice := client.AddressOf(keyOf(52)) // RU720
			w.run(t, 0, "key add --key 3.key --full-rights "+twice.Checksummed())
			w.sync(t)
			number := must(w.KeyIn(w.ctx, twice, house))(t).Index
			holdUp("key add --full-rights "+twice.Checksummed(), nil, func() {
				w.run(t, 0, fmt.Sprint("key revoke --force --key 3.key ", number))
			})
			assert.Nil(t, must(w.FindKey(w.ctx, twice, client.Signs(new(uint64(house)))))(t), keyStillWorks)

			holdUp("key limit --at RTM-USD=10 "+bot.Checksummed(), []string{"--max-loss", "100,000 USD"}, func() {
				w.limit(t, 0, "key limit --force --at RTM-USD=10 "+bot.Checksummed())
			})
			require.EqualValues(t, 100_00, must(w.Key(w.ctx, must(w.KeyIn(w.ctx, bot, house))(t).Index))(t).Grants[0].MaxLoss)
		})
	}
}

func TestAForcedRevocationReachesAKeyBehindThousandsOfNewerOnes(t *testing.T) { // RU401
	t.Parallel()
	w := chainWith(t, exchange.Edition, 10, func(o *devnet.Options) { o.Genesis.Fees.AddKey = 1 })
	stolen := client.AddressOf(keyOf(50))
	w.run(t, 0, "send --key .quayside/faucet.key 100 USD --to "+client.AddressOf(keyOf(house)).Checksummed())
	w.run(t, 0, "key add --key 3.key --full-rights "+stolen.Checksummed())
	owner := w.signer(t, house)
	var last *client.Sent
	for range 21 {
		last = must(owner.Send(w.ctx, slices.Repeat([]client.Op{client.AddKey(client.AddressOf(keyOf(51)), true)}, 100)...))(t)
	}
	check(t, client.Failure(must(last.Outcome(w.ctx))(t)))
	w.run(t, 0, "key revoke --force --timeout 1m --key 3.key "+stolen.Checksummed(), "is revoked")
	w.sync(t)
	require.Nil(t, must(w.FindKey(w.ctx, stolen, client.Signs(new(uint64(house)))))(t), keyStillWorks)
}

func TestABarredKeysRefusalSaysHowToAddIt(t *testing.T) { // RU541
	t.Parallel()
	w := chainWith(t, exchange.Edition, 10, func(*devnet.Options) {})
	w.run(t, 0, "send --key .quayside/faucet.key 100 USD --to "+client.AddressOf(keyOf(house)).Checksummed())
	key := " --key 3.key " + client.AddressOf(keyOf(50)).Checksummed()
	w.run(t, 8, "key revoke --force"+key)
	w.run(t, 5, "key add --full-rights"+key, "add it with --force")
	w.run(t, 0, "key add --full-rights --force"+key, "has full rights")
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
