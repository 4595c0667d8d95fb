package liar

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// The lie is in the heaviest frame, which repeats one kind of operation.
func TestALieInsideOnboardingAliasesGrantsOrAHoldLoses(t *testing.T) {
	const owner, tradingKey, count = 0, 100, 50
	public := func(n uint64) [32]byte { return keyfile.Public(validatortest.Key(strconv.FormatUint(n, 10))) }
	for name, c := range map[string]struct {
		key uint64
		nth func(n uint64) frame.Op
	}{
		"opening once": {owner, func(n uint64) frame.Op {
			return frame.Op{Kind: frame.OpenAccount, Once: true, PublicKey: public(n / 2)}
		}},
		"aliases": {owner, func(n uint64) frame.Op {
			aliases := frame.Aliases{Count: 1, Names: [frame.MaxAliases]uint64{n / 2}}
			return frame.Op{Kind: frame.Transfer, Account: 1, Amount: 1, Reference: frame.NewReference(strconv.FormatUint(n, 10)), Aliases: aliases}
		}},
		"a grant": {owner, func(n uint64) frame.Op {
			return frame.Op{Kind: frame.Grant, Key: tradingKey, Price: 100, Lots: n, Amount: n}
		}},
		"a sweep": {owner, func(uint64) frame.Op { return frame.Op{Kind: frame.Sweep, Key: tradingKey} }},
		"holding and resuming": {frame.OperatorKey, func(n uint64) frame.Op {
			return frame.Op{Kind: []frame.OpKind{frame.HoldTrading, frame.ResumeTrading}[n%2]}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t)
			script := &workload.Script{Population: s.people, Chain: s.config.Genesis.ID()}
			var made uint64
			s.config.Lie = InHeaviest
			s.frames = func() [][]byte {
				first := script.Frame(frame.TxWork, script.Tx(owner, frame.Op{Kind: frame.AddKey, TradeOnly: true, PublicKey: public(made)})).Bytes
				var ops []frame.Op
				for ; len(ops) < count; made++ {
					ops = append(ops, c.nth(made))
				}
				if c.key == frame.OperatorKey {
					return [][]byte{first, frame.AppendFrame(nil, [][]byte{frame.OperatorTx(0, ops)}, new([frame.ScalarSize]byte), frame.MaxFrameWork)}
				}
				return [][]byte{first, script.Frame(frame.MaxFrameWork, script.Tx(c.key, ops...)).Bytes}
			}
			r := s.play()
			require.Len(t, s.stepped, 1)
			require.Equal(t, r.Claims[0].Position, s.stepped[0].Position)
			require.Equal(t, game.ByProof, s.out[0].Stake.Out)
			t.Log(r.Claims[0].Story)
		})
	}
}
