package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// An anchor is a snapshot that a ledger node keeps, along with every later block. The exchange can then be rebuilt from that disk alone.
const (
	// AnchorPath is where a ledger node serves it.
	AnchorPath = "/v1/snapshot"
	// AnchorHeader has the block of its state.
	AnchorHeader = "Quayside-Snapshot-Height"
)

// ErrNoAnchor means that no ledger node offers one that would do.
var ErrNoAnchor = errors.New("no ledger node keeps a snapshot that is late enough")

// AnchorSource is a verifier from which a ledger node takes its anchor.
type AnchorSource struct{ v *verifier }

// NewAnchorSource needs up only for its key and its eras.
func NewAnchorSource(g *genesis.Genesis, own Chain, up *ledgerclient.Client, address string) AnchorSource {
	return AnchorSource{&verifier{genesis: g, chain: own, up: up, address: address, deadline: firstDeadline}}
}

// Copy writes a snapshot from a later block than after, and returns that block if all of it was sound.
func (s AnchorSource) Copy(ctx context.Context, w io.Writer, after uint64) (uint64, error) {
	s.v.copyTo = w
	start, err := s.v.Snapshot(ctx, after)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", s.v.address, err)
	}
	return start.Ledger.Height(), nil
}

// CheckAnchor returns the block of a stored snapshot, if all of it is sound.
func CheckAnchor(ctx context.Context, g *genesis.Genesis, own Chain, stored io.Reader) (uint64, error) {
	start, err := (&verifier{genesis: g, chain: own, copyTo: io.Discard}).read(ctx, stored, 0, math.MaxUint64, func() {})
	if err != nil {
		return 0, err
	}
	return start.Ledger.Height(), nil
}

// Anchors returns the ledger nodes as a source. It takes the oldest, so that one node cannot hide a false root behind a later one.
func Anchors(g *genesis.Genesis, up *ledgerclient.Client) Source {
	return anchors{&verifier{genesis: g, chain: up, up: up, address: "the ledger nodes", deadline: firstDeadline}}
}

type anchors struct{ *verifier }

// offer is a ledger node's word that it has the anchor of a block.
type offer struct {
	anchors
	client *http.Client
	url    string
	height uint64
	oldest uint64 // of the node's blocks
}

func (a anchors) Snapshot(ctx context.Context, after uint64) (Start, error) {
	client := call.NewClient()
	defer client.CloseIdleConnections()
	pruned := a.up.Pruning(ctx, after+1).Through
	// An offer whose next blocks most nodes lack comes last, or a liar could lead its reader along by old ones. It may be from the only disk that is left.
	var common, rare []offer
	for _, o := range a.offers(ctx, client) {
		switch {
		case o.height <= after:
		case o.height >= pruned:
			common = append(common, o)
		case o.oldest <= o.height+1:
			rare = append(rare, o)
		}
	}
	slices.Reverse(rare)
	var refusals error
	for _, o := range slices.Concat(common, rare) {
		start, err := a.inTime(ctx, o.height-1, o.fetch)
		if err == nil {
			return start, nil
		}
		refusals = errors.Join(refusals, fmt.Errorf("%s: %w", o.url, err))
	}
	return Start{}, cmp.Or(refusals, ErrNoAnchor)
}

// offers returns them by height, which is 0 for a node that has none.
func (a anchors) offers(ctx context.Context, client *http.Client) []offer {
	nodes := slices.DeleteFunc(a.up.Statuses(ctx), func(n ledgerclient.NodeStatus) bool { return n.Err != nil })
	ctx, cancel := context.WithTimeout(ctx, opinionPatience)
	defer cancel()
	offers := make([]offer, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		offers[i] = offer{anchors: a, client: client, url: node.Address + AnchorPath, oldest: node.Status.GetOldestHeight()}
		calls.Go(func() {
			if response, err := offers[i].ask(ctx, http.MethodHead); err == nil {
				defer response.Body.Close()
				offers[i].height, _ = strconv.ParseUint(response.Header.Get(AnchorHeader), 10, 63)
			}
		})
	}
	calls.Wait()
	slices.SortFunc(offers, func(a, b offer) int { return cmp.Compare(a.height, b.height) })
	return offers
}

func (o offer) ask(ctx context.Context, method string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, o.url, nil)
	if err != nil {
		return nil, err
	}
	return o.up.Identified(o.client).Do(request)
}

func (o offer) fetch(ctx context.Context, after uint64, heard func()) (Start, error) {
	response, err := o.ask(ctx, http.MethodGet)
	if err != nil {
		return Start{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return Start{}, fmt.Errorf("HTTP %d", response.StatusCode)
	}
	start, err := o.read(ctx, response.Body, after, math.MaxUint64, heard)
	if err == nil && start.Ledger.Height() != o.height {
		return Start{}, fmt.Errorf("it offered the state of block %d, and gave that of %d", o.height, start.Ledger.Height())
	}
	return start, err
}
