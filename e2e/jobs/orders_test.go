package jobs

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/user/network"
)

// restMany rests so many bids of one lot, with ids from first on.
func (w *world) restMany(t *testing.T, signer *client.Signer, first, count int, price uint64) {
	var ops []client.Op
	for id := range count {
		ops = append(ops, client.Place(client.Order{ID: uint32(first + id), Price: price, Lots: 1}))
	}
	var sent []*client.Sent
	for some := range slices.Chunk(ops, client.MaxOps) {
		sent = append(sent, must(signer.SendBy(w.ctx, client.Forever, some...))(t))
	}
	for _, s := range sent {
		check(t, client.Failure(must(s.Outcome(w.ctx))(t)))
	}
}

func (w *world) openIDs(t *testing.T, account uint64) (ids []uint32) {
	w.sync(t)
	for _, order := range must(w.Orders(w.ctx, account))(t).Orders {
		ids = append(ids, order.Id)
	}
	return ids
}

func (w *world) addedSigner(t *testing.T, file string, account uint64) *client.Signer {
	w.sync(t)
	key := must(client.ReadKey(filepath.Join(w.dir, file)))(t)
	signer := must(w.SignerFor(w.ctx, key, must(w.KeyIn(w.ctx, client.AddressOf(key), account))(t)))(t)
	t.Cleanup(signer.Close)
	return signer
}

func TestAMakerKnowsItsOrdersAndBoundsItsKeys(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	t.Run("an order that meets its owner's says so", w.selfTrade)
	t.Run("a sequencer's false word on a key", w.falseSigner)
	t.Run("replace", w.replaceByCommand)
	t.Run("a key's limit", w.limitedKey)
	t.Run("a revocation that was left half done", w.halfRevoked)
	t.Run("every feed gives the open orders", w.feedsOfOrders)
}

func (w *world) selfTrade(t *testing.T) {
	w.run(t, 0, "order place --key 1.key buy 500 LAX-USD --price 1 --id 770011")
	w.run(t, 0, "transfer --key 4.key --to 1 100 LAX")
	w.run(t, 5, "order place --key 1.key sell 1 LAX-USD --price 1 --type ioc", "order 770011: to buy 500 LAX at 1.00 USD in LAX-USD, is cancelled", "1 LAX is dropped")
	w.run(t, 0, "order place --key 1.key buy 500 LAX-USD --price 1 --id 770022")
	w.run(t, 0, "order place --key 1.key sell 1 LAX-USD --price 1 --id 3", "order 770022", "order 3: 1 LAX rests at 1.00 USD")
	w.run(t, 0, fmt.Sprint("tx ", w.now(t)-2), "account 1C's order 770022", "same account met it")
	w.run(t, 0, "order cancel-all --key 1.key", "order 3: to sell 1 LAX")

	watch := w.command("order watch --account 1 --from 0")
	lines := bufio.NewReader(must(watch.StdoutPipe())(t))
	check(t, watch.Start())
	defer func() { _, _ = watch.Process.Kill(), watch.Wait() }()
	require.Contains(t, must(lines.ReadString('\n'))(t), "LAX-USD, order 770011: 500 LAX rests at 1.00 USD")
}

// The verifiers cannot find the key, and the sequencer names an entry that a stranger has made for it.
func (w *world) falseSigner(t *testing.T) {
	public := client.AddressOf(keyOf(house))
	planted := must(w.signer(t, 0).Do(w.ctx, client.AddKey(public, true)))(t).Operations[0].GetNewKey()
	const keys, signer = apiconnect.VerifierServiceFindKeysProcedure, apiconnect.SequencerServiceFindSignerProcedure
	slow := w.lagging(t, func(n *client.Network) *[]string { return &n.Verifiers }, map[string]http.Handler{
		keys: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }),
	})
	lying := w.lagging(t, func(n *client.Network) *[]string { return &n.Sequencers }, map[string]http.Handler{
		signer: connect.NewUnaryHandlerSimple(signer, func(context.Context, *api.FindSignerRequest) (*api.FindSignerResponse, error) {
			return &api.FindSignerResponse{Keys: []*api.Key{{Index: planted, PublicKey: public.String(), Account: house, OpenedAccount: true}}}, nil
		}),
	})
	dir := strings.Fields(lying)[1]
	both := must(network.Load(dir))(t)
	both.Verifiers = must(network.Load(strings.Fields(slow)[1]))(t).Verifiers
	check(t, both.Save(dir))
	w.run(t, 4, "order cancel-all --key 3.key"+lying, "it ran in account 0")
	w.syncVerifiers(t)
	w.run(t, 8, "order cancel-all --key 3.key", "name the account") // the key has now signed only in the stranger's
	w.changeKeys(t, "order cancel-all --key 3.key --account 3")
}

