package sig

import (
	"crypto/rand"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// Checker checks many claims at once and names the false ones. A claim is one
// whole signature, or a frame's aggregate. The cost of a signature falls until
// a few thousand are checked together.
//
//	c.Reset()
//	c.AddSingle(key, signature, message)   // claim 0
//	c.AddPart(key, r, message)
//	c.AddPart(key, r, message)
//	c.EndAggregate(s)                      // claim 1
//	valid := c.Check()
//
// The zero value is ready. A Checker is for one goroutine, copies what it is
// given, and keeps its memory for the next use.
type Checker struct {
	// Pause, unless it is nil, is called between the steps of a check, so that a caller can lend
	// its core to something more urgent. With vector kernels a step takes about a millisecond or less.
	Pause func()

	math       arithmetic
	text       []byte // R ‖ key ‖ message of each signature
	signatures []signature
	hints      []Hint // of their keys, as far as the last that has one
	rHints     []Hint // of every signature, or else unused
	claims     []claim
	valid      []bool
	wary       int // how many more checks will test each aggregate alone

	challenges []Challenge
	points     [][32]byte // −B, then the distinct keys, then each signature's R
	pointHints []Hint     // of the first few of those
	onCurve    []bool
	firstR     int

	scratch
}

type signature struct {
	end         int    // in text
	key         uint32 // in points
	coefficient factor // 1 for a whole signature
}

type claim struct {
	first, end int // in signatures
	s          scalar
	weight     uint64
	aggregate  bool
}

// scratch is memory that no step hands on to the next.
type scratch struct {
	messages            [][]byte
	buffer              []byte
	transcripts, blocks []Challenge
	slots, live         []uint32
	sums                []wide
	terms               []term
}

// Reset forgets all claims.
func (c *Checker) Reset() {
	c.text, c.signatures, c.hints, c.rHints, c.claims = c.text[:0], c.signatures[:0], c.hints[:0], c.rHints[:0], c.claims[:0]
}

// Grow makes room for that many more signatures, whose messages have so many bytes in all.
func (c *Checker) Grow(signatures, messageBytes int) {
	c.text = slices.Grow(c.text, 64*signatures+messageBytes)
	c.signatures, c.hints = slices.Grow(c.signatures, signatures), slices.Grow(c.hints, signatures)
}

// Len returns the number of signatures added since Reset.
func (c *Checker) Len() int { return len(c.signatures) }

// AddSingle adds the claim that signature is key's over the concatenation of message.
func (c *Checker) AddSingle(key *[32]byte, signature *[64]byte, message ...[]byte) {
	c.AddPart(key, (*[32]byte)(signature[:32]), message...)
	c.endClaim((*[32]byte)(signature[32:]), false)
}

// AddPart adds one signature to the aggregate that EndAggregate will close.
func (c *Checker) AddPart(key, r *[32]byte, message ...[]byte) {
	c.text = append(append(c.text, r[:]...), key[:]...)
	for _, piece := range message {
		c.text = append(c.text, piece...)
	}
	c.signatures = append(c.signatures, signature{end: len(c.text)})
}

// EndAggregate adds the claim that s aggregates the parts added since the last claim.
func (c *Checker) EndAggregate(s *[32]byte) { c.endClaim(s, true) }

func (c *Checker) endClaim(s *[32]byte, aggregate bool) {
	first := 0
	if n := len(c.claims); n > 0 {
		first = c.claims[n-1].end
	}
	c.claims = append(c.claims, claim{first: first, end: len(c.signatures), s: scalarOf(s), aggregate: aggregate})
}

// Challenge returns the h of the i-th signature added, once it has checked or given hints.
func (c *Checker) Challenge(i int) Challenge { return c.challenges[i] }

// Check returns whether each claim holds, in the order added. The result is
// good until the next Check. A false claim passes with probability 2^-63 or
// less, whatever its author knows, and a true one never fails.
func (c *Checker) Check() []bool {
	c.prepare()
	c.testSingles(c.wellFormedClaims(false))
	c.testAggregates(c.wellFormedClaims(true))
	return c.valid
}

// AllHold is [Checker.Check] for one who need not know which claims are false. So false ones cost it no more than true ones.
func (c *Checker) AllHold() bool {
	c.prepare()
	c.live = c.live[:0]
	for i := range c.claims {
		if c.live = append(c.live, uint32(i)); !c.wellFormed(&c.claims[i]) {
			return false
		}
	}
	return len(c.live) == 0 || c.hold(c.live)
}

func (c *Checker) prepare() {
	c.hashMessages()
	c.decodePoints()
	c.weigh()
	c.pause()
	c.valid = resize(c.valid, len(c.claims))
}

func (c *Checker) pause() {
	if c.Pause != nil {
		c.Pause()
	}
}

// wellFormedClaims marks the claims of one kind as valid if they are well formed, and lists those.
func (c *Checker) wellFormedClaims(aggregates bool) []uint32 {
	c.live = c.live[:0]
	for i := range c.claims {
		if cl := &c.claims[i]; cl.aggregate == aggregates {
			if c.valid[i] = c.wellFormed(cl); c.valid[i] {
				c.live = append(c.live, uint32(i))
			}
		}
	}
	return c.live
}

func (c *Checker) hashMessages() {
	if c.math == nil {
		c.math = fastest()
	}
	c.math.pauseWith(c.pause)
	c.messages = resize(c.messages, len(c.signatures))
	start := 0
	for i := range c.signatures {
		c.messages[i], start = c.text[start:c.signatures[i].end], c.signatures[i].end
	}
	c.challenges = resize(c.challenges, len(c.signatures))
	for first := 0; first < len(c.messages); first += messagesPerStep {
		c.math.hash(c.challenges[first:], c.messages[first:min(first+messagesPerStep, len(c.messages))])
		c.pause()
	}
}

const messagesPerStep = 4096

var (
	minusBase = func() Key {
		point := new(curve.EdwardsPoint).Neg(curve.ED25519_BASEPOINT_POINT)
		keys := []Key{{Public: *new(curve.CompressedEdwardsY).SetEdwardsPoint(point)}}
		Expand(keys)
		return keys[0]
	}()
	// keySeed is secret, so nobody can arrange for keys to collide.
	keySeed = maphash.MakeSeed()
)

// decodePoints decodes each R, and each key once however often it signed.
func (c *Checker) decodePoints() {
	c.points = append(emptied(c.points, 1+2*len(c.signatures)), minusBase.Public)
	c.pointHints = append(emptied(c.pointHints, 1+len(c.hints)), minusBase.hint)
	c.slots = resize(c.slots, 2<<bits.Len(uint(len(c.signatures))))
	clear(c.slots)
	mask := uint64(len(c.slots) - 1)
	for i, message := range c.messages {
		key := (*[32]byte)(message[32:])
		slot := maphash.Bytes(keySeed, key[:]) & mask
		for c.slots[slot] != 0 && c.points[c.slots[slot]] != *key {
			slot = (slot + 1) & mask
		}
		if c.slots[slot] == 0 {
			c.slots[slot] = uint32(len(c.points))
			if c.points = append(c.points, *key); i < len(c.hints) {
				c.pointHints = append(c.pointHints, c.hints[i])
			}
		}
		c.signatures[i].key = c.slots[slot]
	}
	clear(c.slots) // hold relies on it
	c.firstR = len(c.points)
	for _, message := range c.messages {
		c.points = append(c.points, [32]byte(message))
	}
	if len(c.rHints) == len(c.signatures) {
		c.pointHints = append(c.pointHints, c.rHints...)
	}
	c.onCurve = resize(c.onCurve, len(c.points))
	c.math.decode(c.onCurve, c.points, c.pointHints)
}

// weigh draws each claim's weight, and sets each signature's coefficient.
func (c *Checker) weigh() {
	c.hashCoefficients()
	c.buffer = resize(c.buffer, 8*len(c.claims))
	_, _ = rand.Read(c.buffer) // documented never to fail
	blocks := c.blocks
	for n := range c.claims {
		cl := &c.claims[n]
		// With 63 bits, a factor's top digit never carries into one more window.
		cl.weight = binary.LittleEndian.Uint64(c.buffer[8*n:]) >> 1
		if !cl.aggregate {
			c.signatures[cl.first].coefficient = factor{1}
			continue
		}
		for i := range cl.size() {
			c.signatures[cl.first+i].coefficient = coefficient(&blocks[i/coefficientsPerHash], i)
		}
		blocks = blocks[cl.blocks():]
	}
}

func (cl *claim) size() int   { return cl.end - cl.first }
func (cl *claim) blocks() int { return (cl.size() + coefficientsPerHash - 1) / coefficientsPerHash }

// hashCoefficients fills c.blocks with the coefficients of every aggregate.
func (c *Checker) hashCoefficients() {
	c.buffer = emptied(c.buffer, len(c.claims)*len(AggregateDomain)+len(c.challenges)*len(Challenge{}))
	c.messages, c.live = c.messages[:0], c.live[:0]
	for n, cl := range c.claims {
		if cl.aggregate {
			start := len(c.buffer)
			c.buffer = appendTranscript(c.buffer, c.challenges[cl.first:cl.end])
			c.messages, c.live = append(c.messages, c.buffer[start:]), append(c.live, uint32(n))
		}
	}
	c.transcripts = resize(c.transcripts, len(c.messages))
	c.math.hash(c.transcripts, c.messages)

	c.buffer, c.messages = c.buffer[:0], c.messages[:0]
	for i, n := range c.live {
		for block := range c.claims[n].blocks() {
			start := len(c.buffer)
			c.buffer = appendSeed(c.buffer, &c.transcripts[i], block)
			c.messages = append(c.messages, c.buffer[start:])
		}
	}
	c.blocks = resize(c.blocks, len(c.messages))
	c.math.hash(c.blocks, c.messages)
}

func (c *Checker) wellFormed(cl *claim) bool {
	for i := cl.first; i < cl.end; i++ {
		if !c.onCurve[c.signatures[i].key] || !c.onCurve[c.firstR+i] {
			return false
		}
	}
	return cl.s.canonical()
}

// hold reports whether the weighted sum of the claims' equations is true.
func (c *Checker) hold(claims []uint32) bool {
	weightOf := func(cl *claim) uint64 {
		if len(claims) == 1 {
			return 1 // nothing can cancel, and shorter scalars are quicker
		}
		return cl.weight
	}
	// First come the terms of −B and the keys; slots says where a key's is.
	c.terms, c.sums = append(emptied(c.terms, len(c.points)), term{}), append(emptied(c.sums, c.firstR), wide{})
	for _, n := range claims {
		c.pause()
		cl := &c.claims[n]
		c.sums[0].addProduct(factor{weightOf(cl)}, &[8]uint64{cl.s[0], cl.s[1], cl.s[2], cl.s[3]})
		for i := cl.first; i < cl.end; i++ {
			key := c.signatures[i].key
			if c.slots[key] == 0 {
				c.slots[key] = uint32(len(c.terms))
				c.terms, c.sums = append(c.terms, term{Point: key}), append(c.sums, wide{})
			}
			var h [8]uint64
			for w := range h {
				h[w] = binary.LittleEndian.Uint64(c.challenges[i][8*w:])
			}
			c.sums[c.slots[key]].addProduct(c.signatures[i].coefficient.times(weightOf(cl)), &h)
		}
	}
	for i := range c.terms {
		c.terms[i].Scalar, c.slots[c.terms[i].Point] = c.sums[i].reduce(), 0
	}
	for _, n := range claims {
		for i := c.claims[n].first; i < c.claims[n].end; i++ {
			f := c.signatures[i].coefficient.times(weightOf(&c.claims[n]))
			c.terms = append(c.terms, term{Scalar: scalar{f[0], f[1], f[2]}, Point: uint32(c.firstR + i)})
		}
	}
	return c.math.vanishes(c.terms)
}
