package sequencer

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

func (c *cluster) nextSequence(node int, key uint64) (uint64, error) {
	response, err := c.members[node].NextSequence(context.Background(), &api.NextSequenceRequest{Keys: []uint64{key}})
	if err != nil {
		return 0, err
	}
	return response.Sequences[0], nil
}

func (c *cluster) sendToLedger(signer string, body ledger.Body) {
	check(c.ledger.Client().Submit(context.Background(), ledger.Sign(validatortest.Key(signer), c.record.chain, body)))
}

func TestAnswers(t *testing.T) {
	t.Parallel()
	c := startStillCluster(t)
	leader, follower, _ := c.roles()

	forged := c.pay(2, 0)
	forged[len(forged)-40] ^= 1
	otherChain := frame.Sign(c.population.PrivateKey(3), frame.ChainID{1}, frame.DomainSequenced, 3, 0, []frame.Op{{Kind: frame.CancelAll}})
	forced := frame.Sign(c.population.PrivateKey(4), c.record.chain, frame.DomainForced, 4, 0, []frame.Op{{Kind: frame.CancelAll}})
	stranger := frame.Sign(c.population.PrivateKey(5), c.record.chain, frame.DomainSequenced, accounts, 0, []frame.Op{{Kind: frame.CancelAll}})
	cases := []struct {
		name string
		tx   []byte
		want api.Refusal_Code
	}{
		{"a second number ahead of the first", c.pay(1, 1), 0},
		{"a first number", c.pay(1, 0), 0},
		{"a gap", c.pay(1, 3), api.Refusal_SEQUENCE_GAP},
		{"a huge gap", c.pay(1, 1<<64-1), api.Refusal_SEQUENCE_GAP},
		{"a forgery", forged, api.Refusal_BAD_SIGNATURE},
		{"another chain's (fault E3)", otherChain, api.Refusal_BAD_SIGNATURE},
		{"a forced one", forced, api.Refusal_BAD_SIGNATURE},
		{"no such key", stranger, api.Refusal_UNKNOWN_KEY},
		{"garbage", make([]byte, 100), api.Refusal_MALFORMED},
		{"nothing", nil, api.Refusal_MALFORMED},
		{"too long", make([]byte, frame.MaxTxSize+1), api.Refusal_MALFORMED},
	}
	var txs [][]byte
	for _, tc := range cases {
		txs = append(txs, tc.tx)
	}
	receipts := c.submitWithGap(c.dial(c.members[follower]), true, txs...)
	for i, tc := range cases {
		got := receipts[i]
		if got.Refusal.GetCode() != tc.want || (tc.want == 0) != (got.Status == api.Receipt_POSTED) || (tc.want == 0) != (got.Refusal.GetMessage() == "") ||
			tc.want == api.Refusal_SEQUENCE_GAP && got.Refusal.ExpectedSequence != 2 {
			t.Errorf("%s: got %v, want %v", tc.name, got, tc.want)
		}
	}
	if receipts[0].Ticket != 2 || receipts[1].Ticket != 1 {
		t.Errorf("tickets %d and %d, want 2 and 1", receipts[0].Ticket, receipts[1].Ticket)
	}

	again := c.post(leader, c.pay(1, 0), c.sign(1, 1, frame.Op{Kind: frame.CancelAll}))
	if again[0].Ticket != 1 || again[0].Height != receipts[1].Height || again[1].Status != api.Receipt_USED {
		t.Errorf("a resend and a rival got %v", again)
	}
	if passed := c.post(follower, c.pay(1, 0))[0]; receipts[1].Repeated || !again[0].Repeated || !passed.Repeated {
		t.Errorf("a first attempt got %v, and its repeats %v and %v", receipts[1], again[0], passed)
	}
	if next, err := c.nextSequence(follower, 1); next != 2 || err != nil {
		t.Errorf("next sequence = %d, %v; want 2", next, err)
	}
	if _, err := c.nextSequence(follower, 1<<63); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("next sequence of no key: %v", err)
	}
	for code, request := range map[connect.Code]*api.SubmitRequest{
		connect.CodeFailedPrecondition: {ChainId: make([]byte, 20), Transactions: txs},
		connect.CodeInvalidArgument:    {ChainId: c.record.chain[:], Transactions: make([][]byte, job.MaxTxs+1)},
		connect.CodeResourceExhausted:  {ChainId: c.record.chain[:], Transactions: [][]byte{make([]byte, job.MaxBytes)}},
	} {
		if _, err := c.members[follower].Submit(t.Context(), request); connect.CodeOf(err) != code {
			t.Errorf("got %v, want %v", err, code)
		}
	}
}

