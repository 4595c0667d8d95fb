package ledger

import "github.com/tidewell/quayside/internal/core/genesis"

// Towards returns the limits nearest to some lower ones that one amendment can reach. See [checkChunkLimit].
func Towards(from, to genesis.Limits) genesis.Limits {
	old, next := ChunkLimit(from), ChunkLimit(to)
	to.Floor.Frames += max((old.Frames+1)/2, next.Frames) - next.Frames
	to.Floor.Signatures += max((old.Signatures+1)/2, next.Signatures) - next.Signatures
	to.Floor.Work += max((old.Work+1)/2, next.Work) - next.Work
	to.BlockFrames, to.BlockSignatures, to.BlockWork = max(to.BlockFrames, to.Floor.Frames), max(to.BlockSignatures, to.Floor.Signatures), max(to.BlockWork, to.Floor.Work)
	return to
}
