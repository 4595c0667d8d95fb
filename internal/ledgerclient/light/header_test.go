package light

import (
	"bytes"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// chain signs headers with CometBFT's own code.
type chain struct {
	genesis *genesis.Genesis
	keys    []ed25519.PrivKey
}

func newChain(validators int) chain {
	c := chain{genesis: genesis.Default()}
	for i := range validators {
		key := ed25519.GenPrivKeyFromSecret([]byte{byte(i)})
		c.keys, c.genesis.Validators = append(c.keys, key), append(c.genesis.Validators, genesis.Address(key.PubKey().Bytes()))
	}
	return c
}

func hashOf(text string) []byte {
	sum := sha256.Sum256([]byte(text))
	return sum[:]
}

func (c chain) header(height int64, txs types.Txs) *types.Header {
	h := &types.Header{
		ChainID: c.genesis.ID().String(), Height: height, Time: time.Unix(1_800_000_000, 5).UTC(), DataHash: txs.Hash(),
		ValidatorsHash: hashOf("validators"), AppHash: hashOf("state"), ProposerAddress: c.keys[0].PubKey().Address(),
	}
	h.Version.Block = 11
	if height > 1 {
		h.LastBlockID = types.BlockID{Hash: hashOf("last"), PartSetHeader: types.PartSetHeader{Total: 2, Hash: hashOf("its parts")}}
	}
	return h
}

func (c chain) sign(h *types.Header, round int32, voters ...int) []byte {
	block := types.BlockID{Hash: h.Hash(), PartSetHeader: types.PartSetHeader{Total: 1, Hash: hashOf("parts")}}
	commit := &types.Commit{Height: h.Height, Round: round, BlockID: block, Signatures: []types.CommitSig{types.NewCommitSigAbsent()}}
	for _, i := range voters {
		vote := &types.Vote{
			Type: cmtproto.PrecommitType, Height: h.Height, Round: round, BlockID: block,
			Timestamp: h.Time.Add(time.Duration(i) * time.Second), ValidatorAddress: c.keys[i].PubKey().Address(),
		}
		vote.Signature, _ = c.keys[i].Sign(types.VoteSignBytes(h.ChainID, vote.ToProto()))
		commit.Signatures = append(commit.Signatures, vote.CommitSig())
	}
	return signed.EncodeHeader(h, commit)
}

func TestAHeaderNeedsOverTwoThirdsOfThisChainsValidators(t *testing.T) {
	c := newChain(6)
	v := NewValidators(c.genesis)
	for height := range int64(3) {
		h := c.header(1+height*200, nil)
		got, err := v.Header(c.sign(h, int32(height), 0, 1, 2, 4, 5))
		require.NoError(t, err)
		require.Equal(t, Header{Height: uint64(h.Height), Time: h.Time, AppHash: toHash(h.AppHash), dataHash: h.DataHash}, got)
	}
	other := c.header(7, nil)
	other.ChainID = "another"
	for name, encoded := range map[string][]byte{
		"two thirds":     c.sign(c.header(7, nil), 0, 0, 1, 2, 3),
		"one vote twice": c.sign(c.header(7, nil), 0, 0, 1, 2, 3, 3),
		"another chain":  c.sign(other, 0, 0, 1, 2, 3, 4, 5),
		"nothing":        nil,
	} {
		_, err := v.Header(encoded)
		require.Error(t, err, name)
	}
}

func TestAnOutlineIsExactlyItsBlocksTransactions(t *testing.T) {
	c := newChain(1)
	v := NewValidators(c.genesis)
	var txs types.Txs
	for count := range 10 {
		told := &api.LedgerGetOutlineResponse{SignedHeader: c.sign(c.header(7, txs), 0, 0)}
		for _, tx := range txs {
			told.Hashes, told.InboxItems = append(told.Hashes, tx.Hash()), append(told.InboxItems, 2)
		}
		outline, err := v.CheckOutline(told, 7)
		require.NoError(t, err)
		found, before := outline.Find([]byte{3})
		require.Equal(t, count > 3, found)
		require.EqualValues(t, 2*min(count, 3), before)
		_, err = v.CheckOutline(told, 8)
		require.Error(t, err)
		told.Hashes, told.InboxItems = append(told.Hashes, hashOf("more")), append(told.InboxItems, 0)
		_, err = v.CheckOutline(told, 7)
		require.Error(t, err)
		txs = append(txs, types.Tx{byte(count)})
	}
}

// Whatever bytes pass must say what the validators signed. The seeds flip each byte.
func FuzzHeader(f *testing.F) {
	c := newChain(1)
	v, honest := NewValidators(c.genesis), c.sign(c.header(7, nil), 1, 0)
	want, err := v.Header(honest)
	require.NoError(f, err)
	for i := range honest {
		flipped := bytes.Clone(honest)
		flipped[i] ^= 1
		f.Add(flipped)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if got, err := v.Header(encoded); err == nil {
			require.Equal(t, want, got)
		}
	})
}
