package chaos

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/audit"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// The first accounts are kept from the load. Account 0 takes edition 0's fees, and is a user too (fault X1).
const (
	users         = 8
	leaver        = users // gets out with no sequencer
	firstFlooder  = leaver + 1
	flooders      = 8
	reserved      = firstFlooder + flooders
	userPace      = 100 * time.Millisecond
	submitTimeout = time.Second
	orderIDs      = 24 // few, so that they collide and cancels find them
	userMarkets   = 2
)

// signer is one key with the transactions that it has signed and not seen taken.
type signer struct {
	*run
	random  *rand.Rand
	private ed25519.PrivateKey
	key     uint64
	next    uint64
	height  uint64 // a recent block, or 0 before edition 2
	edition uint32 // in force at that block
	waiting [][]byte
	former  []uint64 // its earlier keys
	revoked bool     // a sequencer has said so of key
	// A sequencer judges each connection by what it has sent, so each signer has its own.
	http *http.Client
}

func (r *run) newSigner(account uint64) *signer {
	return r.signerWith(account, r.population.PrivateKey(account))
}

func (r *run) signerWith(account uint64, private ed25519.PrivateKey) *signer {
	client := serve.NewClient()
	context.AfterFunc(r.ctx, client.CloseIdleConnections)
	return &signer{run: r, http: client, random: rand.New(rand.NewPCG(r.Seed, account)), private: private, key: account}
}

func (s *signer) sign(ops ...frame.Op) {
	s.waiting = append(s.waiting, frame.Sign(s.private, s.chain, frame.DomainSequenced, s.key, s.next, ops))
	s.next++
}

// anySequencer draws the address of a sequencer or a gateway.
func (r *run) anySequencer(random *rand.Rand) string {
	takers := r.cluster.Takers()
	return takers[random.IntN(len(takers))]
}

func sequencerAt(client *http.Client, address string) apiconnect.SequencerServiceClient {
	return apiconnect.NewSequencerServiceClient(client, serve.URL(address))
}

// offer sends transactions to any node, and returns how many at their front are settled.
func (s *signer) offer(ctx context.Context, txs [][]byte, waitForPosted bool) int {
	receipts := s.submit(ctx, s.anySequencer(s.random), txs, waitForPosted)
	count := settled(receipts)
	if count < len(receipts) && receipts[count].GetRefusal().GetCode() == api.Refusal_TOO_SOON { // as the clients do
		// Any other has no deadline, so it stays, and a node that goes on refusing it shows.
		if refused, _ := frame.ParseTx(txs[count]); refused.LastBlock != 0 || refused.Orders+refused.Replacements > 0 {
			txs[count] = frame.Sign(s.private, s.chain, frame.DomainSequenced, refused.Key, refused.Sequence, []frame.Op{client.Nothing()})
		}
	}
	s.revoked = s.revoked || slices.ContainsFunc(receipts[:count], saysRevoked)
	return count
}

// submit returns no receipts if the node gave no answer. It is safe for concurrent use.
func (s *signer) submit(ctx context.Context, address string, txs [][]byte, waitForPosted bool) []*api.Receipt {
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	response, _ := audit.Ask(ctx, s.record, audit.Call{Node: address}, sequencerAt(s.http, address).Submit,
		&api.SubmitRequest{ChainId: s.chain[:], Transactions: txs, WaitForPosted: waitForPosted})
	return response.GetReceipts()
}

func saysRevoked(r *api.Receipt) bool { return r.GetRefusal().GetCode() == api.Refusal_REVOKED_KEY }

// settled counts the receipts at the front whose transactions need not be sent again.
func settled(receipts []*api.Receipt) int {
	for i, receipt := range receipts {
		if status := receipt.GetStatus(); status == api.Receipt_UNKNOWN || status == api.Receipt_REFUSED && !saysRevoked(receipt) {
			return i
		}
	}
	return len(receipts)
}

// changeKey goes on with another of the account's keys, which all have the same secret.
// A key that it has used is revoked, so the new one has sent nothing.
func (s *signer) changeKey(ctx context.Context, account uint64) {
	for s.revoked && clock.Sleep(ctx, poll) {
		call, cancel := context.WithTimeout(ctx, submitTimeout)
		listed, _ := s.client.Account(call, account)
		cancel()
		for _, key := range listed.GetKeys() {
			if !key.Revoked && !slices.Contains(s.former, key.Index) && key.Index != s.key && s.revoked {
				s.former, s.key, s.next, s.revoked = append(s.former, s.key), key.Index, 0, false
			}
		}
	}
}

// deliver sends what waits until it is all settled.
func (s *signer) deliver(ctx context.Context) {
	for len(s.waiting) > 0 && ctx.Err() == nil {
		if s.waiting = s.waiting[s.offer(ctx, s.waiting, false):]; len(s.waiting) > 0 {
			clock.Sleep(ctx, poll)
		}
	}
}

// trade is a modest, careless user. Its operations often fail, it sends things
// twice, and it signs two transactions under one number.
func (s *signer) trade(ctx context.Context, stop <-chan struct{}) {
	for account := s.key; clock.Sleep(ctx, userPace); {
		select {
		case <-stop:
			return
		default:
		}
		s.changeKey(ctx, account)
		s.learnHeight(ctx)
		for range 1 + s.random.IntN(3) {
			s.sign(s.oddOps()...)
		}
		sent, began := s.waiting, s.record.Now()
		s.waiting = s.waiting[s.offer(ctx, s.waiting, s.random.IntN(4) == 0):]
		s.deliver(ctx)
		if s.served(began); s.revoked {
			continue // its last numbers may never be used
		}
		switch s.random.IntN(6) {
		case 0:
			s.offer(ctx, sent, s.random.IntN(2) == 0)
		case 1:
			s.offer(ctx, [][]byte{frame.Sign(s.private, s.chain, frame.DomainSequenced, s.key, s.random.Uint64N(s.next), s.oddOps())}, false)
		case 2, 3:
			address := s.anySequencer(s.random)
			asking, cancel := context.WithTimeout(ctx, submitTimeout)
			_, _ = audit.Ask(asking, s.record, audit.Call{Node: address}, sequencerAt(s.http, address).NextSequence, &api.NextSequenceRequest{Keys: []uint64{s.key}})
			cancel()
		}
	}
}

