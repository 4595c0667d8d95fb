package vector

import "encoding/binary"

const (
	lanes       = 8
	sha256Lanes = 16
	blockBytes  = 128 // of SHA-512
)

// SHA256Pairs sets out[i] to the SHA-256 of in[2i] and in[2i+1], for as many
// as fill all sixteen lanes, and returns how many that was. That is none if
// k is nil, or has nothing better than a library.
func (k *Kernels) SHA256Pairs(out, in [][32]byte) (done int) {
	if k == nil || k.sha256x16 == nil {
		return 0
	}
	if done = len(out) / sha256Lanes * sha256Lanes; done > 0 {
		k.sha256x16(&out[0][0], &in[:2*done][0][0], done/sha256Lanes)
	}
	return done
}

// lane is a message on its way through SHA-512.
type lane struct {
	digest *[64]byte // nil while the lane is idle
	whole  []byte    // the message's full blocks that are still to come
	padded []byte    // and then its last one or two, which lie in tail
	tail   [2 * blockBytes]byte
}

func (l *lane) start(digest *[64]byte, message []byte) {
	rest := len(message) % blockBytes
	const paddingBytes = 1 + 16 // a marker, and the length in bits
	size := blockBytes
	if *(*[blockBytes]byte)(l.tail[:]) = ([blockBytes]byte{}); rest+paddingBytes > blockBytes {
		size += blockBytes
		clear(l.tail[blockBytes:])
	}
	l.digest, l.whole, l.padded = digest, message[:len(message)-rest], l.tail[:size]
	l.tail[copy(l.padded, message[len(l.whole):])] = 0x80
	binary.BigEndian.PutUint64(l.padded[size-8:], 8*uint64(len(message)))
}

func (l *lane) next() (block *[blockBytes]byte) {
	if len(l.whole) > 0 {
		block, l.whole = (*[blockBytes]byte)(l.whole), l.whole[blockBytes:]
	} else {
		block, l.padded = (*[blockBytes]byte)(l.padded), l.padded[blockBytes:]
	}
	return block
}

// SHA512 is working memory for hashing many messages.
type SHA512 struct {
	state   *[8][lanes]uint64 // allocated alone, and so aligned
	digests *[lanes][64]byte
	blocks  [lanes]*[blockBytes]byte
	fresh   [lanes]uint64
	lanes   [lanes]lane
	kernels *Kernels
}

// NewSHA512 returns a hasher.
func (k *Kernels) NewSHA512() *SHA512 {
	return &SHA512{state: new([8][lanes]uint64), digests: new([lanes][64]byte), kernels: k}
}

// Sum sets digests[i] to the SHA-512 of messages[i]. They may differ in length:
// a lane takes the next message as soon as it has finished one.
func (h *SHA512) Sum(digests [][64]byte, messages [][]byte) {
	for next, busy := 0, 0; next < len(messages) || busy > 0; {
		clear(h.fresh[:])
		for i := range h.lanes {
			l := &h.lanes[i]
			if l.digest == nil && next < len(messages) {
				l.start(&digests[next], messages[next])
				h.fresh[i] = ^uint64(0)
				next++
				busy++
			}
			if l.digest == nil {
				h.blocks[i] = (*[blockBytes]byte)(l.tail[:]) // any block will do
			} else {
				h.blocks[i] = l.next()
			}
		}
		h.kernels.sha512x8(h.state, h.digests, &h.blocks, &h.fresh)
		for i := range h.lanes {
			if l := &h.lanes[i]; l.digest != nil && len(l.padded) == 0 {
				*l.digest, l.digest = h.digests[i], nil
				busy--
			}
		}
	}
}
