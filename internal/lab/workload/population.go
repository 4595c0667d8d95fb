package workload

import (
	"crypto/ed25519"
	"iter"
	"math"
	"math/big"
	"math/rand/v2"

	"filippo.io/edwards25519"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// The busiest accounts are dealers, who hold every asset and trade in every
// market. The rest hold USD and the credit of one home market. The amounts
// outlast an hour at 200,000 operations a second, and at 30 million accounts
// each total is still below 2^53, which JavaScript counts exactly.
const (
	dealers      = 4096
	dealerFunds  = 700_000_000_000
	regularFunds = 200_000_000
)

// Population is a set of accounts with their keys. Account n has key n. It is
// safe for concurrent use.
type Population struct {
	seed uint64
	keys [][32]byte
	// Rank r is account r×stride mod the size, and unstride maps back.
	stride, unstride uint64

	firstMarket uint16
	markets     zipf // from that one on
}

// NewPopulation derives that many accounts' keys, on all cores.
func NewPopulation(seed uint64, accounts int) *Population {
	p := &Population{seed: seed, keys: make([][32]byte, accounts), markets: newZipf(uint64(marketCount))}
	// A step near the golden section spreads any run of ranks evenly.
	p.stride = uint64(float64(accounts)/math.Phi) | 1
	for size := big.NewInt(int64(max(accounts, 1))); ; p.stride++ {
		if inverse := new(big.Int).ModInverse(new(big.Int).SetUint64(p.stride), size); inverse != nil {
			p.unstride = inverse.Uint64()
			break
		}
	}
	parallel.For((accounts+pointBatch-1)/pointBatch, func(batch int) {
		first := batch * pointBatch
		keys := p.keys[first:min(first+pointBatch, accounts)]
		points := make([]edwards25519.Point, len(keys))
		var secret edwards25519.Scalar
		for i := range points {
			points[i].ScalarBaseMult(p.secretScalar(&secret, uint64(first+i)))
		}
		compressAll(keys, points)
	})
	return p
}

// Size returns the number of accounts.
func (p *Population) Size() int { return len(p.keys) }

// PublicKey returns an account's key.
func (p *Population) PublicKey(account uint64) [32]byte { return p.keys[account] }

// PrivateKey returns an account's key in the standard form, for any client to sign with.
func (p *Population) PrivateKey(account uint64) ed25519.PrivateKey {
	return seeded.PrivateKey(p.seed, account)
}

// Opening returns the accounts with their opening balances, in order. An
// account's Holdings are good until the next is yielded.
func (p *Population) Opening() iter.Seq[exchange.OpeningAccount] {
	return func(yield func(exchange.OpeningAccount) bool) {
		var holdings []exchange.Holding
		for account, key := range p.keys {
			holdings = p.appendHoldings(holdings[:0], uint64(account)*p.unstride%uint64(len(p.keys)))
			if !yield(exchange.OpeningAccount{PublicKey: key, Holdings: holdings}) {
				return
			}
		}
	}
}

func (p *Population) appendHoldings(dst []exchange.Holding, rank uint64) []exchange.Holding {
	if rank >= dealers && p.firstMarket != 0 {
		return append(dst, exchange.Holding{Asset: cash, Amount: regularFunds})
	}
	if rank >= dealers {
		return append(dst,
			exchange.Holding{Asset: cash, Amount: regularFunds},
			exchange.Holding{Asset: creditOf(p.homeMarket(rank)), Amount: regularFunds})
	}
	for asset := range uint16(1 + marketCount) {
		dst = append(dst, exchange.Holding{Asset: asset, Amount: dealerFunds})
	}
	return dst
}

func (p *Population) account(rank uint64) uint64 { return rank * p.stride % uint64(len(p.keys)) }

func (p *Population) homeMarket(rank uint64) uint16 {
	const fibonacci = 0x9e3779b97f4a7c15
	return p.firstMarket + uint16(p.markets.at(float64(rank*fibonacci>>11)/(1<<53)))
}

// zipf draws from 0 to n-1, and r with a chance in proportion to log(1 + 1/(r+1)).
type zipf struct {
	n   uint64
	log float64
}

func newZipf(n uint64) zipf { return zipf{n: n, log: math.Log(float64(n + 1))} }

func (z zipf) at(uniform float64) uint64 { return min(uint64(math.Exp(uniform*z.log)), z.n) - 1 }

func (z zipf) draw(random *rand.Rand) uint64 { return z.at(random.Float64()) }