func (w *world) replaceByCommand(t *testing.T) {
	w.run(t, 0, "order place --key 4.key sell 10 LAX-USD --price 26 --id 1")
	w.run(t, 0, "order place --key 2.key buy 7 LAX-USD --price 26")
	w.run(t, 0, "order replace --key 4.key LAX-USD 1 sell 10 --price 26.01", "3 LAX rests at 26.01 USD")
	w.run(t, 0, "order replace --key 4.key LAX-USD 1 sell 9 --price 26.01", "1 LAX is taken off")
	w.run(t, 0, "order list --key 4.key", "after 7 LAX has traded")
	w.run(t, 0, "order place --key 2.key buy 2 LAX-USD --price 26.01")
	w.run(t, 5, "order replace --key 4.key LAX-USD 1 sell 10 --price 26.02", "no_such_order")
	require.Empty(t, w.openIDs(t, carrier))
}

func (w *world) limitedKey(t *testing.T) { // M17
	public := w.run(t, 0, "key new bot.key")
	add, bot := "key add --key 3.key "+public, " --key bot.key --account 3"
	limited := func(line, loss string, more ...string) {
		t.Helper()
		cmd := w.command(line + " --at LAX-USD=25")
		cmd.Args = append(append(cmd.Args, "--max-loss", loss), more...)
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "in LAX-USD it may lose "+loss)
	}
	w.run(t, 2, add, "--max-loss", "--no-limit")
	w.run(t, 2, add+" --at LAX-USD=25", "--max-loss")
	limited(add, "100.00 USD")
	limited(add, "100.00 USD")
	require.Len(t, must(w.Account(w.ctx, house))(t).Keys, 2, "a second try adds no second key")
	w.run(t, 2, add+" --no-limit", "within its limits")
	w.run(t, 5, "order place buy 1 LAX-USD --price 500"+bot, "over_budget")
	w.run(t, 5, "order place buy 41 LAX-USD --price 25"+bot, "over_position")
	w.run(t, 5, "order place buy 1 SHA-USD --price 1"+bot, "no_grant")
	w.run(t, 0, "order place buy 1 LAX-USD --price 120 --id 1"+bot)
	w.run(t, 0, "key list --key 3.key", "its orders could lose 95.00 USD")

	limited("key limit --key 3.key "+public, "50.00 USD", "--max-position", "100,000 USD")
	require.Empty(t, w.openIDs(t, house), "an order outlived its limit")
	w.restMany(t, w.addedSigner(t, "bot.key", house), 0, 2000, 2500)
	w.run(t, 0, "order place --key 3.key buy 1 LAX-USD --price 1 --id 5000")
	output := w.run(t, 0, "key revoke --key 3.key "+public)
	require.Equal(t, 2000, strings.Count(output, "since its key was revoked"))
	require.Equal(t, []uint32{5000}, w.openIDs(t, house))
}

func (w *world) halfRevoked(t *testing.T) { // RU82
	for _, file := range []string{"by-name.key", "by-number.key"} {
		name := w.run(t, 0, "key new "+file)
		w.run(t, 0, "key add --no-limit --key 3.key "+name)
		bot := w.addedSigner(t, file, house)
		w.restMany(t, bot, 0, 1200, 100)
		_, err := w.signer(t, house).Do(w.ctx, client.RevokeKey(bot.Key))
		require.True(t, client.Unfinished(err), err)
		if file == "by-number.key" {
			name = fmt.Sprint(bot.Key)
		}
		w.run(t, 0, "key revoke --key 3.key "+name, "was already revoked")
		require.Equal(t, []uint32{5000}, w.openIDs(t, house))
	}
	w.run(t, 5, "key revoke --key 3.key 2", "no_such_key")
}

