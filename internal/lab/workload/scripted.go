package workload

import (
	"bytes"
	"sync"

	"filippo.io/edwards25519"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/core/sig"
)

type nonce struct {
	scalar edwards25519.Scalar
	point  [32]byte
}

// frameNonces has one for each place in a frame. A verifier remembers no
// point, so it has the same work as if all differed, but the frames compress.
var frameNonces = sync.OnceValue(func() (all *[frame.MaxSignatures]nonce) {
	all = new([frame.MaxSignatures]nonce)
	source := newNonces([32]byte{})
	for i := range all {
		scalar, point := source.next()
		all[i] = nonce{*scalar, *point}
	}
	return all
})

// SignFrame returns the sequenced frame of some transactions' bodies, each signed by the key of that account. It is safe for concurrent use.
func (p *Population) SignFrame(chain frame.ChainID, accounts []uint64, bodies [][]byte, work uint32) []byte {
	return p.signFrame(chain, accounts, bodies, work, func(to *edwards25519.Scalar, account uint64) { p.secretScalar(to, account) })
}

// Keyring signs in half of a [Population]'s time, for 32 bytes an account.
type Keyring struct {
	population *Population
	secrets    []edwards25519.Scalar
}

// Keyring derives every account's secret, on all cores.
func (p *Population) Keyring() *Keyring {
	k := &Keyring{p, make([]edwards25519.Scalar, p.Size())}
	parallel.For((p.Size()+pointBatch-1)/pointBatch, func(batch int) {
		for account := batch * pointBatch; account < min((batch+1)*pointBatch, p.Size()); account++ {
			p.secretScalar(&k.secrets[account], uint64(account))
		}
	})
	return k
}

// SignFrame is [Population.SignFrame].
func (k *Keyring) SignFrame(chain frame.ChainID, accounts []uint64, bodies [][]byte, work uint32) []byte {
	return k.population.signFrame(chain, accounts, bodies, work, func(to *edwards25519.Scalar, account uint64) { *to = k.secrets[account] })
}

type signingRoom struct {
	keys, scalars [frame.MaxSignatures][32]byte
	secrets       [frame.MaxSignatures]edwards25519.Scalar
	challenges    [frame.MaxSignatures]sig.Challenge
	message, txs  []byte
}

var signingRooms = sync.Pool{New: func() any { return new(signingRoom) }}

func (p *Population) signFrame(chain frame.ChainID, accounts []uint64, bodies [][]byte, work uint32, secretOf func(*edwards25519.Scalar, uint64)) []byte {
	r, nonces := signingRooms.Get().(*signingRoom), frameNonces()
	defer signingRooms.Put(r)
	for i, account := range accounts[:len(bodies)] { // in a loop of their own, the cache misses overlap
		r.keys[i] = p.keys[account]
		secretOf(&r.secrets[i], account)
	}
	for i, body := range bodies {
		r.message = frame.AppendMessage(r.message[:0], chain, frame.DomainSequenced, body)
		r.challenges[i] = sig.ChallengeOf(&nonces[i].point, &r.keys[i], r.message)
		var s edwards25519.Scalar
		r.scalars[i] = [32]byte(s.MultiplyAdd(must(s.SetUniformBytes(r.challenges[i][:])), &r.secrets[i], &nonces[i].scalar).Bytes())
	}
	return r.frameOf(bodies, sig.Aggregate(r.challenges[:len(bodies)], r.scalars[:len(bodies)]), work)
}

func (r *signingRoom) frameOf(bodies [][]byte, s [frame.ScalarSize]byte, work uint32) []byte {
	var txs [frame.MaxSignatures][]byte
	nonces := frameNonces()
	r.txs = r.txs[:0]
	for i, body := range bodies {
		start := len(r.txs)
		r.txs = append(append(append(r.txs, body...), nonces[i].point[:]...), s[:]...)
		txs[i] = r.txs[start:]
	}
	return frame.AppendFrame(make([]byte, 0, frame.Overhead+len(r.txs)-len(bodies)*len(s)), txs[:len(bodies)], &s, work)
}

var forgedS = [frame.ScalarSize]byte{1}

// IsForged reports whether a frame came from [ForgeFrame].
func IsForged(data []byte) bool { return bytes.HasSuffix(data, forgedS[:]) }

// ForgeFrame is like [Population.SignFrame], with false signatures. Their points are real and their s is in range, so that only the equation can fail.
func ForgeFrame(bodies [][]byte, work uint32) []byte {
	r := signingRooms.Get().(*signingRoom)
	defer signingRooms.Put(r)
	return r.frameOf(bodies, forgedS, work)
}
