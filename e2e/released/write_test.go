package released

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/sequencer/replication"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

var (
	release     = flag.String("release", "", "a released quayside command, whose archive TestWriteAnArchive is to make")
	releaseName = flag.String("name", "", "that archive's name; by default, the release's version")
)

// TestWriteAnArchive is run once for each release:
//
//	go test ./e2e/released -run WriteAnArchive -release /path/to/quayside
func TestWriteAnArchive(t *testing.T) {
	if *release == "" {
		t.Skip("it needs -release")
	}
	dir := filepath.Join(t.TempDir(), "cluster")
	run := func(args string) string {
		output, err := exec.Command(*release, strings.Fields(args)...).CombinedOutput()
		if err != nil {
			t.Fatalf("quayside %s: %v\n%s", args, err, output)
		}
		return string(output)
	}
	run("init " + dir + " --devnet --no-tls --block-time " + devnettest.BlockTime.String() +
		" --ledger 127.0.0.1:7100,127.0.0.1:7102 --sequencers 127.0.0.1:7200,127.0.0.1:7202,127.0.0.1:7204 --verifiers 127.0.0.1:7400" + wideChain)
	c, was := open(t, dir, *release), &memory{Blocks: map[uint64]string{}, Archived: map[uint64]string{}}
	c.configure(c.Of(deploy.Ledger)[0], "keep_blocks = 300")
	c.configure(c.Of(deploy.Verifier)[0], "history_mib = 1\narchive = {location = 'archive'}") // small segments, so that some are archived
	c.start(deploy.Ledger, deploy.Sequencer, deploy.Verifier)
	lying, stopLying := context.WithCancel(c.ctx)
	defer stopLying()
	lost := c.liveTheEarlyDays(lying)
	c.payTheClerksFiles(*release)
	c.runReleased("backup %s", backupFile)
	c.liveTheLastDay(was)
	c.cutThePower(was)
	stopLying()
	<-lost
	for _, pattern := range []string{
		"ledger1/archive/*", "verifier0/archive/*",
		"ledger1/data/checkpoint", "sequencer0/data/posted.checkpoint", "sequencer2/data/posted.checkpoint",
		"verifier0/data/history/*.meta", "verifier0/data/replay/*/*.journal", "verifier*/data/replay/*/*.survey",
	} {
		if found, _ := filepath.Glob(filepath.Join(dir, pattern)); len(found) == 0 {
			t.Errorf("the cluster has no %s", pattern)
		}
	}
	for _, node := range c.Nodes {
		c.check(os.Remove(node.LogFile()))
	}
	c.check(pack(dir, filepath.Join("testdata", cmp.Or(*releaseName, strings.Fields(run("version"))[1])+archiveSuffix), was))
}

func (c *cluster) configure(node *devnet.Node, setting string) {
	path := filepath.Join(node.Home, "node.toml")
	rest, err := os.ReadFile(path)
	c.check(err)
	c.check(os.WriteFile(path, append([]byte(setting+"\n"), rest...), 0o644))
}

func (c *cluster) deposit(name string, asset uint16) {
	_, err := c.client.DepositTo(c.ctx, c.Faucet, addressOf(name), asset, 1_000_000)
	c.check(err)
}

func (c *cluster) join(name string, asset uint16) *client.Signer {
	c.deposit(name, asset)
	return c.signer(name)
}

func order(id uint32, side client.Side, price, lots uint64) client.Op {
	return client.Place(client.Order{Market: laxUSD, ID: id, Side: side, Price: price, Lots: lots})
}