func TestOneKeyThroughThreeStreams(t *testing.T) {
	t.Parallel()
	c := startStillCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	marks := must(c.members[0].WatchPosted(t.Context(), &api.WatchPostedRequest{}))
	const each = 300
	var senders sync.WaitGroup
	for node := range uint64(3) {
		stream := must(c.members[node].SubmitStream(ctx))
		senders.Go(func() {
			for n := range uint64(each) {
				check(stream.Send(&api.SubmitRequest{ChainId: c.record.chain[:], Transactions: [][]byte{c.pay(1, 3*n+node)}}))
			}
			check(stream.CloseRequest())
		})
		senders.Go(func() {
			for n := range uint64(each) {
				response, err := stream.Receive()
				if err != nil { // as it is for all that wait behind a refused number
					t.Errorf("number %d: %v", 3*n+node, err)
					return
				}
				c.record.add([][]byte{c.pay(1, 3*n+node)}, response)
				if r := response.Receipts[0]; r.Ticket != 3*n+node+1 {
					t.Errorf("number %d got %v", 3*n+node, r)
				}
			}
		})
	}
	senders.Wait()
	var all [][]byte
	for n := range uint64(3 * each) {
		all = append(all, c.pay(1, n))
	}
	c.post(0, all...)
	landings := c.readLedger()
	for marks.Receive() {
		mark := marks.Msg()
		if mark.Ticket > 0 && landings[body(all[mark.Ticket-1])][0].height != mark.Height {
			t.Errorf("mark %v names the wrong block", mark)
		}
		if mark.Ticket == 3*each {
			return
		}
	}
	t.Error(marks.Err())
}

func TestKeysWorkOncePostedAndUntilRevoked(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(g *genesis.Genesis) { g.Limits.InboxBlocks = g.Game.Window - 1 })
	key := validatortest.Key("new")
	signed := func(index, sequence uint64) []byte {
		return frame.Sign(key, c.record.chain, frame.DomainSequenced, index, sequence, []frame.Op{{Kind: frame.CancelAll}})
	}
	before := c.status(0).LedgerHeight
	c.sendToLedger("rich", &ledger.Inbox{Deposits: []ledger.Deposit{{Account: frame.NewAccount, PublicKey: keyfile.Public(key), Amount: 500}}})
	if height := c.post(1, signed(accounts, 0))[0].Height; height >= before+c.genesis.Limits.InboxBlocks {
		t.Errorf("a deposit after block %d was usable only in block %d, so no marker placed it", before, height)
	}
	c.post(2, c.sign(1, 0, frame.Op{Kind: frame.AddKey, PublicKey: keyfile.Public(key)}))
	c.post(0, signed(accounts+1, 0))
	revoked := c.post(0, c.sign(1, 1, frame.Op{Kind: frame.RevokeKey, Key: accounts + 1}))[0].Height
	c.await("the revocation has run", func() bool { return c.status(0).LedgerHeight >= revoked })
	if got := c.record.submit(c.members[0], false, signed(accounts+1, 1)).Receipts[0]; got.Refusal.GetCode() != api.Refusal_REVOKED_KEY {
		t.Errorf("a revoked key got %v", got)
	}
	if got := c.record.submit(c.members[0], false, signed(accounts+1, 0)).Receipts[0]; got.Status != api.Receipt_POSTED && got.Status != api.Receipt_USED {
		t.Errorf("what ran before its key was revoked, sent again, got %v", got)
	}
}

// feed follows a provisional feed as a client would.
type feed struct {
	c      *cluster
	stream *connect.ServerStreamForClient[api.ProvisionalUpdate]
	txs    map[uint64]*api.ProvisionalTransaction
	resets []api.ProvisionalReset_Reason
}

func (c *cluster) openFeed(node int, request *api.WatchProvisionalRequest) *feed {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	c.t.Cleanup(cancel)
	f := &feed{c: c, stream: must(c.members[node].WatchProvisional(ctx, request))}
	f.until(func() bool { return len(f.resets) > 0 })
	return f
}

func (f *feed) until(done func() bool) {
	f.c.t.Helper()
	for !done() {
		if !f.stream.Receive() {
			f.c.t.Fatalf("the feed ended: %v", f.stream.Err())
		}
		if reset := f.stream.Msg().Reset_; reset != nil {
			f.txs, f.resets = map[uint64]*api.ProvisionalTransaction{}, append(f.resets, reset.Reason)
		}
		for _, tx := range f.stream.Msg().Transactions {
			f.txs[tx.Ticket] = tx
		}
	}
}

