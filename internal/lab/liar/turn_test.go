package liar

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/state"
)

func TestALieInsideATurnLoses(t *testing.T) {
	t.Parallel()
	s, store := newStage(t, func(g *genesis.Genesis) { g.Image, g.Limits.Width = machine.OfEdition(3).Hash(), 4 }), state.New()
	_, err := exchange.Open(store, s.config.Genesis.Setup(), s.people.Opening())
	require.NoError(t, err)
	shadow, sequence := exchange.NewHost(store), uint64(0)
	shadow.Recorder = new(exchange.Recorder)
	s.config.Lie, s.frames = InHeaviest, func() [][]byte {
		var signers []uint64
		var bodies [][]byte
		for account := range uint64(64) {
			order := frame.Op{Kind: frame.PlaceOrder, Market: uint16(account / 2 % 12), Side: frame.Side(account % 2), OrderID: uint32(sequence), Price: 9, Lots: 1}
			signers, bodies = append(signers, account), append(bodies, frame.AppendBody(nil, account, sequence, []frame.Op{order}))
		}
		sequence++
		data := frame.AppendTurn(nil, s.people.SignFrame(s.config.Genesis.ID(), signers, bodies, 0), 2048, frame.Turn{Txs: len(bodies), Spare: 64}, nil)
		shadow.Apply(frame.Placed{First: true, Height: sequence, Bytes: data}, true)
		return [][]byte{data}
	}
	r := s.play()
	require.Contains(t, shadow.Recorder.Outcomes, exchange.OK, "the turns were skipped")
	require.Len(t, s.stepped, 1)
	require.Equal(t, r.Claims[0].Position, s.stepped[0].Position)
	require.Equal(t, game.ByProof, s.out[0].Stake.Out)
	t.Log(r.Claims[0].Story)
}
