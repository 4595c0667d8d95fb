package machine

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/audit/model"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// crampedSetup lets a few hundred frames fill every room, and outlive many references.
func crampedSetup(edition uint32) exchange.Setup {
	setup := testSetup(exchange.Room{NewKeys: 30, Orders: 200, CrowdFee: 5, Outbox: 50})
	setup.Edition, setup.DayBlocks, setup.ReferenceRoom = edition, 2, 24
	return setup
}

func modelOf(setup exchange.Setup, opening *state.Store) *model.Exchange {
	room := setup.Room
	terms := model.Terms{
		Edition: int(setup.Edition), DayBlocks: uint64(setup.DayBlocks), Assets: setup.Assets, UsableKey: sig.UsableKey, Width: uint64(setup.Width),
		OpenAccountFee: setup.Fees.OpenAccount, AddKeyFee: setup.Fees.AddKey, WithdrawalFee: setup.Fees.Withdrawal,
		Room: model.Room{
			NewKeys: uint64(room.NewKeys), Orders: uint64(room.Orders), Outbox: uint64(room.Outbox), CrowdFee: uint64(room.CrowdFee),
			References: uint64(setup.ReferenceRoom),
		},
	}
	for _, market := range setup.Markets {
		terms.Markets = append(terms.Markets, model.Market(market))
	}
	m, view := model.New(terms), exchange.NewView(opening)
	for number := range view.AccountCount() {
		account, _ := view.Account(number)
		m.Open(*view.PublicKey(number))
		for _, b := range account.Balances {
			m.Fund(number, b.Asset, b.Available)
		}
	}
	return m
}

// runModel returns the outcomes of a frame, which is authentic unless the rules found otherwise.
func runModel(m *model.Exchange, p frame.Placed, verdict exchange.Verdict) (outcomes []string) {
	var f model.Frame
	switch p.Kind {
	case frame.Listing:
		if outcome := m.List(p.Bytes); outcome != "" {
			return []string{outcome}
		}
		return nil
	case frame.Upgrade:
		m.Upgrade(p.Bytes)
	case frame.Deposit:
		assets, _ := m.Counts()
		if deposit, ok := model.DecodeDeposit(p.Bytes); ok && int(deposit.Asset) < assets && deposit.Amount > 0 {
			return []string{m.Credit(deposit)}
		}
	case frame.Forced:
		f = model.DecodeSingle(p.Bytes)
	default:
		f = model.DecodeSequenced(p.Bytes)
	}
	if verdict != exchange.NotAuthentic && m.Reads(f) && m.Affords(f, p.Kind == frame.Forced) {
		m.Run(f, p.Kind == frame.Forced, func(_ *model.Tx, r model.Result) { outcomes = append(outcomes, r.Outcomes...) })
	}
	return outcomes
}

// requireModelAgrees compares every outcome, and at the end every balance.
func requireModelAgrees(t *testing.T, setup exchange.Setup, x *venue) *model.Exchange {
	m, host := modelOf(setup, x.opening), exchange.NewHost(x.opening.Clone())
	host.Recorder = new(exchange.Recorder)
	for i, p := range x.frames {
		if m.At(p.Height, p.Paid); p.First {
			m.BeginBlock(p.Height, p.Paid)
		}
		host.Recorder.Reset()
		host.Apply(p, true)
		var native []string
		for _, outcome := range host.Recorder.Outcomes {
			native = append(native, outcome.String())
		}
		require.Equal(t, runModel(m, p, host.Recorder.Frames[0].Verdict), native, "frame %d: %x", i, p.Bytes)
		require.False(t, m.Lost, "frame %d", i)
	}
	var snapshot bytes.Buffer
	require.NoError(t, host.State.WriteSnapshot(&snapshot))
	_, err := state.ReadSnapshotWithin(&snapshot, 1<<exchange.HeadBits, func(head *state.Store) ([]state.Extent, error) {
		return exchange.NewView(head).Extents(), nil
	})
	require.NoError(t, err, "a cell is outside the extents")

	view := exchange.NewView(host.State)
	require.Len(t, m.Accounts, int(view.AccountCount()))
	for number, account := range m.Accounts {
		for _, b := range account.Balances {
			require.Equal(t, exchange.Balance(b), view.Balance(uint64(number), b.Asset), "account %d", number)
		}
	}
	return m
}

