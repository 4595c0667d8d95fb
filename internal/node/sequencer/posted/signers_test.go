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

func TestARevokedKeyNeverShowsASpentNumberAsUnspent(t *testing.T) { // SQ870
	s, pay := newSigning(t, exchange.Edition), frame.Op{Kind: frame.Transfer, Account: 2, Amount: 1}
	doomed := s.KeyCount()
	s.send(frame.Sequenced, 1, 0, frame.Op{Kind: frame.AddKey, PublicKey: s.population.PublicKey(0)})
	s.wantTheStates(t)
	sign := func(key, sequence uint64, op frame.Op) []byte {
		return frame.Sign(s.population.PrivateKey(0), frame.ChainID{}, frame.DomainSequenced, key, sequence, []frame.Op{op})
	}
	s.run(frame.Placed{Kind: frame.Sequenced, Bytes: frame.AppendFrame(nil, [][]byte{
		sign(doomed, 0, frame.Op{Kind: frame.Withdraw, Amount: 1, PublicKey: s.population.PublicKey(0)}),
		sign(doomed, 1, pay), sign(doomed, 2, pay), sign(1, 1, frame.Op{Kind: frame.RevokeKey, Key: doomed}),
	}, new([frame.ScalarSize]byte), frame.TxWork)})
	for _, c := range s.changes { // a reader can come between any two
		s.apply(c)
		if key, _ := s.Key(doomed); key.Revoked {
			require.EqualValues(t, 3, key.NextSequence, "a payment that was made would be refused as REVOKED_KEY")
		}
	}
	require.Equal(t, 1, s.wantTheStates(t))
}

func TestSignersFollowAPayingKeyAndAGuard(t *testing.T) {
	for _, kind := range []frame.Kind{frame.Sequenced, frame.Forced} {
		s := newSigning(t, exchange.Edition)
		partner, clerk := s.KeyCount(), s.KeyCount()+1
		s.send(kind, 1, 0, frame.Op{Kind: frame.AddKey, PublicKey: s.population.PublicKey(2)},
			frame.Op{Kind: frame.AddPayingKey, PublicKey: s.population.PublicKey(3), Amount: 10, Lots: 10})
		s.send(frame.Sequenced, clerk, 0, frame.Op{Kind: frame.Transfer, Account: 2, Amount: 1})
		require.Zero(t, s.wantTheStates(t))
		step := []frame.Op{{Kind: frame.UseApproval, Key: partner, Amount: 1}, {Kind: frame.Guard, PublicKey: s.population.PublicKey(4)}}
		s.send(kind, partner, 0, frame.Op{Kind: frame.Approve, Key: 1, LastBlock: 100, PublicKey: frame.StepHash(step)})
		s.send(kind, 1, 0, step...)
		require.Equal(t, 1, s.wantTheStates(t), "the guard revokes the clerk's key")
	}
}

func TestSignersIgnoreAFrameThatIsSkipped(t *testing.T) {
	s := newSigning(t, exchange.Edition)
	pay := []frame.Op{{Kind: frame.Transfer, Account: 2, Amount: 1}}
	s.send(frame.Sequenced, 1, 0, pay...)
	tx := frame.Sign(s.population.PrivateKey(0), frame.ChainID{}, frame.DomainSequenced, 3, 0, pay)
	for work, authentic := range map[uint32]bool{frame.TxWork: false, 0: true} {
		var f decoded.Frame
		p := frame.Placed{Kind: frame.Sequenced, Bytes: frame.AppendFrame(nil, [][]byte{tx}, new([frame.ScalarSize]byte), work)}
		f.Decode(&p, authentic)
		s.runner.RunDecoded(&f, &p, authentic)
		s.follow(s.cells(), &p, f.Entries, s.runner.Record.Txs)
		s.wantTheStates(t)
		key, _ := s.Key(3)
		require.Zero(t, key.NextSequence)
	}
}