// liveTheEarlyDays makes accounts 1 to 6, and a history that is final and pruned. It leaves a
// liar waiting for the next trade, since a liar needs the early blocks.
func (c *cluster) liveTheEarlyDays(lying context.Context) (ended <-chan struct{}) {
	buyer, seller, busy := c.join("buyer", usd), c.join("seller", lax), c.join("busy", usd)
	c.join("late", usd)
	payer := c.join("payer", usd)
	c.do(seller, order(1, client.Sell, 100, 50), order(2, client.Sell, 101, 50), order(3, client.Sell, 150, 70))
	c.do(buyer, order(1, client.Buy, 101, 60), order(2, client.Buy, 90, 5), client.OpenAccount(addressOf("opened")))
	trader := client.AddKey(addressOf("trader"), true)
	trader.NoLimit = true
	added := c.do(buyer, trader, client.AddKey(addressOf("spare"), false))
	c.do(buyer, client.RevokeKey(added.Operations[1].GetNewKey()), client.Withdraw(addressOf("payee"), usd, withdrawn))
	forced, err := c.client.Force(c.ctx, c.Faucet, keyOf("seller"), c.key("seller"), client.Cancel(laxUSD, 3))
	c.check(err)
	c.check(forced.Posted(c.ctx))
	c.do(buyer, order(3, client.Sell, 101, 20))
	lost := c.lie(lying, liar.WrongLastStep, cast.Prompt)
	c.openTheDesk()

	// Each payment is an entry of the sequencers' log, which takes a snapshot after some thousands.
	for range replication.DefaultKeptEntries {
		sent, err := busy.Send(c.ctx, client.Transfer(0, usd, 1))
		c.check(err)
		c.check(sent.Accepted(c.ctx))
	}
	c.until("the verifier has archived some history", func(context.Context) bool {
		var payments []client.Op
		for cents := range uint64(200) {
			payments = append(payments, client.Transfer(0, usd, 1+cents%3))
		}
		for range 10 {
			_, err := busy.Send(c.ctx, payments...)
			c.check(err)
		}
		c.do(busy, payments[0])
		found, _ := filepath.Glob(filepath.Join(c.Dir, "verifier0/archive/*/*"))
		return len(found) > 0
	})
	<-lost // or the next liar might still find the first fills fresh
	ended = c.lie(lying, liar.WrongFill, cast.Slow)
	c.do(payer, client.Withdraw(addressOf("payee"), usd, withdrawn))
	c.check(c.client.WaitPaid(c.ctx, 1, nil))
	c.until("one ledger node has pruned, and the other archived", func(context.Context) bool {
		last := c.do(payer, client.Transfer(0, usd, 1))
		c.until("a batch's time has passed", func(context.Context) bool { return c.height() > last.Height+30 })
		volumes, _ := filepath.Glob(filepath.Join(c.Dir, "ledger1/archive/*/*"))
		return c.blockID(c.Of(deploy.Ledger)[0], 1) == "Gone" && len(volumes) > 0
	})
	return ended
}

// lie starts a liar. The channel closes when it has ended.
func (c *cluster) lie(ctx context.Context, lie liar.Lie, style cast.Style) <-chan struct{} {
	name := string(lie)
	c.check(c.client.LedgerSend(c.ctx, c.Faucet, addressOf(name), usd, 2*c.Genesis.Game.MinBond))
	ended := make(chan struct{})
	config := liar.Config{Genesis: c.Genesis, Ledgers: c.Ledger, Key: keyOf(name), Dir: c.t.TempDir(), Lie: lie, Styles: []cast.Style{style}}
	go func() {
		defer close(ended)
		if _, err := liar.Run(ctx, config); err != nil && ctx.Err() == nil {
			c.t.Errorf("the liar who tells %s: %v", name, err)
		}
	}()
	return ended
}

func (c *cluster) height() uint64 {
	status, err := apiconnect.NewLedgerServiceClient(c.http, serve.URL(c.Ledger[0])).GetStatus(c.ctx, &api.LedgerGetStatusRequest{})
	c.check(err)
	return status.GetHeight()
}

// liveTheLastDay makes what will not be final, and notes the verifier's answers.
func (c *cluster) liveTheLastDay(was *memory) {
	// On a pruned ledger an emptied sequencer copies a peer's state, and saves it.
	for _, node := range c.Of(deploy.Sequencer) {
		c.check(node.Wipe())
		c.start(deploy.Sequencer)
	}
	c.until("each sequencer has a snapshot of its log", func(context.Context) bool {
		found, _ := filepath.Glob(filepath.Join(c.Dir, "sequencer*/data/raft/snapshot*"))
		return len(found) == len(c.Sequencers)
	})
	c.openTheCrowd()
	c.do(c.trader(), order(tradersOrder, client.Buy, 80, 4))
	late := c.signer("late")
	last := c.do(late, order(1, client.Buy, 101, 10), order(2, client.Buy, 95, 3), client.Withdraw(addressOf("payee"), usd, withdrawn),
		c.buyFromTheDesk(3))
	c.sellAWithdrawal()
	was.Withdrawals, was.Sold, was.DuelBatch = last.Operations[2].Withdrawal.GetNumber()+2, 1, last.Batch

	ask := func(method, request string, args ...any) {
		request = fmt.Sprintf(request, args...)
		was.Answers = append(was.Answers, answer{method, request, c.read(method, request)})
	}
	for _, account := range []uint64{1, 2, 3, 4, 6, c.key("desk").Account} {
		ask("GetAccount", `{"account": %d}`, account)
		ask("ListOrders", `{"account": %d}`, account)
		ask("GetStatement", `{"account": %d, "limit": 100}`, account)
		ask("GetStatement", `{"account": %d, "limit": 100, "latest": true}`, account)
	}
	for number := uint64(0); number <= last.Number; number += 1 + number/8 {
		ask("GetTransaction", `{"number": %d}`, number)
		ask("GetTransaction", `{"key_sequence": {"key": 3, "sequence": %d}}`, number/2)
	}
	ask("GetTransaction", `{"id": %q}`, last.Id)
	ask("GetTransaction", `{"id": %q}`, c.transaction(last.Number/2).Id)
	ask("FindKeys", `{"public_key": %q}`, addressOf("spare"))
	ask("GetKey", `{"index": %d}`, c.key("quoter").Index)
	ask("GetKey", `{"index": %d}`, c.key("stolen").Index)
	ask("ListTradingFees", `{}`)
	ask("FindReferences", `{"account": %d, "references": ["Inv-0042"]}`, c.key("desk").Account)
	ask("GetBook", `{"market": %d}`, laxUSD)
	ask("ListTrades", `{"market": %d}`, laxUSD)
	ask("GetWithdrawal", `{"number": 0}`)
	ask("ListBlocks", `{"from": 1, "limit": %d}`, last.Height)
	disputed, err := c.client.DisputedBatches(c.ctx, 2)
	c.check(err)
	ask("GetDispute", `{"batch": %d}`, disputed.Batches[0].Number)
	ask("ListBatches", `{"from": 1, "limit": %d}`, disputed.FinalBatch)
	for _, account := range []uint64{1, 3} {
		proof, err := c.client.ProveBalance(c.ctx, account)
		c.check(err)
		was.Proofs = append(was.Proofs, proof)
	}
}