func cancelsAll(data []byte) bool {
	reader := frame.NewReader(frame.Sequenced, data)
	for tx := (frame.Entry{}); reader.Next(&tx); {
		if tx.CancelAlls > 0 {
			return true
		}
	}
	return false
}

// threeWays runs a chain that begins on edition 0 and is upgraded through each, or that begins on the latest,
// natively, in the guest and in the audit's model. The new encodings are sent all along.
func threeWays(t *testing.T, seed uint64, frames int) *exchange.Recorder {
	return threeWaysOn(t, uint32(seed%2*exchange.Edition), exchange.Edition, seed, frames)
}

func threeWaysOn(t *testing.T, first, last uint32, seed uint64, frames int) *exchange.Recorder {
	setup := crampedSetup(first)
	g := newTrafficWith(setup, seed)
	height, paid := 1+seed%3<<32, uint64(0)
	for n := range frames {
		p := g.frame()
		if g.rng.IntN(8) == 0 && p.Kind != frame.Deposit {
			p.Bytes[g.rng.IntN(len(p.Bytes))] ^= 1 << g.rng.IntN(8)
		}
		if p.Kind == frame.Sequenced && setup.Edition == 0 && n < frames/3 && cancelsAll(p.Bytes) {
			p.Bytes = withWork(p.Bytes, frame.MaxFrameWork) // under edition 0 the model cannot follow one that is left half done
		}
		if n == frames/3 || n == 2*frames/3 || n == 5*frames/6 && setup.Edition == 0 {
			next := min(exchange.NewView(g.host.State).Edition()+1, last)
			item := frame.UpgradeItem{Image: OfEdition(next).Hash(), TradesFrom: height + 20, DayBlocks: setup.DayBlocks, ReferenceRoom: setup.ReferenceRoom}
			p.Kind, p.First, p.Bytes = frame.Upgrade, true, item.Append(nil)
		}
		if p.First || n == 0 {
			height, paid = height+1+g.rng.Uint64N(8), p.Paid
		}
		if g.height, p.Paid = height, paid; setup.Edition > 0 || n >= frames/3 {
			p.Height = height
		}
		g.add(p, g.authentic(p))
	}
	runs, recorder := g.replay(t)
	for i := 0; i < len(runs); i += 16 {
		calls := must(runs[i].run.Calls())
		agree(t, runs[i].run, calls[0].Step) // it reads the frame's tag
		agree(t, runs[i].run, calls[g.rng.IntN(len(calls))].Step)
	}
	requireModelAgrees(t, setup, g.venue)
	return recorder
}

func TestGuestNativeAndModelAgreeOnEveryEdition(t *testing.T) {
	outcomes := map[exchange.Outcome]int{}
	for seed := range uint64(6) {
		for _, outcome := range threeWays(t, seed, 600).Outcomes {
			outcomes[outcome]++
		}
	}
	for _, outcome := range slices.Concat(deal(t, 0, 1200).Outcomes, dealListed(t, 1, 500).Outcomes, openOnce(t)) {
		outcomes[outcome]++
	}
	t.Log(outcomes)
	for outcome := exchange.Expired; outcome <= exchange.AlreadyOpen; outcome++ { // controls_test.go has the later ones
		require.NotZero(t, outcomes[outcome], "no operation ended in %s", outcome)
	}
}

// Each edition of package rules runs from genesis, and after its upgrade.
func TestRulesAgreeWithEachRetiredImageAndTheDraft(t *testing.T) {
	for edition := uint32(2); edition <= exchange.Draft; edition++ {
		t.Run(fmt.Sprint("edition ", edition), func(t *testing.T) {
			t.Parallel()
			threeWaysOn(t, edition, edition, 10, 400)
			threeWaysOn(t, edition-1, edition, 11, 400)
			dealOn(t, edition, edition, 12, 800)
			dealOn(t, edition-1, edition, 13, 400)
			dealInTurns(t, edition, 14, 200)
		})
	}
}

