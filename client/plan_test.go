package client

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/cases"
)

func planOf(c cases.Plan) (*Plan, error) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	var ops []Op
	for n, kind := range strings.Join(slices.Repeat([]string{c.Operations}, c.Times), "") {
		seen := &api.Earmark{Payer: 3, Reference: fmt.Sprint("INV-", n), Remaining: 100}
		ops = append(ops, map[rune]Op{
			'p': Pay(uint64(n), 0, 100, fmt.Sprint("INV-", n)), 'k': AddPayingKey(AddressOf(key), Allowance{Asset: 1, Amount: 500, Fees: 2}, 0),
			'g': Guard(AddressOf(key), 0, 0), 'u': Unguard(), 'e': Earmark(uint64(n), 0, 100, fmt.Sprint("INV-", n), EarmarkTerms{LastBlock: 800}),
			'r': ReleaseEarmark(seen, 40), 'b': ReturnEarmark(seen),
		}[kind])
	}
	p := &Plan{Steps: divide(capAll(ops, 5))}
	p.PlanTerms = PlanTerms{Chain: ChainID{1}, SigningID: ChainID{2}, Account: 3, Sender: 4, PublicKey: AddressOf(key), Approver: c.Approver, LastBlock: 900, FirstStep: 1 << 60}
	if err := p.link(); err != nil {
		return nil, err
	}
	p.signature = ed25519.Sign(key, p.message())
	return p, nil
}

func TestEveryClientMakesTheSamePlans(t *testing.T) {
	for _, c := range cases.Load().Plans {
		p, err := planOf(c)
		if c.Refused != "" {
			require.ErrorContains(t, err, c.Refused, c.Name)
			continue
		}
		require.NoError(t, err, c.Name)
		read, err := ParsePlan(p.Bytes())
		require.NoError(t, err, c.Name)
		require.Equal(t, p, read, c.Name)
		require.Equal(t, []any{c.Steps, c.Code}, []any{len(p.Steps), p.Code()}, c.Name)
	}
}

func TestAStepOfTheDearestPaymentsFitsATransaction(t *testing.T) {
	op := CapFee(Pay(1<<32, 1<<14-1, 1<<63, strings.Repeat("1", frame.MaxReferenceText)), 1<<63)
	op.Hint, op.Aliases = 1, frame.Aliases{Count: frame.MaxAliases, After: 1 << 63}
	p := &Plan{Steps: divide(slices.Repeat([]Op{op}, MaxOps))}
	p.FirstStep = 1 << 62
	require.NoError(t, p.link())
	work := uint32(0)
	for _, op := range p.Step(0, 1<<31) {
		work += exchange.WorkOf(&op)
	}
	require.LessOrEqual(t, work, uint32(frame.TxWork))
	require.Less(t, len(frame.AppendExpiringBody(nil, 1<<31, 1<<63, 1<<63, p.Step(0, 1<<31))), frame.MaxTxSize/2)
}

func TestNoChangeOfOneByteMakesAnotherPlan(t *testing.T) {
	p, err := planOf(cases.Plan{Operations: "pkug", Times: 1, Approver: new(uint64(9))})
	require.NoError(t, err)
	for at := range p.Bytes() {
		for bit := range 8 {
			data := p.Bytes()
			data[at] ^= 1 << bit
			if read, err := ParsePlan(data); err == nil { // as when a hex digit changes its case
				require.Equal(t, p, read, "%s", data)
			} else {
				require.ErrorIs(t, err, ErrBadPlan)
			}
		}
	}
}

func TestPlansOfOneKeyGetNumbersThatRise(t *testing.T) {
	first := firstStep(0)
	require.Greater(t, firstStep(first), first)
	require.Greater(t, firstStep(1<<62), uint64(1<<62), "after a clock that was far ahead")
}

func FuzzParsePlan(f *testing.F) {
	for _, c := range cases.Load().Plans {
		if p, err := planOf(c); err == nil {
			f.Add(p.Bytes())
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := ParsePlan(data)
		if err != nil {
			require.ErrorIs(t, err, ErrBadPlan)
			return
		}
		again, err := ParsePlan(p.Bytes())
		require.NoError(t, err)
		require.Equal(t, p, again)
	})
}
