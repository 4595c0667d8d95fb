package genesis

const (
	// MaxChunkBytes bounds a chunk under any terms.
	MaxChunkBytes = 8 << 20
	// maxConsensusBytes bounds what travels inside a block, and maxBlockBytes that with all that it names.
	maxConsensusBytes = 64 << 20
	maxBlockBytes     = 256 << 20
)

// References reports whether blocks may name chunks that travel outside them.
func (l Limits) References() bool { return l.ChunkBytes > 0 }

// LargestChunk returns the most bytes that a signed chunk may have.
func (l Limits) LargestChunk() int { return max(l.TxBytes, l.ChunkBytes) }

// ConsensusBytes returns the most that a block's own transactions may take. Every
// header commits to it, so it follows from the limits at genesis and is never amended.
func (g *Genesis) ConsensusBytes() int { return min(g.Limits.BlockBytes, maxConsensusBytes) }

func (l Limits) checkReferences(p *problems) {
	if !l.References() {
		p.need(l.BlockBytes <= maxConsensusBytes, "block_bytes is %d, and without chunk_bytes may be at most %d", l.BlockBytes, maxConsensusBytes)
		return
	}
	// Half of the lane leaves room for the receipts.
	most := min(MaxChunkBytes, l.DataLane.Bytes/2)
	p.need(l.ChunkBytes >= l.TxBytes && l.ChunkBytes <= most,
		"chunk_bytes is %d, and must be 0, or from tx_bytes to %d, which is 8 MiB or half of the data lane", l.ChunkBytes, most)
}

// checkCarried holds that the lanes which travel inside a block always fit there.
func (g *Genesis) checkCarried(p *problems, l Limits) {
	carried := l.GameLane.Bytes + l.OrdinaryLane.Bytes
	p.need(!l.References() || carried <= g.ConsensusBytes()-1<<20,
		"the game's and the ordinary lane have %d bytes, and must leave 1 MiB for references of the %d that a block carries", carried, g.ConsensusBytes())
}
