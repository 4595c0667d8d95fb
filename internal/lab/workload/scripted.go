package workload

import (
	"bytes"
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/sig"
)

var spareNonces = sync.Pool{New: func() any { return newNonces(sha512.Sum512_256([]byte(rand.Text()))) }}

// SignFrame returns the sequenced frame of some transactions' bodies, each signed by the key of that account. It is safe for concurrent use.
func (p *Population) SignFrame(chain frame.ChainID, accounts []uint64, bodies [][]byte, work uint32) []byte {
	source, _ := spareNonces.Get().(*nonces)
	defer spareNonces.Put(source)
	txs, challenges, scalars := make([][]byte, len(bodies)), make([]sig.Challenge, len(bodies)), make([][32]byte, len(bodies))
	var message []byte
	for i, body := range bodies {
		nonce, r := source.next()
		message = frame.AppendMessage(message[:0], chain, frame.DomainSequenced, body)
		challenges[i] = sig.ChallengeOf(r, &p.keys[accounts[i]], message)
		var s, secret edwards25519.Scalar
		s.MultiplyAdd(must(s.SetUniformBytes(challenges[i][:])), p.secretScalar(&secret, accounts[i]), nonce)
		scalars[i] = [32]byte(s.Bytes())
		txs[i] = slices.Concat(body, r[:], scalars[i][:])
	}
	s := sig.Aggregate(challenges, scalars)
	return frame.AppendFrame(nil, txs, &s, work)
}

var forgedS = [frame.ScalarSize]byte{1}

// IsForged reports whether a frame came from [Population.ForgeFrame].
func IsForged(data []byte) bool { return bytes.HasSuffix(data, forgedS[:]) }

// ForgeFrame is like SignFrame, with false signatures. Their points are real and their s is in range, so that only the equation can fail.
func (p *Population) ForgeFrame(accounts []uint64, bodies [][]byte, work uint32) []byte {
	txs, s := make([][]byte, len(bodies)), forgedS
	for i, body := range bodies {
		txs[i] = slices.Concat(body, p.keys[accounts[i]%uint64(len(p.keys))][:], s[:])
	}
	return frame.AppendFrame(nil, txs, &s, work)
}
