// Package vouch has followers check gateways' signatures, so that the leader need not.
//
// A gateway is not trusted, and a sequencer is. So under load a gateway's [Panel] shows each batch to the
// [Notary] of some sequencer, which gives back a *voucher* for each job. The gateway then sends the jobs to
// the leader as it would have anyway, and the leader tests their vouchers in place of their signatures.
//
//	gateway ── batch ──▶ follower
//	gateway ◀─ vouchers ─┘
//	gateway ── job, voucher ──▶ leader
//
// A voucher says only what stays true: that these bytes are well formed, are signed by the keys that they
// name, and have these challenges. So it can be asked for twice, outlives a leader, and is no use to a thief.
// The leader still looks up revocations, and itself checks any job whose voucher is missing or wrong.
// See journal/vouchers.md.
package vouch

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/forward"
	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// SealProtocol gives a sequencer's seal to another. It must not be opened to guests.
const SealProtocol peer.Protocol = "seal"

// refetchAfter is the pause before a peer is asked for its seal again. One of release 0.4.0 has none.
const refetchAfter = 500 * time.Millisecond

// A voucher is the name of a seal, and an HMAC of the job's bytes on the leader's link under that seal's secret.
type (
	sealName = [forward.VoucherSize - sha256.Size]byte
	secret   = [sha256.Size]byte
)

func nameOf(s secret) sealName {
	digest := sha256.Sum256(s[:])
	return sealName(digest[:])
}

// Seals holds the secret of a sequencer, and those of its peers.
type Seals struct {
	group [sha256.Size]byte // the hash of the sequencers' keys
	own   secret
	known sync.Map // each secret, by its name
}

// NewSeals derives a node's seal from its key, so that peers need not fetch it again after a restart.
// It differs for each signing id, since a restored chain may give a key's index to another.
// And it differs for each set of members, since whoever held a key that is replaced could fetch every seal.
func NewSeals(key ed25519.PrivateKey, signingID frame.ChainID, members []peer.Member) *Seals {
	var keys [][]byte
	for i := range members {
		keys = append(keys, members[i].Key[:])
	}
	slices.SortFunc(keys, bytes.Compare)
	s := &Seals{group: sha256.Sum256(slices.Concat(keys...))}
	derive := hmac.New(sha256.New, key.Seed())
	derive.Write(slices.Concat([]byte("quayside/seal/1"), signingID[:], s.group[:]))
	s.own = secret(derive.Sum(nil))
	s.known.Store(nameOf(s.own), s.own)
	return s
}

// Serve answers a peer on [SealProtocol].
func (s *Seals) Serve(_ context.Context, conn net.Conn) {
	_, _ = conn.Write(slices.Concat(s.group[:], s.own[:])) // the peer asks again
}

// Fetch returns once it has every peer's seal, or ctx ends. It waits for a peer that lists other members to restart.
func (s *Seals) Fetch(ctx context.Context, network *peer.Network) {
	var asking sync.WaitGroup
	for _, name := range network.Others() {
		asking.Go(func() {
			for !s.fetch(ctx, network, name) && clock.Sleep(ctx, refetchAfter) {
				continue
			}
		})
	}
	asking.Wait()
}

func (s *Seals) fetch(ctx context.Context, network *peer.Network, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, linkSilence)
	defer cancel()
	conn, err := network.Dial(ctx, name, SealProtocol)
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	var answer [len(s.group) + len(s.own)]byte
	if _, err := io.ReadFull(conn, answer[:]); err != nil || !bytes.HasPrefix(answer[:], s.group[:]) {
		return false
	}
	theirs := secret(answer[len(s.group):])
	s.known.Store(nameOf(theirs), theirs)
	return true
}

// stamp makes one seal's vouchers, on one goroutine.
type stamp struct {
	name sealName
	mac  hash.Hash
}

func newStamp(s secret) *stamp { return &stamp{nameOf(s), hmac.New(sha256.New, s[:])} }

func (s *stamp) appendVoucher(dst, job []byte) []byte {
	s.mac.Reset()
	s.mac.Write(job)
	return s.mac.Sum(append(dst, s.name[:]...))
}

// Inspector returns a test of vouchers, for one goroutine.
func (s *Seals) Inspector() forward.Inspector {
	stamps, want := map[sealName]*stamp{}, []byte(nil)
	return func(voucher, job []byte) bool {
		name := sealName(voucher)
		if stamps[name] == nil {
			found, known := s.known.Load(name)
			if !known {
				return false
			}
			stamps[name] = newStamp(found.(secret))
		}
		want = stamps[name].appendVoucher(want[:0], job)
		return hmac.Equal(voucher, want)
	}
}
