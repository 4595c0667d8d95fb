package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// signsFree reports whether the added key can sign a first frame that pays for no young key.
func (s script) signsFree() bool {
	before, _ := s.Key(addedKey)
	tx := frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainSequenced, addedKey, before.NextSequence, []frame.Op{{Kind: frame.Transfer, Account: 1, Amount: 1}})
	s.post(frame.Sequenced, aggregate([][]byte{tx}, [][32]byte{publicKey(0)}, exchange.YoungKeyWork-1))
	after, _ := s.Key(addedKey)
	return after.NextSequence > before.NextSequence
}

// Two first frames can follow a key within its block and the next, and a verifier checks that one's signatures before it has the key.
func TestFromEdition4AKeyStaysYoungForOneMoreFirstFrame(t *testing.T) {
	inEachEdition(t, func(t *testing.T, edition uint32) {
		play(t, edition, func(s script) {
			s.send(0, frame.Op{Kind: frame.AddKey, PublicKey: publicKey(0)})
			for _, free := range []bool{false, edition < 4, true} {
				require.Equal(t, free, s.OldKeys() > addedKey)
				require.Equal(t, free, s.signsFree())
			}
		})
	})
}

// A frame that waits through the upgrade has paid only for the keys that were young under edition 3.
func TestTheUpgradeToEdition4MakesNoKeyYoungAgain(t *testing.T) {
	play(t, 3, func(s script) {
		s.send(0, frame.Op{Kind: frame.AddKey, PublicKey: publicKey(0)})
		s.upgrade(4, frame.Changes{})
		require.True(t, s.signsFree())
	})
}