// feedsOfOrders has two accounts deal at random, and ends with a forced cancel.
func (w *world) feedsOfOrders(t *testing.T) {
	w.run(t, 0, "send --key .quayside/faucet.key 10 USD --to "+client.AddressOf(keyOf(maker)).Checksummed())
	require.Empty(t, w.openIDs(t, maker))
	followed, from := pull(t, w.FollowOrders(w.ctx, maker)), w.now(t)
	followed()
	provisional := pull(t, w.WatchProvisional(w.ctx, []uint64{maker}, nil))
	provisional()
	signers, random := []*client.Signer{w.signer(t, maker), w.signer(t, taker)}, rand.New(rand.NewPCG(1, 2))
	var last *client.Sent
	for n := range 400 {
		side := client.Side(random.IntN(2))
		order := client.Order{ID: random.Uint32N(8), Side: side, Price: 200 + 3*uint64(side) + random.Uint64N(6), Lots: 1 + random.Uint64N(4)}
		op := []client.Op{client.Place(order), client.Place(order), client.Replace(order), client.Cancel(0, order.ID)}[random.IntN(4)]
		last = must(signers[n%2].SendBy(w.ctx, client.Forever, op))(t)
		check(t, last.Accepted(w.ctx))
	}
	must(signers[0].Do(w.ctx, client.Place(client.Order{ID: 99, Price: 1, Lots: 1})))(t)
	key := keyOf(maker)
	forced := must(w.Force(w.ctx, key, key, must(w.OwnKey(w.ctx, client.AddressOf(key)))(t), client.Cancel(0, 99)))(t)
	end := must(forced.Outcome(w.ctx))(t).Number

	want := map[client.OrderName]client.OpenOrder{}
	for _, o := range must(w.Orders(w.ctx, maker))(t).Orders {
		want[client.OrderName{ID: o.Id}] = client.OpenOrder{Side: client.Side(o.Side - 1), Price: o.Price, Lots: o.Lots, Filled: o.Filled}
	}
	require.NotEmpty(t, want)
	open := followed()
	for open.Next <= end {
		open = followed()
	}
	require.Equal(t, want, open.Orders)

	fromTransactions := client.OpenOrders{Account: maker}
	for next, at := pull(t, w.WatchTransactions(w.ctx, from, client.Filter{Account: new(uint64(maker))})), from; at <= end; {
		update := next()
		for _, tx := range update.Transactions {
			for _, op := range tx.Operations {
				fromTransactions.Apply(op.OrderEvents)
			}
		}
		at = update.Next
	}
	require.Equal(t, want, fromTransactions.Orders)

	likely := client.OpenOrders{Account: maker}
	for update := new(api.ProvisionalUpdate); len(update.ForcedOrderEvents) == 0; {
		if update = provisional(); update.Reset_ != nil {
			t.Log("the feed was reset, as it may be, and so has no more to say of these")
			return
		}
		likely.Apply(update.ForcedOrderEvents)
		for _, tx := range update.Transactions {
			likely.Apply(tx.OrderEvents)
		}
	}
	require.Equal(t, want, likely.Orders)
}

func TestUnderEdition1ARevocationCancelsAndALimitIsRefused(t *testing.T) {
	t.Parallel()
	w := smallChain(t, 1)
	public := w.run(t, 0, "key new bot.key")
	cmd := w.command("key add --key 1.key --at LAX-USD=25 " + public)
	cmd.Args = append(cmd.Args, "--max-loss", "100 USD")
	output, _ := cmd.CombinedOutput()
	require.Equal(t, 3, cmd.ProcessState.ExitCode())
	require.Contains(t, string(output), "limits need edition 2")
	w.run(t, 0, "key add --no-limit --key 1.key "+public)
	w.restMany(t, w.addedSigner(t, "bot.key", maker), 0, 2000, 50_000)
	w.run(t, 3, "order replace --key 1.key LAX-USD 1 buy 1 --price 1", "need edition 2")
	require.Equal(t, 2000, strings.Count(w.run(t, 0, "key revoke --key 1.key "+public), "is cancelled"))
	require.Empty(t, w.openIDs(t, maker))
}

