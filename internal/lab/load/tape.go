package load

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
)

const (
	arenaBytes = 64 << 10
	// A reel holds records of: u64 id ‖ u32 key ‖ u32 sequence ‖ u16 operations ‖ u16 length ‖ u8 only cancels ‖ transaction.
	reelBytes   = 1 << 20
	recordHead  = 21
	usualRecord = 128
)

var le = binary.LittleEndian

// tape is one sender's supply of transactions. It can sign some before the clock starts.
type tape struct {
	chain     frame.ChainID
	generator *workload.Generator
	sender    uint32
	sparse    bool // one of thousands, which cannot each have an arena

	reels  [][]byte // signed ahead, with no pointers for the collector to follow
	arena  []byte
	serial uint64
}

// record signs that many transactions ahead, or as many as fit in about that many bytes.
func (t *tape) record(ctx context.Context, count, bytes int64) {
	for count > 0 && bytes > 0 && ctx.Err() == nil {
		reel := make([]byte, 0, min(bytes, count*usualRecord, reelBytes)+recordHead+frame.MaxTxSize)
		for ; count > 0 && cap(reel)-len(reel) >= recordHead+frame.MaxTxSize; count-- {
			head := reel[len(reel) : len(reel)+recordHead]
			tx := t.generator.Next(head)
			le.PutUint64(head, t.id(tx.Bytes))
			le.PutUint32(head[8:], uint32(tx.Key))
			le.PutUint32(head[12:], uint32(tx.Sequence))
			le.PutUint16(head[16:], uint16(tx.Ops))
			le.PutUint16(head[18:], uint16(len(tx.Bytes)))
			if tx.Cancels {
				head[20] = 1
			}
			reel = reel[:len(reel)+recordHead+len(tx.Bytes)]
		}
		if len(reel) < cap(reel)/2 {
			reel = slices.Clone(reel)
		}
		t.reels, bytes = append(t.reels, reel), bytes-int64(len(reel))
	}
}

func (t *tape) id(tx []byte) uint64 {
	id := frame.ID(t.chain, frame.DomainSequenced, tx[:len(tx)-frame.SignatureSize])
	return le.Uint64(id[:])
}

// next fills in the sender's next transaction.
func (t *tape) next(r *Request) {
	r.sender, r.serial = t.sender, t.serial
	t.serial++
	if len(t.reels) == 0 {
		if !t.sparse && cap(t.arena)-len(t.arena) < frame.MaxTxSize {
			t.arena = make([]byte, 0, arenaBytes)
		}
		r.Tx = t.generator.Next(t.arena)
		t.arena, r.id = r.Bytes, t.id(r.Bytes)
		return
	}
	reel := t.reels[0]
	end := recordHead + int(le.Uint16(reel[18:]))
	r.id, r.Key, r.Sequence = le.Uint64(reel), uint64(le.Uint32(reel[8:])), uint64(le.Uint32(reel[12:]))
	r.Ops, r.Cancels, r.Bytes = int(le.Uint16(reel[16:])), reel[20] == 1, reel[recordHead:end:end]
	if t.reels[0] = reel[end:]; end == len(reel) {
		t.reels[0], t.reels = nil, t.reels[1:]
	}
}
