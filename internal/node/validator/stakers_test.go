package validator_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/pass"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

var stakersMiB = flag.Int("stakers-mib", 32, "the room that TestADefenderIsHeardAmongAnyNumberOfStakers fills; a node's default is 512")

// showing is a client with a pass of its own, and its own connection.
type showing struct {
	*http.Client
	pass string
}

func (s showing) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set(pass.Header, s.pass)
	return s.Client.Do(request)
}

// loiter has each key keep so many calls waiting at node 0, for a block that never comes. It returns once the room is tight.
func (w *world) loiter(keys []ed25519.PrivateKey, calls int) {
	ctx, stop := context.WithCancel(w.t.Context())
	var all sync.WaitGroup
	w.t.Cleanup(all.Wait)
	w.t.Cleanup(stop)
	for _, key := range keys {
		client := showing{serve.NewClient(), pass.Sign(key, w.state.ID(), w.Addresses[0])}
		w.t.Cleanup(client.CloseIdleConnections)
		node := apiconnect.NewLedgerServiceClient(client, serve.URL(w.Addresses[0]))
		_, _ = node.GetStatus(ctx, &api.LedgerGetStatusRequest{}) // so that the calls share a connection
		for range calls {
			all.Go(func() {
				for again := true; again; again = clock.Sleep(ctx, 250*time.Millisecond) {
					_, _ = node.GetHeader(ctx, &api.LedgerGetHeaderRequest{Height: 1 << 40})
				}
			})
		}
	}
	w.eventually("the stakers' room is tight", func() bool {
		return w.metric(0, `quayside_client_bytes{standing="staker"}`) > float64(*stakersMiB<<20)*0.74
	})
}

// A key with a bond's worth of money has a staker's room, and risks nothing by filling it.
func TestADefenderIsHeardAmongAnyNumberOfStakers(t *testing.T) { // assumptions A5 and A6
	room := *stakersMiB << 20 / (32 << 10) // in calls
	for name, calls := range map[string]int{"many with two calls": 2, "some with eight": 8} {
		t.Run(name, func(t *testing.T) {
			defender, crowd := validatortest.Key("defender"), make([]ed25519.PrivateKey, room*15/16/calls)
			w := newWorld(t, 1, func(g *genesis.Genesis) {
				g.Balances = append(g.Balances, genesis.Balance{Address: keyfile.Public(defender), Amount: g.Game.MinBond})
				for i := range crowd {
					crowd[i] = validatortest.Key(fmt.Sprint("staker ", i))
					g.Balances = append(g.Balances, genesis.Balance{Address: keyfile.Public(crowd[i]), Amount: g.Game.MinBond})
				}
			})
			w.Nodes[0].Config.ClientMiB = uint32(*stakersMiB)
			w.StartAll()
			entry := game.Entry{Batch: w.sealBatch(&chunker{id: w.state.ID()}), Parent: w.state.Final().Root, Root: merkle.Hash{1}}
			txs := [][]byte{w.sign(defender, &ledger.Play{Tx: &game.Back{Amount: w.Genesis.Game.MinBond, Entries: []game.Entry{entry}, Until: w.until()}})}
			for duel := range game.DuelID(200) {
				txs = append(txs, w.sign(defender, &ledger.Play{Tx: &game.Move{Duel: duel + 1, Hashes: make([]merkle.Hash, w.Genesis.Game.Parts)}}))
			}
			w.loiter(crowd, calls)

			up := w.Client()
			up.Identify(defender)
			results := up.SubmitEach(t.Context(), txs...)
			require.NoError(t, results[0], "the pool did not take the backing")
			for i, err := range results[1:] {
				if refusal, ok := errors.AsType[*ledgerclient.RefusedError](err); !ok || refusal.Code != "no_duel" {
					t.Fatalf("the pool did not see move %d: %v", i, err)
				}
			}
		})
	}
}

