package posted

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// signing runs single transactions, and keeps their signers.
type signing struct {
	*Signers
	population *workload.Population
	runner     *Runner
	height     uint64
}

func newSigning(t *testing.T, edition uint32) *signing {
	population, opened, setup := workload.NewPopulation(1, 12), state.New(), workload.Setup()
	setup.Edition = edition
	_, err := exchange.Open(opened, setup, population.Opening())
	require.NoError(t, err)
	return &signing{NewSigners(exchange.NewView(opened)), population, NewRunner(opened), 1}
}

func (s *signing) cells() exchange.View { return exchange.NewView(s.runner.Store) }

func (s *signing) run(p frame.Placed) {
	var f decoded.Frame
	p.Height, p.First = s.height, true
	f.Decode(&p, true)
	s.runner.RunDecoded(&f, &p, true)
	s.follow(s.cells(), &p, f.Entries, s.runner.Record.Txs)
}

// send has a key sign with its next number, and so many more.
func (s *signing) send(kind frame.Kind, index, ahead uint64, ops ...frame.Op) {
	key, _ := s.cells().Key(index)
	sequence := map[frame.Kind]uint64{frame.Sequenced: key.NextSequence, frame.Forced: key.NextForced}[kind] + ahead
	data := frame.Sign(s.population.PrivateKey(0), frame.ChainID{}, kind.Domain(), index, sequence, ops)
	if kind == frame.Sequenced {
		data = frame.AppendFrame(nil, [][]byte{data}, new([frame.ScalarSize]byte), frame.TxWork)
	}
	s.run(frame.Placed{Kind: kind, Bytes: data})
}

// wantTheStates ends a block, and returns how many keys are revoked.
func (s *signing) wantTheStates(t *testing.T) (revoked int) {
	s.endBlock(s.cells())
	s.height++
	require.Equal(t, s.cells().Edition(), s.Edition())
	for index := range s.cells().KeyCount() {
		want, _ := s.cells().Key(index)
		got, _ := s.Key(index)
		require.Equal(t, Signer{&want.PublicKey, want.Account, want.NextSequence, want.Revoked}, got, "key %d", index)
		if got.Revoked {
			revoked++
		}
	}
	_, known := s.Key(s.cells().KeyCount())
	require.False(t, known)
	return revoked
}

func TestSignersAreThoseOfTheStateAfterEachBlock(t *testing.T) {
	for edition := uint32(1); edition <= exchange.Draft; edition++ {
		s, random, revoked := newSigning(t, edition), rand.New(rand.NewPCG(1, uint64(edition))), 0
		for range 60 {
			for range 40 {
				dealing := workload.Dealing{Random: random, View: s.cells(), PublicKey: s.population.PublicKey(0), Height: s.height}
				key, ops := dealing.Next()
				if edition >= frame.EndStateEdition && random.IntN(20) == 0 {
					ops = []frame.Op{{Kind: frame.RevokeOtherKeys}}
				}
				kind := []frame.Kind{frame.Sequenced, frame.Sequenced, frame.Forced}[random.IntN(3)]
				s.send(kind, key, random.Uint64N(10)/9, ops...)
			}
			revoked = s.wantTheStates(t)
		}
		require.Greater(t, revoked, 10, "edition %d", edition)
	}
}

func TestSignersShowARevocationThatTheLedgerRepeatsAfterARestore(t *testing.T) {
	s := newSigning(t, exchange.Edition)
	added := s.KeyCount()
	s.send(frame.Sequenced, 1, 0, frame.Op{Kind: frame.AddKey, PublicKey: s.population.PublicKey(0)})
	require.Zero(t, s.wantTheStates(t))
	item := frame.UpgradeItem{Image: [32]byte{1}, DayBlocks: 1, ReferenceRoom: 1, Revoke: added + 1, Keeper: 1 + 1}
	s.run(frame.Placed{Kind: frame.Upgrade, Bytes: item.Append(nil)})
	require.Equal(t, 1, s.wantTheStates(t))
}
