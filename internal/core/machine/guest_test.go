package machine

import (
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	ed "filippo.io/edwards25519"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

const testKeys = 12

// traffic makes random frames, in which numbers are small enough to collide or else at an edge.
type traffic struct {
	*venue
	rng   *rand.Rand
	owner map[[32]byte]uint64
	paid  uint64
	// oldEncodings keeps to what the first release could send, and to its random draws.
	oldEncodings bool
}

func newTrafficWith(setup exchange.Setup, seed uint64) *traffic {
	g := &traffic{rng: rand.New(rand.NewPCG(seed, 0)), owner: map[[32]byte]uint64{}}
	var keys [][32]byte
	for n := range uint64(testKeys) {
		keys = append(keys, publicKey(n))
		g.owner[keys[n]] = n
	}
	g.venue = newExchangeWith(setup, keys)
	return g
}

func (g *traffic) number(usualLimit uint64) uint64 {
	if g.rng.IntN(12) == 0 {
		return uint64(edgeValues[g.rng.IntN(len(edgeValues))]) // fault X2
	}
	return g.rng.Uint64N(usualLimit)
}

func (g *traffic) key() [32]byte {
	switch g.rng.IntN(8) {
	case 0:
		return smallOrder()[g.rng.IntN(14)]
	case 1:
		return [32]byte(randomBytes(g.rng, 32))
	}
	return publicKey(g.rng.Uint64N(testKeys))
}

func (g *traffic) op() frame.Op {
	op := frame.Op{
		Kind: frame.OpKind(1 + g.rng.IntN(8)), Side: frame.Side(g.rng.IntN(2)), TimeInForce: frame.TimeInForce(g.rng.IntN(5) % 3),
		TradeOnly: g.rng.IntN(2) == 0, Asset: uint16(g.number(testAssets)), Market: uint16(g.number(2)), OrderID: uint32(g.number(30)),
		Account: g.number(2 * testKeys), Key: g.number(3 * testKeys), Amount: g.number(1000), Price: g.number(40), Lots: g.number(20),
	}
	if g.rng.IntN(2) == 0 {
		op.Kind = frame.PlaceOrder
	}
	if op.Kind >= frame.Withdraw {
		op.PublicKey = g.key()
	}
	if op.Kind == frame.Transfer && g.sendsNew(2) {
		n := g.rng.IntN(3)
		op.Reference = frame.NewReference(strings.Repeat("R", 1+n*18))
		if g.rng.IntN(2) == 0 {
			op.Account, op.Asset, op.Amount = uint64(n), 1, 1
		}
		if g.sendsAliases() {
			op.Reference = frame.NewReference(strconv.Itoa(g.rng.IntN(1000)))
			op.Aliases = frame.Aliases{Count: uint8(1 + g.rng.IntN(frame.MaxAliases)), Names: [frame.MaxAliases]uint64{g.number(3), g.number(9), g.number(9)}, After: g.number(40)}
		}
	}
	return op
}

// sendsAliases is rarely true before edition 2, where they spoil their frame.
func (g *traffic) sendsAliases() bool {
	if exchange.NewView(g.host.State).Edition() < 2 {
		return g.rng.IntN(20) == 0
	}
	return g.rng.IntN(2) == 0
}

// sendsNew says whether to use an encoding of edition 1, one time in n. Under edition 0, where it spoils its frame, that is rarer.
func (g *traffic) sendsNew(n int) bool {
	if exchange.NewView(g.host.State).Edition() == 0 {
		n *= 10
	}
	return !g.oldEncodings && g.rng.IntN(n) == 0
}

// tx returns a transaction that is usually well signed and in sequence.
func (g *traffic) tx(domain frame.Domain, sent map[uint64]uint64) (tx []byte, public [32]byte) {
	view := exchange.NewView(g.host.State)
	index := g.rng.Uint64N(testKeys)
	if g.rng.IntN(8) == 0 {
		index = g.rng.Uint64N(view.KeyCount() + 1)
	}
	key, _ := view.Key(index)
	sequence := key.NextSequence
	if domain == frame.DomainForced {
		sequence = key.NextForced
	}
	if sequence += sent[index]; g.rng.IntN(20) == 0 {
		sequence = g.number(50)
	} else {
		sent[index]++
	}
	ops := make([]frame.Op, 1+g.rng.IntN(1+g.rng.IntN(20)))
	for i := range ops {
		ops[i] = g.op()
	}
	owner := g.owner[key.PublicKey]
	var lastBlock uint64
	if g.sendsNew(5) {
		lastBlock = g.height + g.rng.Uint64N(3)
	}
	return frame.SignExpiring(seeded.PrivateKey(1, owner), testChain, domain, index, sequence, lastBlock, ops), publicKey(owner)
}

func (g *traffic) frame() frame.Placed {
	g.paid += g.rng.Uint64N(3)
	p := frame.Placed{First: g.rng.IntN(4) == 0, Paid: g.paid}
	switch g.rng.IntN(8) {
	case 0:
		deposit := frame.DepositItem{Account: g.number(2 * testKeys), PublicKey: g.key(), Asset: uint16(g.number(testAssets)), Amount: g.number(1000)}
		if g.rng.IntN(2) == 0 {
			deposit.Account = frame.NewAccount
		}
		p.Kind, p.Bytes = frame.Deposit, deposit.Append(nil)
	case 1:
		p.Kind = frame.Forced
		p.Bytes, _ = g.tx(frame.DomainForced, map[uint64]uint64{})
	default:
		txs, sent := make([][]byte, 1+g.rng.IntN(9)), map[uint64]uint64{}
		keys := make([][32]byte, len(txs))
		for i := range txs {
			txs[i], keys[i] = g.tx(frame.DomainSequenced, sent)
		}
		p.Bytes = aggregate(txs, keys, []uint32{g.rng.Uint32N(40), frame.MaxFrameWork, frame.MaxFrameWork}[g.rng.IntN(3)])
	}
	return p
}

// spoil returns what a hostile operator might post instead.
func (g *traffic) spoil(p frame.Placed) frame.Placed {
	p.Bytes = slices.Clone(p.Bytes)
	switch g.rng.IntN(8) {
	case 0:
		p.Bytes = p.Bytes[:g.rng.IntN(len(p.Bytes))]
	case 1:
		p.Bytes = append(p.Bytes, randomBytes(g.rng, 1+g.rng.IntN(40))...)
	case 2:
		p.Bytes = randomBytes(g.rng, []int{0, 1, 8, 40, frame.DepositSize, frame.PageSize, frame.MaxFrameSize}[g.rng.IntN(7)])
	case 3:
		p.Kind = (p.Kind + 1 + frame.Kind(g.rng.IntN(2))) % 3
	case 4:
		p.Bytes[g.rng.IntN(frame.HeaderSize)] ^= 1 << g.rng.IntN(8)
	case 5:
		p.Paid = math.MaxUint64
	default:
		p.Bytes[g.rng.IntN(len(p.Bytes))] ^= 1 << g.rng.IntN(8)
	}
	return p
}

// authentic predicts a frame's verdict, so that later frames are in sequence.
func (g *traffic) authentic(p frame.Placed) bool {
	var checker sig.Checker
	reader := frame.NewReader(p.Kind, p.Bytes)
	for tx := (frame.Entry{}); frame.WellFormed(p.Kind, p.Bytes) && reader.Next(&tx); {
		key, _ := exchange.NewView(g.host.State).Key(tx.Key)
		message := frame.AppendMessage(nil, testChain, p.Kind.Domain(), tx.Body(p.Bytes))
		if p.Kind == frame.Forced {
			return sig.Verify(key.PublicKey[:], message, p.Bytes[tx.End:])
		}
		checker.AddPart(&key.PublicKey, tx.R(p.Bytes), message)
	}
	if checker.Len() == 0 {
		return false
	}
	checker.EndAggregate(frame.S(p.Bytes))
	return checker.Check()[0]
}

func TestNativeAndEmulatedAgreeWhenRoomRunsOut(t *testing.T) { // fault V7
	g := newTrafficWith(testSetup(exchange.Room{NewKeys: 2, Orders: 24, CrowdFee: 5, Outbox: 3}), 1)
	for range 300 {
		p := g.frame()
		g.add(p, g.authentic(p))
	}
	_, recorder := g.replay(t)
	require.Contains(t, recorder.Outcomes, exchange.StateFull)
	require.True(t, slices.ContainsFunc(recorder.Events, func(e exchange.Event) bool { return e.Reason == exchange.ByFee && e.Amount == 5 }), "no crowd fee was paid")
}

func TestNativeAndEmulatedAgree(t *testing.T) { // faults V4, V6
	verdicts, outcomes, calls := map[exchange.Verdict]int{}, map[exchange.Outcome]int{}, map[abi.Call]int{}
	for seed := range uint64(10) {
		t.Log("seed", seed)
		g := newTrafficWith(setupOf(uint32(seed%(exchange.Edition+1))), seed)
		for range 200 {
			p := g.frame()
			if g.rng.IntN(4) == 0 {
				p = g.spoil(p)
			}
			g.add(p, g.authentic(p))
		}
		frames, recorder := g.replay(t)
		for _, outcome := range recorder.Outcomes {
			outcomes[outcome]++
		}
		for i, f := range frames {
			verdicts[f.verdict]++
			if i%4 == 0 {
				made := must(f.run.Calls())
				call := made[g.rng.IntN(len(made))]
				calls[call.Call]++
				agree(t, f.run, call.Step)
				agree(t, f.run, g.rng.Uint32N(f.end.Steps))
			}
		}
	}
	t.Log(verdicts, outcomes, calls)
	require.Len(t, verdicts, 3)
	require.Len(t, calls, int(abi.CheckKey), "a step of every host call was proved")
	for outcome := exchange.OK; outcome <= exchange.Refunded; outcome++ {
		if outcome != exchange.TooManyOrders && outcome != exchange.StateFull {
			require.NotZero(t, outcomes[outcome], "no operation ended in %s", outcome)
		}
	}
}

func TestRealisticTrafficAgrees(t *testing.T) { // fault V6
	population := workload.NewPopulation(7, 2000)
	store := state.New()
	must(exchange.Open(store, workload.Setup(), population.Opening()))
	x := &venue{host: exchange.NewHost(store)}
	x.reopen()
	generator := must(population.NewGenerator(workload.Config{Chain: testChain, Mix: workload.Exchange, Edition: exchange.Edition}))
	for range 20 {
		x.add(frame.Placed{Bytes: generator.Frame(frame.MaxSignatures)}, true)
	}
	frames, recorder := x.replay(t)
	steps := 0
	for _, f := range frames {
		require.Equal(t, exchange.Applied, f.verdict)
		steps += int(f.end.Steps)
	}
	t.Logf("%d instructions a transaction", steps/len(recorder.Txs))
}

// The guest pads SHA-512 itself, so every length of message modulo a block is tried.
func TestMessagesOfEveryLength(t *testing.T) {
	const lengths = 260
	x := withOneKey(lengths)
	for n := range uint64(lengths) {
		ops := slices.Repeat([]frame.Op{{Kind: frame.CancelAll}}, 1+int(n/2))
		ops = append(ops, frame.Op{Kind: frame.RevokeKey, Key: n % 2 * 200})
		tx := frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainForced, 0, n%128, ops)
		x.add(frame.Placed{Kind: frame.Forced, Bytes: tx}, true)
		// The transcript's length goes with the number of signatures.
		x.add(frame.Placed{Bytes: oneKeyFrame(n%16, slices.Repeat([][]frame.Op{ops[:1]}, 1+int(n%9)))}, true)
	}
	frames, _ := x.replay(t)
	for i, f := range frames {
		require.Equal(t, exchange.Applied, f.verdict, "frame %d", i)
	}
}

