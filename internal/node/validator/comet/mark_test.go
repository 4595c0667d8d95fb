package comet

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/stretchr/testify/require"
)

func TestOnlyARecordThatIsNotBehindAFreshMarkIsWhole(t *testing.T) { // LE260
	t.Parallel()
	last := position{Height: 9, Round: 1, Step: 2}
	for name, c := range map[string]struct {
		change func(s *signer) error
		whole  bool
	}{
		"a plain restart":               {func(*signer) error { return nil }, true},
		"a crash just before the mark":  {func(s *signer) error { return s.mark.write(position{9, 1, 1}, time.Now()) }, true},
		"a copy from one step earlier":  {func(s *signer) error { return s.mark.write(position{9, 2, 0}, time.Now()) }, false},
		"an empty disk":                 {func(s *signer) error { return os.Remove(s.path) }, false},
		"a reboot":                      {func(s *signer) error { return os.Remove(s.mark.path) }, false},
		"a long absence":                {func(s *signer) error { return s.mark.write(last, time.Now().Add(-markLife-time.Second)) }, false},
		"a clock that was set back":     {func(s *signer) error { return s.mark.write(last, time.Now().Add(2*markLife)) }, false},
		"a mark that another user made": {func(s *signer) error { return (&mark{path: s.mark.path}).write(last, time.Now()) }, false},
		"a vote that it had forgotten":  {func(s *signer) error { return s.record(lastSigned{Position: position{10, 0, 1}, Forgot: true}) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			path, key, chain := filepath.Join(t.TempDir(), signedName), ed25519.GenPrivKey(), rand.Text()
			t.Cleanup(func() { _ = os.Remove(MarkPath(key, chain)) })
			start := func() *signer {
				s, err := openSigner(path, key, chain)
				require.NoError(t, err)
				require.NoError(t, s.keepMark())
				return s
			}
			s := start()
			s.fence.Store(last.Height)
			require.NoError(t, s.record(lastSigned{Position: position{last.Height, 0, 1}}))
			require.NoFileExists(t, s.mark.path, "a node in doubt vouches for nothing")
			s.fence.Store(last.Height - 1)
			require.NoError(t, s.record(lastSigned{Position: last}))

			require.NoError(t, c.change(s))
			for range 2 { // a start must not make a bad record look good, or the reverse
				require.Equal(t, c.whole, start().whole.Load())
			}
		})
	}
}
