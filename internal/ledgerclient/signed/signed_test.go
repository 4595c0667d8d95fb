package signed_test

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

var (
	keys       = validatortest.Keys(5)
	validators = signed.NewValidators(validatortest.Genesis(keys))
	digest     = bytes.Repeat([]byte{1}, 32)
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func commitTo(height int64, id types.BlockID) *types.Commit {
	commit := &types.Commit{Height: height, BlockID: id, Signatures: make([]types.CommitSig, len(keys))}
	for _, key := range keys {
		index, member := validators.Set().GetByAddress(ed25519.PrivKey(key).PubKey().Address())
		commit.Signatures[index] = types.CommitSig{BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: member.Address}
		commit.Signatures[index].Signature = must(ed25519.PrivKey(key).Sign(commit.VoteSignBytes(validators.ChainName, index)))
	}
	return commit
}

// blockAt returns an encoded block whose last commit is signed, and its hash.
func blockAt(height int64, txs ...types.Tx) (body, hash []byte) {
	commit := new(types.Commit)
	if height > 1 {
		commit = commitTo(height-1, types.BlockID{Hash: digest, PartSetHeader: types.PartSetHeader{Total: 1, Hash: digest}})
	}
	block := types.MakeBlock(height, txs, commit, nil)
	block.ProposerAddress, block.ValidatorsHash, block.LastBlockID = digest[:20], digest, commit.BlockID
	return signed.Marshal(must(block.ToProto())), block.Hash()
}

func withField(message []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(slices.Clip(message), field, protowire.BytesType), value)
}

// A reader is sent a true commit, with two million empty entries in the block or in the commit itself.
func TestAnUnsignedRecordCostsLittle(t *testing.T) {
	body, hash := blockAt(2)
	commit := signed.EncodeCommit(commitTo(2, types.BlockID{Hash: hash, PartSetHeader: signed.PartsOf(body).Header()}))
	join := func(commit, body []byte) []byte {
		return slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(len(commit))), commit, body)
	}
	must(validators.Record(join(commit, body), 2))
	empties := func(field protowire.Number) []byte { return bytes.Repeat(withField(nil, field, nil), 2<<20) }
	for name, record := range map[string][]byte{
		"transactions":       join(commit, withField(body, 2, empties(1))),
		"earlier signatures": join(commit, withField(body, 4, empties(4))),
		"its own signatures": join(slices.Concat(commit, empties(4)), body),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := validators.Record(record, 2)
		runtime.ReadMemStats(&after)
		require.Error(t, err, name)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2*len(record)), name)
	}
}

// Earlier releases committed such a block, if a faulty validator proposed it.
func TestASignedBlockWithAnEmptyLastPartIsReadBackAsItWasSigned(t *testing.T) {
	const size = int(types.BlockPartSizeBytes)
	body, _ := blockAt(2, make([]byte, size/2))
	body, hash := blockAt(2, make([]byte, size/2+size-len(body)))
	require.Len(t, body, size)
	for _, parts := range []*types.PartSet{signed.PartsOf(body), signed.PartsOf(body, nil)} {
		commit := commitTo(2, types.BlockID{Hash: hash, PartSetHeader: parts.Header()})
		record, err := validators.Record(signed.EncodeRecord(commit, parts), 2)
		require.NoError(t, err)
		require.Equal(t, parts.Header(), record.Parts().Header())
	}
}

func FuzzOneHashNamesOneProposal(f *testing.F) {
	bodies := map[string][]byte{}
	for height := int64(1); height <= 2; height++ {
		body, hash := blockAt(height, []byte{1, 2}, nil, []byte{3})
		_, _, err := validators.Proposed([][]byte{body}, height)
		require.NoError(f, err)
		bodies[string(hash)] = body
		f.Add(body, height)
		f.Add(withField(body, 15, nil), height)
		f.Add(withField(body, 4, []byte{2 << 3, 1}), height) // the round of the last commit
	}
	f.Fuzz(func(t *testing.T, body []byte, height int64) {
		if _, _, err := validators.Proposed([][]byte{body}, height); err != nil {
			return
		}
		var message cmtproto.Block
		require.NoError(t, message.Unmarshal(body))
		if block, err := types.BlockFromProto(&message); err == nil && bodies[string(block.Hash())] != nil {
			require.Equal(t, bodies[string(block.Hash())], body, "a twin passed")
		}
	})
}

func BenchmarkCheckAFullProposal(b *testing.B) {
	body, _ := blockAt(2, slices.Repeat(types.Txs{make([]byte, 500_000)}, 58)...)
	parts := slices.Collect(slices.Chunk(body, int(types.BlockPartSizeBytes)))
	for b.Loop() {
		if _, _, err := validators.Proposed(parts, 2); err != nil {
			b.Fatal(err)
		}
	}
}