// payTheClerksFiles has the release's own command pay one file to its end, and kills it in the middle of another.
func (c *cluster) payTheClerksFiles(binary string) {
	c.join("clerk", usd).Close()
	c.check(os.Mkdir(filepath.Join(c.Dir, clerksFolder), 0o755))
	c.check(keyfile.Write(filepath.Join(c.Dir, clerksFolder, "clerk.key"), keyOf("clerk")))
	for name, rows := range clerksFiles {
		rows = strings.Replace(rows, "0.03,USD,", "0.03,USD,INV-3", 1) // or it passes for the total of the two above
		c.check(os.WriteFile(filepath.Join(c.Dir, clerksFolder, name), []byte(rows), 0o644))
	}
	if output, err := c.pay(binary, "paid.csv").CombinedOutput(); err != nil {
		c.t.Fatalf("pay: %v\n%s", err, output)
	}
	interrupted := c.pay(binary, "interrupted.csv")
	accepted := c.sequencerStatus().AcceptedTicket
	c.check(interrupted.Start())
	for c.sequencerStatus().AcceptedTicket == accepted {
		runtime.Gosched() // a block's time would let it finish
	}
	c.check(interrupted.Process.Kill())
	if interrupted.Wait() == nil {
		c.t.Fatal("pay finished before it was killed")
	}
}

func (c *cluster) transaction(number uint64) *api.Transaction {
	found, err := c.client.TransactionNumbered(c.ctx, number)
	c.check(err)
	return found.Transaction
}

var errMoved = errors.New("the liar has moved")

// cutThePower stops the verifier while the liar thinks, the ledger once the liar has
// moved, and the sequencers when they have accepted what they cannot post.
func (c *cluster) cutThePower(was *memory) {
	payer, crowd := c.signer("payer"), c.signer("crowd")
	was.CrowdKeeps = c.cents("crowd")
	var asked uint64
	c.until("the duel is under way", func(ctx context.Context) bool {
		dispute, _ := c.client.Dispute(ctx, was.DuelBatch)
		if len(dispute.GetDuels()) == 0 {
			return false
		}
		duel := dispute.Duels[0]
		asked, was.DuelRoot, was.DuelMoves = dispute.Position.Height, dispute.Batch.TrueRoot, len(duel.Moves)+1
		return len(duel.Moves) >= 2 && slices.ContainsFunc(dispute.Rivals, func(r *api.Rival) bool {
			return r.Stake == duel.ToMove && r.Root != was.DuelRoot
		})
	})
	c.kill(deploy.Verifier)
	up, err := ledgerclient.New(c.Genesis, c.Ledger)
	c.check(err)
	defer up.Close()
	was.CrowdKeeps -= c.payCents(crowd)
	last := asked
	err = up.Follow(c.ctx, asked+1, func(b ledgerclient.Block) error {
		if last = b.Height; slices.ContainsFunc(ledger.Unbundle(b.Txs), ledger.IsMove) {
			return errMoved
		}
		return nil
	})
	if !errors.Is(err, errMoved) {
		c.t.Fatal(err)
	}
	c.until("the move is on both disks", func(context.Context) bool { return c.height() > last+1 })
	for height := uint64(1); height <= last; height += 1 + height/8 {
		was.Archived[height] = c.blockID(c.Of(deploy.Ledger)[1], height)
	}
	c.Of(deploy.Ledger)[1].Pause() // the ledger halts, and the other node still serves
	for height := uint64(1); height <= last; height++ {
		if id := c.blockID(c.Of(deploy.Ledger)[0], height); id != "Gone" || height == 1 {
			was.Blocks[height] = id
		}
	}
	c.kill(deploy.Ledger)
	for range 5 {
		sent, err := payer.Send(c.ctx, client.Transfer(0, usd, 1))
		c.check(err)
		c.check(sent.Accepted(c.ctx))
		was.Unposted = append(was.Unposted, sent.ID)
	}
	was.LogID = c.sequencerStatus().GetPosted().GetLogId()
	c.kill(deploy.Sequencer)
	payer.Close()
}
