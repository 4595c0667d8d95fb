package main

// A block as GET /v1/blocks gives it, by "Formats" in docs/contributors/data.md and "API" in docs/operators/ledger-node.md.

import (
	"encoding/binary"
	"slices"
)

const inboxKind, chunkKind, referenceKind = 2, 3, 11

type ledgerBlock struct {
	header []byte
	txs    [][]byte
	data   []byte // the frames of the chunks that it names
}

func readBlock(answer []byte) (b ledgerBlock) {
	order, record := binary.LittleEndian, answer
	if order.Uint32(answer) == 0 {
		end := 8 + order.Uint32(answer[4:])
		record, b.data = answer[8:end], answer[end:]
	}
	// A tendermint.types.Block has its header as field 1, and its transactions as field 1 of field 2.
	block := record[4+order.Uint32(record):]
	b.header = slices.Concat(fields(block, 1)...)
	for _, data := range fields(block, 2) {
		b.txs = append(b.txs, fields(data, 1)...)
	}
	return b
}

// fields returns those with one number, of a protobuf message whose fields all have lengths.
func fields(message []byte, number uint64) (found [][]byte) {
	for len(message) > 0 {
		tag, n := binary.Uvarint(message)
		size, m := binary.Uvarint(message[n:])
		field := message[n+m:][:size]
		if tag>>3 == number {
			found = append(found, field)
		}
		message = message[n+m+len(field):]
	}
	return found
}

// frames returns the sequenced ones. The first releases put whole chunks in the block.
func (b ledgerBlock) frames() (frames [][]byte) {
	const chunkHead, signature, frameHead = 1 + 32 + 8 + 32 + 8, 64, 8
	data := slices.Clone(b.data)
	for _, tx := range b.txs {
		if tx[0] == chunkKind {
			data = append(data, tx[chunkHead:len(tx)-signature]...)
		}
	}
	for len(data) >= frameHead {
		size := min(len(data), frameHead+int(binary.LittleEndian.Uint16(data)))
		frames, data = append(frames, data[:size]), data[size:]
	}
	return frames
}

// uploads gives each reference's label its frames, as POST /v1/chunks takes them.
func (b ledgerBlock) uploads() (bodies [][]byte) {
	const labelBytes, sizeAt = 196, 112
	data := b.data
	for _, tx := range b.txs {
		if tx[0] == referenceKind {
			label := tx[1:][:labelBytes]
			size := binary.LittleEndian.Uint32(label[sizeAt:])
			bodies, data = append(bodies, slices.Concat(label, data[:size])), data[size:]
		}
	}
	return bodies
}