// smallOrder lists all 14 encodings of the points of small order.
func smallOrder() (encodings [][32]byte) {
	for _, text := range []string{
		"0000000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000000",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		point := [32]byte(must(hex.DecodeString(text)))
		encodings = append(encodings, point)
		point[31] |= 0x80
		encodings = append(encodings, point)
	}
	return encodings
}

// plusOrder returns the other 32-byte spelling of a scalar.
func plusOrder(s []byte) []byte {
	order := must(hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010"))
	sum, carry := make([]byte, 32), 0
	for i := range sum {
		carry += int(s[i]) + int(order[i])
		sum[i], carry = byte(carry), carry>>8
	}
	return sum
}

// edgeSigner signs with any encoding of a key and of R, whose logarithms it knows up to torsion.
type edgeSigner struct {
	key, r        [32]byte
	secret, nonce *ed.Scalar
	oversize      bool
	valid         bool
}

func edgeSigners() (signers []edgeSigner) {
	rng := rand.New(rand.NewPCG(215, 0))
	zero, notAPoint := ed.NewScalar(), [32]byte{2}
	mixed := func(torsion [32]byte) (*ed.Scalar, [32]byte) {
		log := must(ed.NewScalar().SetUniformBytes(randomBytes(rng, 64)))
		point := must(new(ed.Point).SetBytes(torsion[:]))
		return log, [32]byte(point.Add(point, new(ed.Point).ScalarBaseMult(log)).Bytes())
	}
	for i, torsion := range smallOrder() {
		for _, r := range smallOrder() { // the 196 cases of ZIP-215
			signers = append(signers, edgeSigner{torsion, r, zero, zero, false, true})
		}
		secret, key := mixed(torsion)
		nonce, r := mixed(smallOrder()[(i+5)%14])
		signers = append(signers,
			edgeSigner{key, r, secret, nonce, false, true},
			edgeSigner{key, torsion, secret, zero, false, true},
			edgeSigner{key, r, secret, nonce, true, false},
			edgeSigner{torsion, torsion, zero, zero, true, false},
			edgeSigner{key, r, secret, zero, false, false},
			edgeSigner{key, notAPoint, secret, zero, false, false},
			edgeSigner{notAPoint, r, zero, nonce, false, false})
	}
	return signers
}

func (e *edgeSigner) frame(t *testing.T, kind frame.Kind, index uint64) frame.Placed {
	body := frame.AppendBody(nil, index, 0, []frame.Op{{Kind: frame.Transfer, Amount: 1}})
	message := frame.AppendMessage(nil, testChain, kind.Domain(), body)
	challenge := sig.ChallengeOf(&e.r, &e.key, message)
	s := must(ed.NewScalar().SetUniformBytes(challenge[:]))
	data := slices.Concat(body, e.r[:], s.MultiplyAdd(s, e.secret, e.nonce).Bytes())
	if kind == frame.Sequenced {
		data = aggregate([][]byte{data}, [][32]byte{e.key}, 1)
	}
	if e.oversize {
		copy(frame.S(data)[:], plusOrder(frame.S(data)[:]))
	}
	if kind == frame.Forced {
		require.Equal(t, e.valid, sig.Verify(e.key[:], message, data[len(body):]), "signer %d", index)
	}
	return frame.Placed{Kind: kind, Bytes: data}
}

// The opening state holds keys that the rules would refuse, to reach every case.
func TestSignatureEdgeCasesGetOneVerdict(t *testing.T) { // fault E1
	signers := edgeSigners()
	var keys [][32]byte
	for _, signer := range signers {
		keys = append(keys, signer.key)
	}
	x := newExchange(keys)
	for i, signer := range signers {
		x.add(signer.frame(t, frame.Forced, uint64(i)), signer.valid)
		x.add(frame.Placed{Bytes: withWork(signer.frame(t, frame.Sequenced, uint64(i)).Bytes, exchange.TransferWork)}, signer.valid)
	}
	frames, _ := x.replay(t)
	for i, f := range frames {
		require.Equal(t, signers[i/2].valid, f.verdict == exchange.Applied, "frame %d", i)
	}
}

func TestLiesAreFoundAtTheirStep(t *testing.T) {
	x := withOneKey(4)
	payment := []frame.Op{{Kind: frame.Transfer, Account: 3, Amount: 100}}
	forged := oneKeyFrame(2, [][]frame.Op{payment})
	frame.S(forged)[0]++
	x.add(frame.Placed{Bytes: oneKeyFrame(0, [][]frame.Op{payment, payment})}, true)
	x.add(frame.Placed{Bytes: forged}, false)
	frames, _ := x.replay(t)

	write := firstCall(t, frames[0].run, abi.StoreCell, 1)
	same := must(frames[0].run.Tampered(WriteCell(write.Step, write.Index, write.Cell)).Result())
	require.Equal(t, frames[0].end, same)
	write.Cell[40]++
	exposes(t, frames[0].run, WriteCell(write.Step, write.Index, write.Cell))

	verdict := firstCall(t, frames[1].run, abi.CheckSignature, -1)
	exposes(t, frames[1].run, ForceVerdict(verdict.Step, true))
}

func TestDescribe(t *testing.T) {
	x := withOneKey(4)
	payment := []frame.Op{{Kind: frame.Transfer, Account: 3, Amount: 100}}
	x.add(frame.Placed{Bytes: oneKeyFrame(1, [][]frame.Op{payment, payment})}, true)
	frames, _ := x.replay(t)
	run := frames[0].run
	for step, want := range map[uint32]struct {
		text        string
		transaction int
	}{
		0:                                        {"boot (start a fresh machine on the state root)", -1},
		firstCall(t, run, abi.StoreCell, 1).Step: {"ecall (write cell 2 of region 1) in hostcall.StoreCell", 1},
		frames[0].end.Steps:                      {"idle (a halted machine steps to itself)", -1},
		frames[0].end.Steps - 1:                  {"ecall (halt with the new state root) in main.entry", -1},
		lastStep:                                 {"finish (leave only the frame's resulting root)", -1},
	} {
		d := must(Guest().Describe(Position(0, step), must(run.Prove(step))))
		require.Equal(t, want.text, d.String())
		require.Equal(t, want.transaction, d.Transaction, want.text)
	}
	_, err := Guest().Describe(1, []byte{byte(running)})
	require.ErrorIs(t, err, ErrBadProof)
}
