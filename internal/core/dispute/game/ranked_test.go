package game_test

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/lab/gamesim"
)

// recorded is a simulated attack on the ranked game, with a digest of the states that the released code went through.
type recorded struct {
	Params   game.Params
	Charters [][2]byte
	Steps    uint64
	Sealed   []uint64 // the blocks that sealed a batch
	Plays    []struct {
		Block          uint64
		Signer, Second byte // the key's first bytes
		Tx             []byte
	}
	Blocks uint64
	Digest string
}

func (r recorded) replay(t *testing.T, reasons map[game.Reason]bool) {
	toy := gamesim.Toy{Real: r.Steps}
	config := game.Config{Params: r.Params, Opening: toy.Root(0)}
	for _, key := range r.Charters {
		config.Charters = append(config.Charters, game.Key{key[0], key[1]})
	}
	env := game.Env{Step: toy.Step, Balance: func(game.Key) uint64 { return 1 << 60 }}
	s, digest := game.New(config), sha256.New()
	for block := uint64(1); block <= r.Blocks; block++ {
		for ; len(r.Plays) > 0 && r.Plays[0].Block == block; r.Plays = r.Plays[1:] {
			tx, err := game.Decode(r.Plays[0].Tx)
			require.NoError(t, err)
			_, err = s.Apply(env, game.Key{r.Plays[0].Signer, r.Plays[0].Second}, tx)
			require.NoError(t, err)
		}
		if slices.Contains(r.Sealed, block) {
			s.Seal()
		}
		for _, event := range s.EndBlock().Events {
			if out, ok := event.(game.Out); ok {
				reasons[out.Stake.Out] = true
			}
		}
		hash, saved := s.Hash(), s.Marshal()
		digest.Write(append(hash[:], saved...))
		if block%7 == 0 {
			var err error
			s, err = game.Unmarshal(config, saved)
			require.NoError(t, err)
		}
	}
	require.Equal(t, r.Digest, fmt.Sprintf("%x", digest.Sum(nil)))
}

func TestRankedGamesReplayAsTheyWereReleased(t *testing.T) {
	file, err := os.Open("testdata/ranked.json.gz")
	require.NoError(t, err)
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	require.NoError(t, err)
	var games []recorded
	require.NoError(t, json.NewDecoder(unpacked).Decode(&games))
	reasons := map[game.Reason]bool{}
	for _, r := range games {
		r.replay(t, reasons)
	}
	require.Equal(t, map[game.Reason]bool{game.ByClock: true, game.ByRank: true, game.ByParent: true}, reasons)
}