func (w *world) each(role deploy.Role, do func(*devnet.Node)) {
	for _, node := range w.cluster.Of(role) {
		do(node)
	}
}

// together runs commands at once. Each must be posted with no verifier's word.
func (w *world) together(t *testing.T, lines ...string) {
	done := make(chan struct{})
	for _, line := range lines {
		go func() {
			w.run(t, 4, line, "not confirmed")
			done <- struct{}{}
		}()
	}
	for range lines {
		<-done
	}
}

func TestCancelsAndRevocationsNeedNoVerifier(t *testing.T) {
	t.Parallel()
	for edition := 1; edition < len(machine.Editions()); edition++ {
		t.Run(fmt.Sprint("edition ", edition), func(t *testing.T) {
			t.Parallel()
			w := chainWith(t, edition, 10, func(o *devnet.Options) { o.Gateways = 1 })
			bot := w.run(t, 0, "key new bot.key")
			w.run(t, 0, "key add --no-limit --key 3.key "+bot)
			w.run(t, 0, "send --key .quayside/faucet.key 10 USD --to "+client.AddressOf(keyOf(taker)).Checksummed())
			w.restMany(t, w.signer(t, maker), 0, 2500, 100)
			w.restMany(t, w.signer(t, taker), 0, 3, 100)
			w.restMany(t, w.addedSigner(t, "bot.key", house), 0, 1200, 100) // RU82

			w.each(deploy.Verifier, (*devnet.Node).Pause)
			waiting := w.command("order place --key 1.key buy 1 LAX-USD --price 1") // it takes the key's lock
			check(t, waiting.Start())
			w.together(t, "order cancel-all --key 1.key", "order cancel --key 2.key LAX-USD 0", "order cancel --force --key 2.key LAX-USD 1", "key revoke --key 3.key "+bot)
			_, _ = waiting.Process.Kill(), waiting.Wait()
			w.each(deploy.Verifier, (*devnet.Node).Resume)
			require.Equal(t, [][]uint32{nil, {2}, nil}, [][]uint32{w.openIDs(t, maker), w.openIDs(t, taker), w.openIDs(t, house)})
		})
	}
}

func TestForcedCancelsAndRevocationsNeedOnlyTheLedger(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	bot := w.run(t, 0, "key new bot.key")
	w.run(t, 0, "key add --no-limit --key 3.key "+bot)
	for account := maker; account <= house; account++ {
		w.run(t, 0, "send --key .quayside/faucet.key 10 USD --to "+client.AddressOf(keyOf(account)).Checksummed())
	}
	w.run(t, 0, "order place --key 1.key buy 1 LAX-USD --price 1 --id 9")
	w.restMany(t, w.signer(t, maker), 0, 2, 100)
	w.restMany(t, w.signer(t, taker), 0, 3, 100)
	w.restMany(t, w.addedSigner(t, "bot.key", house), 0, 3, 100)

	w.each(deploy.Verifier, (*devnet.Node).Pause)
	w.each(deploy.Sequencer, (*devnet.Node).Pause)
	w.together(t, "order cancel --force --key 1.key LAX-USD 0", "order cancel --force --key 1.key LAX-USD 1",
		"order cancel-all --force --key 2.key --key-number 2")
	for range 2 {
		w.run(t, 4, "key revoke --force --key 3.key "+bot, "`quayside key list`", "not confirmed")
	}
	w.each(deploy.Verifier, (*devnet.Node).Resume)
	w.each(deploy.Sequencer, (*devnet.Node).Resume)
	require.Equal(t, [][]uint32{{9}, nil, nil}, [][]uint32{w.openIDs(t, maker), w.openIDs(t, taker), w.openIDs(t, house)})
}

