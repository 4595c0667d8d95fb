package backlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
)

func TestRoomFollowsTheCapsAndChunksFitTheFloor(t *testing.T) {
	for _, floorShare := range []int{2, 10} {
		l := genesis.DefaultLimits()
		l.Floor = genesis.Floor{Signatures: l.BlockSignatures / floorShare, Work: l.BlockWork / uint64(floorShare), Bytes: l.BlockBytes / floorShare}
		l.DataLane.Slots = 6 // so that an even part of a high block would be too large
		high, braked := RoomOf(l, ledger.BlockLimit(l), l.BlockBytes), RoomOf(l, ledger.FloorLimit(l), l.AtFloor().Bytes)
		require.Equal(t, BlockSize(l), braked.Block)
		require.Equal(t, l.BlockSignatures-ledger.InboxShare(l).Signatures, high.Block.Signatures)
		for _, room := range []Room{high, braked} {
			require.True(t, room.Chunk.Load.Plus(room.Chunk.Load).Within(ledger.ChunkLimit(l)), "%+v", room)
			require.LessOrEqual(t, room.Chunk.Bytes+ledger.ChunkOverhead, min(l.LargestChunk(), l.AtFloor().Bytes))
		}
	}
}

func TestASmallBlockIsCutIntoFewChunks(t *testing.T) {
	for signatures, parts := range map[int]int{512: 8, 2048: 8, 4096: 16, 8192: 32, 1 << 17: 32} {
		l := genesis.DefaultLimits()
		l.InboxItems, l.Floor = 16, genesis.Floor{}
		l.BlockSignatures = signatures + ledger.InboxShare(l).Signatures
		room := RoomOf(l, ledger.BlockLimit(l), l.BlockBytes)
		require.Equal(t, signatures/parts, room.Chunk.Signatures, "in a block of %d", signatures)
		require.Equal(t, 32, room.Cuts, "a chunk that is not full waits no longer for that")
	}
}