// crowdOutbox signs more withdrawals than the user's share of it. On a slow machine too few come by chance.
func (s *signer) crowdOutbox() {
	withdrawal := frame.Op{Kind: frame.Withdraw, Amount: 1, PublicKey: keyfile.Public(s.private)}
	s.sign(slices.Repeat([]frame.Op{withdrawal}, int(s.cluster.Genesis.Room.Outbox)/users+2)...)
}

// edge returns usual most of the time, and otherwise a value at some limit (fault X2).
func (s *signer) edge(usual uint64) uint64 {
	if s.random.IntN(12) > 0 {
		return usual
	}
	edges := [...]uint64{0, 1, math.MaxUint32, math.MaxUint32 + 1, 1 << 40, 1<<63 - 1, 1 << 63, math.MaxUint64}
	return edges[s.random.IntN(len(edges))]
}

func (s *signer) oddOps() []frame.Op {
	ops := make([]frame.Op, 1+s.random.IntN(4))
	for i := range ops {
		ops[i] = s.oddOp()
	}
	return ops
}

func (s *signer) oddOp() frame.Op {
	n := s.random.Uint64N
	number := n(userMarkets)
	market := workload.Markets()[number]
	if n(2) == 0 { // the one whose credits a small account holds
		number = n(uint64(len(workload.Markets())))
		market = workload.Markets()[number]
	}
	op := frame.Op{
		Asset: uint16(s.edge(n(2) * uint64(market.Base))), Market: uint16(s.edge(number)), OrderID: uint32(n(orderIDs)),
		Account: s.edge(n(users)), Amount: s.edge(1 + n(1000)), Price: s.edge(market.Mid - 5 + n(11)), Lots: s.edge(1 + n(20)),
		Side: frame.Side(n(2)), TimeInForce: frame.TimeInForce(n(3)), TradeOnly: n(2) == 0,
		Key: [...]uint64{s.key, n(users), uint64(s.population.Size()) + n(200)}[n(3)],
	}
	if n(4) > 0 { // otherwise it is zero, which has small order (fault E2)
		op.PublicKey = keyfile.Public(s.private)
	}
	kinds := [...]frame.OpKind{
		frame.PlaceOrder, frame.PlaceOrder, frame.PlaceOrder, frame.PlaceOrder, frame.PlaceOrder, frame.Cancel, frame.Cancel,
		frame.Transfer, frame.Transfer, frame.CancelAll, frame.Withdraw, frame.OpenAccount, frame.AddKey, frame.RevokeKey,
	}
	op.Kind = kinds[n(uint64(len(kinds)))]
	if s.edition >= frame.EarmarksEdition && n(6) == 0 {
		return s.onEarmark(op)
	}
	if op.Kind == frame.PlaceOrder && s.height > 0 {
		return s.withOptions(op)
	}
	return op
}

// onEarmark makes, releases or returns one. Their references and amounts are few, so that guesses find them, and many run out.
func (s *signer) onEarmark(op frame.Op) frame.Op {
	n := s.random.Uint64N
	op.Kind = [...]frame.OpKind{frame.Earmark, frame.ReleaseEarmark, frame.ReleaseEarmark, frame.ReturnEarmark}[n(4)]
	op.Reference, op.Amount, op.Lots = frame.NewReference(fmt.Sprint("load ", s.height/8-n(2))), s.edge(1), 1+n(2)
	if op.Kind == frame.Earmark {
		op.Amount, op.Lots, op.LastBlock = s.edge(2), s.edge(n(users+1)), s.height+n(30)
	}
	return op
}

// withOptions gives half of the orders something of edition 2's. Last blocks are near, so that faults fall on both sides of them.
func (s *signer) withOptions(op frame.Op) frame.Op {
	n := s.random.Uint64N
	switch roll := n(16); {
	case roll == 0:
		return frame.Op{Kind: frame.CancelAfter, LastBlock: n(2) * (s.height + n(30))}
	case roll < 8 && op.TimeInForce.Rests():
		op.LastBlock = s.height + n(30)
	case roll < 8:
		op.TimeInForce, op.AtMarket, op.Slippage = frame.FillOrKill, n(2) == 0, uint16(n(30))
	}
	return op
}

// learnHeight does not wait long, since verifiers may be down.
func (s *signer) learnHeight(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, userPace)
	defer cancel()
	if found, _ := s.client.References(ctx, 0, nil); found.GetRulesEdition() >= frame.OperatorEdition {
		s.height, s.edition = found.Position.Height, found.RulesEdition
	}
}

// served notes how long a user waited.
func (r *run) served(began time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.longestWait = max(r.longestWait, r.record.Now()-began)
}

// takeLongestWait returns the longest that a user has waited since the last call.
func (r *run) takeLongestWait() (longest time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	longest, r.longestWait = r.longestWait, 0
	return longest
}

// problem reports a failure that is not one of the audit's.
func (r *run) problem(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Problems = append(r.result.Problems, fmt.Sprintf(format, args...))
}