// openOnce opens a key's account once, in the same transaction and in a later block.
func openOnce(t *testing.T) []exchange.Outcome {
	x, once := withOneKey(2), frame.Op{Kind: frame.OpenAccount, PublicKey: publicKey(1), Once: true}
	for index := range uint64(2) {
		tx := frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainForced, index, 0, []frame.Op{once, once})
		x.add(frame.Placed{Kind: frame.Forced, First: true, Height: index + 1, Bytes: tx}, true)
	}
	_, did := x.replay(t)
	requireModelAgrees(t, setupOf(exchange.Edition), x)
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.AlreadyOpen, exchange.AlreadyOpen, exchange.AlreadyOpen}, did.Outcomes)
	return did.Outcomes
}

// Random traffic does not come to a waived fee, a revoked opening key or a long sweep.
func TestGuestNativeAndModelAgreeOnRareRules(t *testing.T) {
	const carrier, secondKey = 2, 3
	x := withOneKey(2)
	send := func(index uint64, ops ...frame.Op) {
		key, _ := exchange.NewView(x.host.State).Key(index)
		tx := frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainForced, index, key.NextForced, ops)
		x.add(frame.Placed{Kind: frame.Forced, First: true, Height: 1, Bytes: tx}, true)
	}
	deposit := func() {
		item := frame.DepositItem{Account: frame.NewAccount, PublicKey: publicKey(0), Asset: 7, Amount: 5}
		x.add(frame.Placed{Kind: frame.Deposit, Height: 1, Bytes: item.Append(nil)}, true)
	}
	for range 2 {
		deposit()
		send(carrier, frame.Op{Kind: frame.Withdraw, Asset: 7, Amount: 5, PublicKey: publicKey(0)})
	}
	send(0, frame.Op{Kind: frame.Transfer, Account: carrier, Amount: 100})
	send(carrier, frame.Op{Kind: frame.AddKey, PublicKey: publicKey(0)})
	send(secondKey, frame.Op{Kind: frame.RevokeKey, Key: carrier})
	deposit()
	deposit()
	for _, ops := range fill(frame.MaxOps, func(n int) frame.Op { return sell(uint32(n), 9) })[:4] {
		send(0, ops...)
	}
	for sequence, kind := range []frame.OpKind{frame.Cancel, frame.CancelAll} {
		tx := frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainSequenced, 1, uint64(sequence), []frame.Op{sweep, {Kind: kind}})
		x.add(frame.Placed{First: true, Height: 1, Bytes: aggregate([][]byte{tx}, [][32]byte{publicKey(0)}, frame.TxWork)}, true)
	}

	_, did := x.replay(t)
	requireModelAgrees(t, setupOf(exchange.Edition), x)
	require.Equal(t, []exchange.Outcome{
		exchange.OK, exchange.InsufficientFee, exchange.OK, exchange.CutShort, exchange.NoSuchOrder, exchange.CutShort, exchange.OK,
	}, slices.Compact(did.Outcomes))
	require.EqualValues(t, 4, exchange.NewView(x.host.State).AccountCount())
}

func TestGuestNativeAndModelAgreeOnSaltsAndKeysFees(t *testing.T) {
	const table, lot = 1 << 16, 256 // the smallest table that has spare keys
	key := func(maxFee uint64) frame.Op {
		return frame.Op{Kind: frame.AddKey, PublicKey: publicKey(0), MaxFee: maxFee}
	}
	for edition, want := range [][]exchange.Outcome{
		{exchange.OK, exchange.StateFull}, {exchange.OK, exchange.StateFull, exchange.OK, exchange.StateFull},
	} {
		setup := setupOf(uint32(edition))
		setup.Room.NewKeys = 1
		x := newExchangeWith(setup, slices.Repeat([][32]byte{publicKey(0)}, table-1))
		send := func(index uint64, salt string, ops ...frame.Op) {
			body := slices.Insert(frame.AppendBody(nil, index, 0, ops), 2, []byte(salt)...)
			signature := ed25519.Sign(seeded.PrivateKey(1, 0), frame.AppendMessage(nil, testChain, frame.DomainForced, body))
			x.add(frame.Placed{Kind: frame.Forced, First: true, Height: uint64(edition), Bytes: append(body, signature...)}, true)
		}
		send(0, "", key(0))
		send(1, "", slices.Repeat([]frame.Op{key(0)}, lot/2)...)
		send(2, "", slices.Repeat([]frame.Op{key(0)}, lot/2)...)
		send(3, "", key(0), key(2*setup.Fees.AddKey-1), key(2*setup.Fees.AddKey))
		send(4, "\x8athe salt", key(0))
		_, did := x.replay(t)
		requireModelAgrees(t, setup, x)
		require.Equal(t, want, slices.Compact(did.Outcomes))
	}
}

