package machine

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// Few payers, amounts and aliases meet in small rings, which fill, charge, drain and wrap.
func TestGuestNativeAndModelAgreeOnAliases(t *testing.T) {
	setup := crampedSetup(exchange.Edition)
	g := newTrafficWith(setup, 1)
	height := uint64(1)
	for range 150 {
		height += g.rng.Uint64N(15)
		payer, ops := g.rng.Uint64N(2), make([]frame.Op, 1+g.rng.IntN(5))
		view := exchange.NewView(g.host.State)
		for i := range ops {
			ops[i] = frame.Op{Kind: frame.Transfer, Account: 2, Asset: 1, Amount: 1 + g.rng.Uint64N(2), Reference: frame.NewReference(strconv.Itoa(g.rng.IntN(200)))}
			ops[i].Aliases = frame.Aliases{
				Count: uint8(min(g.rng.IntN(9), frame.MaxAliases)), Names: [frame.MaxAliases]uint64{g.number(9), g.number(9), g.number(40)},
				After: g.rng.Uint64N(2) * view.NextReference(),
			}
		}
		key, _ := view.Key(payer)
		tx := frame.Sign(seeded.PrivateKey(1, payer), testChain, frame.DomainForced, payer, key.NextForced, ops)
		g.add(frame.Placed{Kind: frame.Forced, First: true, Height: height, Bytes: tx}, true)
	}
	_, did := g.replay(t)
	requireModelAgrees(t, setup, g.venue)
	require.Subset(t, did.Outcomes, []exchange.Outcome{exchange.OK, exchange.SimilarReference, exchange.StateFull, exchange.DuplicateReference})
	require.Greater(t, exchange.NewView(g.host.State).NextReference(), 2*uint64(setup.ReferenceRoom), "the rings did not wrap")
}

// Spellings of a few invoices meet in a small table, with aliases and without, and some name a highest fee.
func TestGuestNativeAndModelAgreeOnSpellingsAndHighestFees(t *testing.T) {
	setup := crampedSetup(exchange.Edition)
	g, height, seen := newTrafficWith(setup, 1), uint64(1), map[string]bool{}
	var sorts []string
	for n := range uint64(900) {
		var text string
		for range 1 + g.rng.IntN(4) {
			text += []string{"a", "A", "z", "0", "1", "-", " @", " @2", "[", "`", "ä", "#hLEyV3JvJddKBnD_IpFjRw@"}[g.rng.IntN(12)]
		}
		op := frame.Op{Kind: frame.Transfer, Account: 2, Asset: 1, Amount: 1, Reference: frame.NewReference(text), Capped: g.rng.IntN(3) == 0, MaxFee: g.rng.Uint64N(3)}
		op.Aliases = frame.Aliases{Count: uint8(g.rng.IntN(2)), Names: [frame.MaxAliases]uint64{n}, After: g.rng.Uint64N(2) * exchange.NewView(g.host.State).NextReference()}
		op.Aliases.After, op.Aliases.Checked = op.Aliases.After-min(op.Aliases.After, g.rng.Uint64N(3)), g.rng.IntN(3) == 0
		op.Aliases.Names[0], op.Hint = cmp.Or(g.rng.Uint64N(2)*g.rng.Uint64N(3), n), []uint64{0, 0, 1, 2, new(frame.NewReference("ä")).DigestStart()}[g.rng.IntN(5)]
		op.Amount += g.rng.Uint64N(2) * uint64(op.Aliases.Count) * g.rng.Uint64N(50) // some share only a row
		height, sorts = height+g.rng.Uint64N(17), append(sorts, fmt.Sprint(op.Aliases.Count, op.Capped))
		g.add(frame.Placed{Kind: frame.Forced, First: true, Height: height, Bytes: frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainForced, 0, n, []frame.Op{op})}, true)
	}
	_, did := g.replay(t)
	requireModelAgrees(t, setup, g.venue)
	for i, outcome := range did.Outcomes {
		seen[sorts[i]+" "+outcome.String()] = true
	}
	require.Subset(t, slices.Collect(maps.Keys(seen)), []string{"0 false similar_reference", "1 false similar_reference", "0 true ok", "0 true state_full"})
}

// Every alias that is forgotten, looked up or added lies at the bottom of the index, as in [TestHeaviestReferencesFitTheStepLimit].
func TestHeaviestAliasesFitTheStepLimit(t *testing.T) {
	const (
		ringCell, aliasRegion = 4, 11 << state.RegionBits
		forgotten             = 2 * frame.MaxAliases
	)
	op := frame.Op{Kind: frame.Transfer, Asset: 7, Account: 9, Amount: 1, Reference: frame.NewReference("a")}
	op.Aliases = frame.Aliases{Count: frame.MaxAliases, Names: [frame.MaxAliases]uint64{0, 1, 2}}
	txs := fill(1, always(op))[:forgotten]
	x, next := heavyVenue(), uint32(1<<20)
	const root = 1<<20 - 1
	plant := func(name [16]byte, end uint32) {
		at := uint32(root)
		for digit := range nameDigits {
			offset := 16 + 4*int(name[digit/4]>>(digit%4*2)&3)
			child := binary.LittleEndian.Uint32(x.host.State.Get(aliasRegion | state.Index(at))[offset:])
			if digit == nameDigits-1 {
				child = end
			} else if child == 0 {
				child, next = next, next+1
			}
			x.put(aliasRegion|state.Index(at), offset, child)
			at = child
		}
	}
	for account := range uint32(len(txs)) {
		for _, alias := range op.Aliases.Names {
			spelling := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, alias), op.Amount)
			spelling = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(spelling, account), uint32(op.Account))
			plant(nameOf(append(spelling, byte(op.Asset), byte(op.Asset>>8))), 0)
		}
	}
	old := uint32(forgotten * len(txs))
	for n := range old {
		name := nameOf([]byte{byte(n)})
		plant(name, 1+n)
		x.host.State.Set(aliasRegion|state.Index(1+n), (*state.Cell)(append(name[:], make([]byte, 48)...)))
	}
	x.put(ringCell, 0, old)
	x.put(ringCell, 16, root)
	x.put(termsCell, 16, 1)
	x.put(termsCell, 24, 1)
	full, idle, did := x.weigh(t, txs, 0)
	require.Equal(t, []exchange.Outcome{exchange.OK}, slices.Compact(did.Outcomes))
	require.Greater(t, full.run.frame.State.Len(), (forgotten+frame.MaxAliases)*(nameDigits-8)*len(txs), "every path was walked")
	perAlias := (full.end.Steps - idle.end.Steps) / uint32(frame.MaxAliases*len(txs))
	t.Log(perAlias, "instructions for an alias, with its share of the transfer")
	require.LessOrEqual(t, perAlias, uint32(exchange.AliasWork*exchange.UnitInstructions))
}