// stakersWorld funds a few more keys than fill the stakers' room with so many calls each. It starts no node.
func stakersWorld(t *testing.T, calls int) (*world, []ed25519.PrivateKey) {
	keys := make([]ed25519.PrivateKey, 2+*stakersMiB<<20/(32<<10)/calls)
	w := newWorld(t, 1, func(g *genesis.Genesis) {
		for i := range keys {
			keys[i] = validatortest.Key(fmt.Sprint("staker ", i))
			g.Balances = append(g.Balances, genesis.Balance{Address: keyfile.Public(keys[i]), Amount: g.Game.MinBond})
		}
	})
	w.Nodes[0].Config.ClientMiB = uint32(*stakersMiB)
	return w, keys
}

func TestAChallengerInADuelKeepsItsWaitingCallsAmongStakers(t *testing.T) { // D19
	const calls = 8
	w, keys := stakersWorld(t, calls)
	w.StartAll()
	batch := w.sealBatch(&chunker{id: w.state.ID()})
	for i, key := range keys[:2] {
		entry := game.Entry{Batch: batch, Parent: w.state.Final().Root, Root: merkle.Hash{byte(i + 1)}}
		w.land(w.sign(key, &ledger.Play{Tx: &game.Back{Amount: w.Genesis.Game.MinBond, Entries: []game.Entry{entry}, Until: w.until()}}))
	}
	w.followUntil("a duel", func(ledgerclient.Block, *ledger.Effects) bool {
		return w.state.Game().DuelsOf(game.Key(keyfile.Public(keys[0]))) == 1
	})
	w.advance(1) // so that the node has run that block

	w.keepsItsCalls(keys[0], keys[2:], calls)
}

func TestAListedChallengerKeepsItsWaitingCallsBeforeAnyDuel(t *testing.T) { // D19
	const calls = 8
	w, keys := stakersWorld(t, calls)
	asked := make(chan struct{})
	_, handler := apiconnect.NewVerifierServiceHandler(listedChallenger{chain: w.state.ID().String(), key: keyfile.Public(keys[0]), asked: asked})
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	w.Nodes[0].Config.Verifiers = []string{server.URL}
	w.StartAll()
	<-asked
	<-asked // so the node has taken in the first answer
	w.keepsItsCalls(keys[0], keys[1:], calls)
}

type listedChallenger struct {
	apiconnect.UnimplementedVerifierServiceHandler
	chain string
	key   genesis.Address
	asked chan<- struct{}
}

func (l listedChallenger) GetVerifierStatus(context.Context, *api.GetVerifierStatusRequest) (*api.GetVerifierStatusResponse, error) {
	select {
	case l.asked <- struct{}{}:
	default:
	}
	return &api.GetVerifierStatusResponse{ChainId: l.chain, Challenger: &api.Challenger{Address: l.key.String()}}, nil
}

// keepsItsCalls fails the test if a crowd that fills the stakers' room costs the challenger its connection.
func (w *world) keepsItsCalls(challenger ed25519.PrivateKey, crowd []ed25519.PrivateKey, calls int) {
	t := w.t
	client := showing{serve.NewClient(), pass.Sign(challenger, w.state.ID(), w.Addresses[0])}
	defer client.CloseIdleConnections()
	node := apiconnect.NewLedgerServiceClient(client, serve.URL(w.Addresses[0]))
	must(node.GetStatus(t.Context(), &api.LedgerGetStatusRequest{}))
	ctx, stop := context.WithCancel(t.Context())
	var waits sync.WaitGroup
	defer waits.Wait()
	defer stop()
	for range calls {
		waits.Go(func() {
			if _, err := node.GetHeader(ctx, &api.LedgerGetHeaderRequest{Height: 1 << 40}); ctx.Err() == nil && !connect.IsWireError(err) {
				t.Errorf("the challenger lost its connection: %v", err)
			}
		})
	}
	w.loiter(crowd, calls)
	w.eventually("many connections are closed", func() bool { return w.metric(0, `quayside_client_drops_total{standing="staker"}`) > 32 })
}
