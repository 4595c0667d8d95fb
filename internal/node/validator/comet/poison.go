package comet

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"
)

// withoutFalseBlocks holds a log to the [gate]'s rule: a block's last part stays only if the whole is there, and passes
// check. A release with no gate logged whatever a proposer sent, and consensus would stop at it again in every replay.
// A block that this node has precommitted to stays too, since consensus has judged it, and it may be decided.
func withoutFalseBlocks(logged []*consensus.TimedWALMessage, check func(parts [][]byte) error) []*consensus.TimedWALMessage {
	type name struct {
		root  string
		total int64
	}
	var (
		parts = map[name]map[int64][]byte{}
		lasts = map[*consensus.TimedWALMessage]name{}
		sound = map[name]bool{}
	)
	for _, m := range logged {
		message, _ := consensus.WALToProto(m.Msg) // it has just been decoded from that form
		info := message.GetMsgInfo()
		if info == nil {
			continue
		}
		if v := info.Msg.GetVote().GetVote(); v != nil && info.PeerID == "" && isLock(v) {
			sound[name{string(v.BlockID.PartSetHeader.Hash), int64(v.BlockID.PartSetHeader.Total)}] = true
		}
		if info.Msg.GetBlockPart() == nil {
			continue
		}
		part, err := types.PartFromProto(&info.Msg.GetBlockPart().Part)
		if err != nil {
			continue
		}
		proof := &part.Proof
		block := name{string(rootOf(proof.Index, proof.Total, proof.LeafHash, proof.Aunts)), proof.Total}
		if proof.Index == proof.Total-1 {
			lasts[m] = block
		}
		if proof.Verify([]byte(block.root), part.Bytes) != nil {
			continue
		}
		if parts[block] == nil {
			parts[block] = map[int64][]byte{}
		}
		parts[block][proof.Index] = part.Bytes
	}
	for block, found := range parts {
		if int64(len(found)) != block.total || sound[block] {
			continue
		}
		whole := make([][]byte, block.total)
		for index, part := range found {
			whole[index] = part
		}
		sound[block] = check(whole) == nil
	}
	return slices.DeleteFunc(logged, func(m *consensus.TimedWALMessage) bool {
		block, last := lasts[m]
		return last && !sound[block]
	})
}

// rootOf returns the root that a proof leads to, which CometBFT can only compare with one that is known.
func rootOf(index, total int64, leaf []byte, aunts [][]byte) []byte {
	if total <= 1 || len(aunts) == 0 {
		return leaf
	}
	split, aunt, below := int64(1)<<(bits.Len64(uint64(total-1))-1), aunts[len(aunts)-1], aunts[:len(aunts)-1]
	var pair []byte
	if index < split {
		pair = slices.Concat([]byte{1}, rootOf(index, split, leaf, below), aunt)
	} else {
		pair = slices.Concat([]byte{1}, aunt, rootOf(index-split, total-split, leaf, below))
	}
	root := sha256.Sum256(pair)
	return root[:]
}