func FuzzEditions(f *testing.F) {
	f.Add(uint64(6))
	f.Fuzz(func(t *testing.T, seed uint64) { threeWays(t, seed, 300) })
}

// The cells of an index, as the exchange lays them out. Nobody can find names
// that make a path as long as these, so the tests write them.
const (
	termsCell       = 2
	referenceRegion = 6 << state.RegionBits
	annexRegion     = 7 << state.RegionBits
	openerRegion    = 8 << state.RegionBits
	nameDigits      = 64
)

func nameOf(data []byte) (name [16]byte) {
	sum := sha512.Sum512(data)
	return [16]byte(sum[:])
}

func (x *venue) put(index state.Index, offset int, value uint32) {
	cell := *x.host.State.Get(index)
	binary.LittleEndian.PutUint32(cell[offset:], value)
	x.host.State.Set(index, &cell)
}

// longestPath writes a node for each digit of a name, from first on, and hangs end from the last.
func (x *venue) longestPath(region state.Index, name [16]byte, first, end uint32) {
	for digit := range uint32(nameDigits) {
		next := first + digit + 1
		if digit == nameDigits-1 {
			next = end
		}
		x.put(region|state.Index(first+digit), 16+4*int(name[digit/4]>>(digit%4*2)&3), next)
	}
}

// Each transfer forgets two references that lie at the bottom of their trees, and puts its own at the bottom of a third.
func TestHeaviestReferencesFitTheStepLimit(t *testing.T) {
	for _, text := range []string{fmt.Sprintf("%036d", 0), strings.Repeat("1", 36), strings.Repeat("1-", 18)} {
		weighReference(t, frame.Op{Kind: frame.Transfer, Asset: 7, Account: 9, Amount: 1, Reference: frame.NewReference(text), Capped: true, Hint: 1})
	}
}

func weighReference(t *testing.T, op frame.Op) {
	txs := fill(1, always(op))
	x, old := heavyVenue(), uint32(2*len(txs))
	plant := func(account uint32, name [16]byte, end uint32) {
		first := 1<<20 + account*nameDigits
		x.put(annexRegion|state.Index(account/4), int(account%4)*16, first)
		x.longestPath(referenceRegion, name, first, end)
	}
	for account := range uint32(len(txs)) {
		plant(account, nameOf(append([]byte{1}, op.Reference.String()...)), 0)
	}
	for n := range old {
		name := nameOf([]byte{byte(n)})
		plant(makersFrom+n, name, 1+n)
		x.host.State.Set(referenceRegion|state.Index(1+n), (*state.Cell)(append(name[:], make([]byte, 48)...)))
		x.put(referenceRegion|state.Index(1+n), 40, makersFrom+n)
	}
	x.put(termsCell, 16, old)
	x.height = (exchange.ReferenceDays + 1) * exchange.DefaultDayBlocks
	full, idle, did := x.weigh(t, txs, 0)
	require.Equal(t, []exchange.Outcome{exchange.OK}, slices.Compact(did.Outcomes))
	require.Greater(t, full.run.frame.State.Len(), 3*nameDigits*len(txs), "every path was walked")
	requireFits(t, full, idle)
}

func TestHeaviestNewAccountsFitTheStepLimit(t *testing.T) {
	key := publicKey(1)
	x := heavyVenue()
	x.put(termsCell, 32, 1)
	x.longestPath(openerRegion, nameOf(key[:]), 1, 0)
	full, idle, did := x.weigh(t, heavyFrames["new accounts"](x), 0)
	require.Equal(t, []exchange.Outcome{exchange.OK}, slices.Compact(did.Outcomes))
	requireFits(t, full, idle)
}
