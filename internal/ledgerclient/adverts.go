package ledgerclient

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// The nodes that a reader lists may all retire. So each validator signs where it is, and every node passes on those
// of the present set. Once the set is not the genesis's, a client that looks for them uses them beside those that it lists.

const (
	// AdvertsPath is where a ledger node serves the adverts that it knows.
	AdvertsPath  = "/v1/validators"
	advertDomain = "quayside/advert/1"

	maxAddressBytes = 300
	maxAdvertsBytes = genesis.MaxValidators << 10
)

// Advert is a validator's word on where its client port is.
type Advert struct {
	Key     genesis.Address `json:"key"`
	Address string          `json:"address"`
	// Date is in milliseconds since 1970. A key's latest advert counts.
	Date      uint64 `json:"date"`
	Signature []byte `json:"signature"`
}

// NewAdvert signs one.
func NewAdvert(key ed25519.PrivateKey, chain frame.ChainID, address string, now time.Time) Advert {
	a := Advert{Key: genesis.Address(key.Public().(ed25519.PublicKey)), Address: address, Date: uint64(now.UnixMilli())}
	a.Signature = ed25519.Sign(key, a.message(chain))
	return a
}

func (a Advert) message(chain frame.ChainID) []byte {
	return slices.Concat([]byte(advertDomain), chain[:], binary.LittleEndian.AppendUint64(nil, a.Date), []byte(a.Address))
}

// CheckAdvertised allows a host and a port alone, so that a faulty validator cannot choose what readers ask of some other server.
func CheckAdvertised(address string) error {
	whole := call.URL(address)
	u, err := url.Parse(whole)
	if err != nil || len(address) > maxAddressBytes || u.Hostname() == "" || whole != "http://"+u.Host && whole != "https://"+u.Host {
		return fmt.Errorf("%.80q is not host:port or https://host:port", address)
	}
	return nil
}

// Adverts returns the latest that the client has of each present validator.
func (c *Client) Adverts() []Advert { return slices.Clone(c.roster.Load().adverts) }

// Meet takes those of the adverts that are news, and that a present validator has signed. It drops those of validators that have left.
func (c *Client) Meet(adverts ...Advert) {
	c.meeting.Lock()
	defer c.meeting.Unlock()
	old, set := c.roster.Load(), c.Validators()
	known := slices.DeleteFunc(slices.Clone(old.adverts), func(a Advert) bool { return !set.Has(a.Key) })
	for _, a := range adverts[:min(len(adverts), genesis.MaxValidators+1)] {
		sameKey := func(k Advert) bool { return k.Key == a.Key }
		at := slices.IndexFunc(known, sameKey)
		isNews := set.Has(a.Key) && (at < 0 || known[at].Date < a.Date)
		if isNews && CheckAdvertised(a.Address) == nil && ed25519.Verify(a.Key[:], a.message(c.chain), a.Signature) {
			known = append(slices.DeleteFunc(known, sameKey), a)
		}
	}
	next := &roster{adverts: known, all: slices.Clone(c.listed)}
	if !slices.Equal(set, c.genesis.Validators) {
		for _, a := range known {
			if !c.gate.is(a.Key) {
				next.seat(c, old, call.URL(a.Address))
			}
		}
	}
	c.roster.Store(next)
	c.ranking.resize(len(next.all))
}

// FindValidators asks the nodes in turn for their adverts, one a block, until ctx ends. At first, and in each new era, it asks all.
func (c *Client) FindValidators(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var era uint64
	for turn := 0; ctx.Err() == nil; turn++ {
		nodes, newest := c.nodes(), c.Eras.List().Newest().Number
		if turn > 0 && newest == era {
			nodes = nodes[turn%len(nodes):][:1]
		}
		era = newest
		for _, n := range nodes {
			calls.Go(func() { c.Meet(c.advertsOf(ctx, n)...) })
		}
		clock.Sleep(ctx, max(c.genesis.BlockTime(), minTipInterval))
	}
}

// advertsOf returns none for a node that is down, or of an earlier release.
func (c *Client) advertsOf(ctx context.Context, n *node) (adverts []Advert) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	encoded, err := download(ctx, c.http, n.url+AdvertsPath, maxAdvertsBytes)
	if err != nil || json.Unmarshal(encoded, &adverts) != nil {
		return nil
	}
	return adverts
}