func TestAForcedCancelAllWithNoVerifierEndsMoreOrdersThanOneTransactionRemoves(t *testing.T) { // MK63
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	w.run(t, 0, "send --key .quayside/faucet.key 10 USD --to "+client.AddressOf(keyOf(maker)).Checksummed())
	w.restMany(t, w.signer(t, maker), 0, 2500, 100)

	w.each(deploy.Verifier, (*devnet.Node).Pause)
	w.each(deploy.Sequencer, (*devnet.Node).Pause)
	said := w.run(t, 4, "order cancel-all --force --key 1.key --key-number 1", "not confirmed")
	w.each(deploy.Verifier, (*devnet.Node).Resume)
	w.each(deploy.Sequencer, (*devnet.Node).Resume)
	require.Zero(t, len(w.openIDs(t, maker)), "orders are left")
	require.Contains(t, said, "order cancel-after never")

	const place = "order place --key 1.key buy 1 LAX-USD --price 1 --id 9000"
	w.run(t, 5, place, "switch has tripped")
	w.run(t, 0, "order cancel-after never --key 1.key")
	w.run(t, 0, place)
	require.Equal(t, []uint32{9000}, w.openIDs(t, maker))
}

func TestAForcedCancelAllInOneMarketWithNoVerifierEndsAllItsOrders(t *testing.T) { // MK63
	t.Parallel()
	w := smallChain(t, 4)
	cancelOneMarketWithNoVerifier(t, w)
	w.run(t, 0, "order cancel-all LAX-USD --key 1.key")
	w.run(t, 0, "order place --key 1.key buy 1 LAX-USD --price 1 --id 9000")
	require.Equal(t, []uint32{9000}, w.openIDs(t, maker))
}

const ordersAreLeft = "orders are left"

func TestUnderEdition3AForcedCancelAllInOneMarketWithNoVerifierEndsAllItsOrders(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "MK63", Symptom: ordersAreLeft}, func(t *testing.T) { cancelOneMarketWithNoVerifier(t, smallChain(t, 3)) })
}

func cancelOneMarketWithNoVerifier(t *testing.T, w *world) {
	w.run(t, 0, "send --key .quayside/faucet.key 10 USD --to "+client.AddressOf(keyOf(maker)).Checksummed())
	w.restMany(t, w.signer(t, maker), 0, 1100, 100)

	w.each(deploy.Verifier, (*devnet.Node).Pause)
	w.each(deploy.Sequencer, (*devnet.Node).Pause)
	w.run(t, 4, "order cancel-all LAX-USD --force --key 1.key --key-number 1", "not confirmed")
	w.each(deploy.Verifier, (*devnet.Node).Resume)
	w.each(deploy.Sequencer, (*devnet.Node).Resume)
	w.sync(t)
	require.Zero(t, len(w.openIDs(t, maker)), ordersAreLeft)
}

func TestAForcedRevocationFindsAKeyThatWasAddedAgain(t *testing.T) { // RU82
	t.Parallel()
	revokeAKeyThatWasAddedAgain(t, smallChain(t, len(machine.Editions())-1))
}

const keyStillWorks = "the key still works"

func TestUnderEdition2AForcedRevocationFindsAKeyThatWasAddedAgain(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "RU82", Symptom: keyStillWorks}, func(t *testing.T) { revokeAKeyThatWasAddedAgain(t, smallChain(t, 2)) })
}

func revokeAKeyThatWasAddedAgain(t *testing.T, w *world) {
	bot := w.run(t, 0, "key new bot.key")
	w.run(t, 0, "key add --no-limit --key 3.key "+bot)
	w.run(t, 0, "send --key .quayside/faucet.key 10 USD --to "+client.AddressOf(keyOf(house)).Checksummed())
	w.sync(t)
	public := must(client.AddressFromAPI(bot))(t)
	noted := must(w.KeyIn(w.ctx, public, house))(t)
	again := must(w.signer(t, house).Do(w.ctx, client.RevokeKey(noted.Index), client.AddUnlimitedKey(public)))(t)

	w.each(deploy.Verifier, (*devnet.Node).Pause)
	w.each(deploy.Sequencer, (*devnet.Node).Pause)
	w.run(t, 4, "key revoke --force --key 3.key "+bot)
	w.each(deploy.Verifier, (*devnet.Node).Resume)
	w.each(deploy.Sequencer, (*devnet.Node).Resume)
	w.sync(t)
	require.True(t, must(w.Key(w.ctx, again.Operations[1].GetNewKey()))(t).Key.Revoked, keyStillWorks)
}
