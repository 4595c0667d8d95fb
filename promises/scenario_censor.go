package main

// An operator who fills every block with valid chunks, and never asks for the inbox. Formats are from docs/contributors/ledger-rules.md and docs/programmers/signing.md.

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	censorsFriend = 100 // the account whose payments fill the blocks
	censorsFrame  = 64  // transactions; each chunk is one frame
	censorsChunks = 8   // that fill a block
	censorsInbox  = 8   // items that a block takes in
	censorsLead   = 10  // blocks whose chunks wait; a validator deletes one after 30
)

func playCensor(r *Run) {
	founding := quick
	signatures := censorsChunks*censorsFrame + 2*censorsInbox
	founding.Flags = []string{"--set", fmt.Sprint("limits.inbox_items=", censorsInbox), "--set", fmt.Sprint("limits.block_signatures=", signatures)}
	r.begin(founding)
	const carrier, cents = 6, 123_45
	key, payee := r.fund(carrier, 10_00), address(deriveKey(r.seed, "censored"))
	r.need("order", "place", "--key", key, "buy", "9900", "LAX-USD", "--price", "1.00")
	r.observe()
	r.send(traffic(r.options.Rate / 10))
	r.replacePostingKey("a rotation", func(key string) *Command { return r.command(r.rotation(key)...) })
	r.drain()
	each(r.sequencers(), (*Node).kill)
	r.pass(10) // for the sequencers' last chunks, which the censor's must follow

	var censor crew
	var end Num
	first := r.ledger("GetCursors", "")
	censor.begin(r.ctx)
	censor.Go(func() { end = r.censor(censor.ctx, deriveKey(r.seed, "a rotation"), first) })
	r.awaitChunks(first.NextChunk + censorsLead*censorsChunks)
	before := r.ledger("GetCursors", "")
	done := r.command("order", "cancel-all", "--key", key, "--force")
	r.check("PAY-4", "a forced cancel under a censor", done.Exit == 0, done)
	after := r.ledger("GetCursors", "")
	if chunks, blocks := after.NextChunk-before.NextChunk, after.Height-before.Height; chunks < blocks*censorsChunks/2 {
		abort("the censor posted only %d chunks in %d blocks", chunks, blocks)
	}
	done = r.commandFor(scenarioLimit, syscall.SIGINT, "withdraw", "--key", key, "--to", payee, dollars(cents), "USD", "--force", "--wait", "--timeout", "5m")
	paid := r.ledger("GetAccount", payee).Balances
	r.check("PAY-4", "a forced withdrawal is paid under a censor", done.Exit == 0 && len(paid) > 0 && paid[0] == cents, fmt.Sprint(done, "; the address holds ", paid))
	r.oweByExit("EXIT-1", done, Payment{Kind: "withdraw", Account: carrier, Amount: cents})
	censor.stop()
	r.awaitChunks(end)

	each(r.sequencers(), (*Node).start)
	r.rejoined("NODE-1", "chunks that are not of the sequencers' log", r.sequencers()...)
	r.senders.begin(r.ctx)
	r.send(modest)
	time.Sleep(3 * time.Second)
	r.drain()
	r.audit()
}

func (r *Run) awaitChunks(next Num) {
	if !r.within(r.chain.WindowBlocks, func() bool { return r.ledger("GetCursors", "").NextChunk >= next }) {
		abort("the censor's chunk %d was not posted", next-1)
	}
}

// censor keeps chunks waiting at every validator, and returns the number after its last.
// A validator checks every signature of whatever it is sent, so each gets a chunk once, and none waits for another.
func (r *Run) censor(ctx context.Context, operator ed25519.PrivateKey, first LedgerAnswer) (next Num) {
	var senders sync.WaitGroup
	defer senders.Wait()
	var queues []chan [][]byte
	for _, n := range r.ledgers() {
		queue := make(chan [][]byte, censorsLead)
		defer close(queue)
		queues = append(queues, queue)
		senders.Go(func() {
			for chunks := range queue {
				until(rejoinLimit, func() bool { // the cursors show what landed
					return r.api.call(n, "LedgerService/Submit", readLimit, map[string][][]byte{"transactions": chunks}, &struct{}{}) == nil
				})
			}
		})
	}
	next, previous, friend := first.NextChunk, first.LastChunkHash, deriveKey(r.seed, censorsFriend)
	for rest(ctx, r.blocks(1)/2) {
		for posted := r.ledger("GetCursors", "").NextChunk; next < posted+censorsLead*censorsChunks; {
			chunks := make([][]byte, censorsChunks)
			for i := range chunks {
				chunks[i], previous = r.signChunk(operator, next, previous, r.friendsFrame(friend, (next-first.NextChunk)*censorsFrame))
				next++
			}
			for _, queue := range queues {
				queue <- chunks
			}
		}
	}
	return next
}

func (r *Run) signChunk(operator ed25519.PrivateKey, number Num, previous, frame []byte) (chunk, hash []byte) {
	const pageBytes, noMarker = 1024, 0
	head := binary.LittleEndian.AppendUint64(append(binary.LittleEndian.AppendUint64(nil, uint64(number)), previous...), noMarker)
	hashed := binary.LittleEndian.AppendUint32(slices.Clone(head), uint32((len(frame)+pageBytes-1)/pageBytes))
	for page := range slices.Chunk(frame, pageBytes) {
		sum := sha256.Sum256(page)
		hashed = append(hashed, sum[:]...)
	}
	sum, signer := sha256.Sum256(hashed), append([]byte{chunkKind}, operator[32:]...)
	return slices.Concat(signer, head, frame, ed25519.Sign(operator, slices.Concat([]byte{'L'}, r.chainID, signer, sum[:]))), sum[:]
}

var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// friendsFrame is a frame of transfers, with their signatures half-aggregated.
func (r *Run) friendsFrame(friend ed25519.PrivateKey, sequence Num) []byte {
	const transferWork = 4
	var body []byte
	var scalars [][]byte
	transcript := []byte("quayside/aggregate/1")
	for i := range Num(censorsFrame) {
		tx, _ := sign(friend, r.chainID, censorsFriend, sequence+i, []Order{{Kind: "transfer", To: censorsFriend + 1, Amount: 1}})
		point, scalar := len(tx)-64, len(tx)-32
		challenge := sha512.Sum512(slices.Concat(tx[point:scalar], friend[32:], []byte{'T'}, r.chainID, tx[:point]))
		body, scalars, transcript = append(body, tx[:scalar]...), append(scalars, tx[scalar:]), append(transcript, challenge[:]...)
	}
	seed, sum := sha512.Sum512(transcript), new(big.Int)
	for i, scalar := range scalars {
		factors := sha512.Sum512(binary.LittleEndian.AppendUint32(seed[:], uint32(i/4)))
		sum.Add(sum, new(big.Int).Mul(littleEndian(factors[i%4*16:][:16]), littleEndian(scalar)))
	}
	body = append(body, reversed(sum.Mod(sum, groupOrder).FillBytes(make([]byte, 32)))...)
	return frameOf(body, censorsFrame, transferWork*censorsFrame)
}

func frameOf(body []byte, signatures, work int) []byte {
	header := binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(nil, uint16(len(body))), uint16(signatures))
	return append(binary.LittleEndian.AppendUint32(header, uint32(work)), body...)
}

func littleEndian(bytes []byte) *big.Int { return new(big.Int).SetBytes(reversed(bytes)) }

func reversed(bytes []byte) []byte {
	bytes = slices.Clone(bytes)
	slices.Reverse(bytes)
	return bytes
}