func TestProvisionalFeedForeseesTheLedger(t *testing.T) {
	t.Parallel()
	c := startCluster(t, onEdition3) // stamps_test.go has the same with the clock
	term := c.status(0).Term
	feeds := []*feed{c.openFeed(0, &api.WatchProvisionalRequest{}), c.openFeed(1, &api.WatchProvisionalRequest{}), c.openFeed(2, &api.WatchProvisionalRequest{})}
	l := c.startLoad(4, 50, 5*time.Millisecond)
	l.advance(1500)
	c.sendToLedger("rich", &ledger.Inbox{Deposits: []ledger.Deposit{{Account: 1, Amount: 5}}})
	l.advance(3000)
	l.stop()
	last := c.post(0, c.pay(1, 0))[0].Ticket
	landings := c.readLedger()
	for node, f := range feeds {
		f.until(func() bool { return f.txs[last] != nil })
		fills := 0
		for name, answers := range c.record.told {
			tx := f.txs[answers[len(answers)-1].Ticket]
			if tx == nil {
				continue
			}
			fills += len(tx.Fills)
			if want := landings[name][0].outcomes; !slices.EqualFunc(tx.Outcomes, want, func(a string, b exchange.Outcome) bool { return a == b.String() }) {
				t.Fatalf("s%d foresaw %v, and the ledger has %v", node, tx, want)
			}
		}
		// Only an election, on a busy machine, excuses a reset.
		if c.status(node).Term == term && (len(f.resets) != 1 || uint64(len(f.txs)) != last || fills == 0) {
			t.Errorf("s%d sent resets %v, %d of %d transactions and %d fills", node, f.resets, len(f.txs), last, fills)
		}
	}
}

// The ledger can be quicker than Raft. The follower here runs blocks, one with a deposit, before its log has their chunks.
func TestAFollowerThatLagsItsLedgerKeepsItsFeed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, onEdition3) // where no late chunk resets a feed
	leader, follower, _ := c.roles()
	f, term := c.openFeed(follower, &api.WatchProvisionalRequest{}), c.status(follower).Term
	c.link(leader, follower, frozen)
	c.sendToLedger("rich", &ledger.Inbox{Deposits: []ledger.Deposit{{Account: 1, Amount: 5}}})
	var last *api.Receipt
	for sequence := range uint64(3) {
		last = c.post(leader, c.pay(1, sequence))[0]
	}
	c.await("the follower has run the blocks", func() bool { return c.status(follower).LedgerHeight > last.Height })
	c.link(leader, follower, passing)
	f.until(func() bool { return len(f.resets) > 1 || f.txs[last.Ticket] != nil })
	// Only an election, on a busy machine, excuses a reset.
	if c.status(follower).Term == term && (len(f.resets) != 1 || len(f.txs) != 3) {
		t.Errorf("the feed had resets %v, and %d of 3 transactions", f.resets, len(f.txs))
	}
}

func TestFeedIsResetWhenTheInboxGoesFirst(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(g *genesis.Genesis) { g.Limits.InboxBlocks = 3 })
	leader, follower, _ := c.roles()
	key := validatortest.Key("new")
	c.sendToLedger("rich", &ledger.Inbox{Deposits: []ledger.Deposit{{Account: frame.NewAccount, PublicKey: keyfile.Public(key), Amount: 1}}})
	spend := func(sequence uint64) []byte {
		return frame.Sign(key, c.record.chain, frame.DomainSequenced, accounts, sequence, []frame.Op{{Kind: frame.Transfer, Account: 1, Amount: 1000}})
	}
	c.post(leader, spend(0))
	c.await("the follower knows the key", func() bool { return c.status(follower).Keys > accounts })

	// With no posting key the sequencers read the ledger, and cannot write to it.
	feeds := []*feed{c.openFeed(leader, &api.WatchProvisionalRequest{Accounts: []uint64{accounts}}), c.openFeed(follower, &api.WatchProvisionalRequest{})}
	c.ledgerLinks(severed)
	ticket := c.accept(follower, spend(1), c.pay(1, 0)).Receipts[0].Ticket
	c.rotateUnseen("second")
	c.ledgerLinks(passing)
	for _, f := range feeds {
		f.until(func() bool { return f.txs[ticket] != nil })
		if got := f.txs[ticket].Outcomes[0]; got != exchange.InsufficientFunds.String() {
			t.Errorf("before the deposit: %s", got)
		}
	}
	c.sendToLedger("rich", &ledger.Inbox{Sequence: 1, Deposits: []ledger.Deposit{{Account: accounts, Amount: 5000}}})
	for _, f := range feeds {
		f.until(func() bool { return f.txs[ticket] != nil && f.txs[ticket].Outcomes[0] == exchange.OK.String() })
		if !slices.Contains(f.resets, api.ProvisionalReset_REBUILT) {
			t.Errorf("an outcome changed with resets %v", f.resets)
		}
	}
	if len(feeds[0].txs) != 1 {
		t.Errorf("a feed of one account sent %v", feeds[0].txs)
	}
	if problems := strings.Join(c.status(leader).Problems, " "); !strings.Contains(problems, OperatorKeyFile) {
		t.Errorf("the status does not name the missing key: %s", problems)
	}
	c.giveKey("second")
	c.post(leader, spend(1))
	if got := c.readLedger()[body(spend(1))][0].outcomes[0]; got != exchange.OK {
		t.Errorf("on the ledger: %v", got)
	}
}
