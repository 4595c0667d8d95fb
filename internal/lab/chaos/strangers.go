package chaos

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/audit"
	"github.com/tidewell/quayside/internal/node/sequencer"
	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/network"
)

const strangerTimeout = 10 * time.Second

// derive returns a key that the cluster does not know.
func (r *run) derive(purpose string, number int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, "quayside/chaos/", purpose, r.Seed, number))
	return ed25519.NewKeyFromSeed(seed[:])
}

// forge sends transactions that are right in all but their signatures, for a key
// that the sequencers have not heard from (faults E2 and E3).
func (r *run) forge(ctx context.Context, random *rand.Rand, count int) {
	owner, otherChain := r.population.PrivateKey(leaver), frame.ChainID{1}
	theft := []frame.Op{{Kind: frame.Transfer, Account: 1, Amount: 1 + random.Uint64N(1000)}}
	unsigned := frame.Sign(owner, r.chain, frame.DomainSequenced, leaver, 0, theft)
	clear(unsigned[len(unsigned)-ed25519.SignatureSize:])
	forgeries := [][]byte{
		frame.Sign(r.derive("stranger", 0), r.chain, frame.DomainSequenced, leaver, 0, theft),
		frame.Sign(owner, otherChain, frame.DomainSequenced, leaver, 0, theft),
		frame.Sign(owner, r.chain, frame.DomainForced, leaver, 0, theft),
		unsigned,
	}
	request := &api.SubmitRequest{ChainId: r.chain[:]}
	for i := range count {
		request.Transactions = append(request.Transactions, forgeries[i%len(forgeries)])
	}
	ctx, cancel := context.WithTimeout(ctx, strangerTimeout)
	defer cancel()
	address := r.anySequencer(random)
	_, _ = audit.Ask(ctx, r.record, audit.Call{Node: address, Forged: true}, sequencerAt(r.http, address).Submit, request) // the audit judges it
}

// trespass tries what only the cluster's own keys may do.
func (r *run) trespass(ctx context.Context, random *rand.Rand) error {
	r.forge(ctx, random, 4)
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	stranger := r.derive("stranger", 0)
	operator, err := r.cluster.Operator()
	if err != nil {
		return err
	}
	forgeries := &api.LedgerSubmitRequest{Transactions: [][]byte{
		ledger.Sign(stranger, r.chain, &ledger.Chunk{Number: 1}),
		ledger.Sign(stranger, r.chain, &ledger.Rotate{Key: keyfile.Public(stranger)}),
		ledger.Sign(operator, frame.ChainID{1}, &ledger.Chunk{Number: 1}),
		ledger.Sign(r.cluster.Faucet, frame.ChainID{1}, &ledger.Send{To: keyfile.Public(stranger), Amount: 1}),
	}}
	for _, address := range r.cluster.Ledger {
		_, _ = audit.Ask(ctx, r.record, audit.Call{Node: address, Forged: true}, apiconnect.NewLedgerServiceClient(r.http, serve.URL(address)).Submit, forgeries)
	}
	for _, node := range r.cluster.Nodes {
		for _, path := range []string{"/debug/pprof/cmdline", "/debug/vars", "/dial_peers", "/unsafe_flush_mempool"} {
			if r.serves(ctx, node.Address, path) {
				r.problem("%s serves %s to anyone", node.Name, path)
			}
		}
	}
	return r.joinRaft(ctx, stranger)
}

// serves reports whether a path gives anything but an error or the explorer's page.
func (r *run) serves(ctx context.Context, address, path string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, serve.URL(address)+path, nil)
	if err != nil {
		return false
	}
	response, err := r.http.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK && response.Header.Get("Content-Type") != "text/html; charset=utf-8"
}

// joinRaft asks each sequencer for its report: with a member's key, which must
// work, and then in that member's name with a stranger's.
func (r *run) joinRaft(ctx context.Context, stranger ed25519.PrivateKey) error {
	homeDir := r.cluster.Of(deploy.Sequencer)[0].Home
	var config sequencer.Config
	if err := network.ReadTOML(filepath.Join(homeDir, home.ConfigFile), &config); err != nil {
		return err
	}
	member, err := keyfile.Read(filepath.Join(homeDir, home.KeyFile))
	if err != nil {
		return err
	}
	var members []peer.Member
	for _, p := range config.Peers {
		members = append(members, peer.Member{Name: p.Name, Address: p.Address, Key: p.Key})
	}
	answers := func(key ed25519.PrivateKey, name string) bool {
		links, err := peer.New(config.Name, key, members, r.chain.String())
		if err != nil {
			return false
		}
		conn, err := links.Dial(ctx, name, "report")
		if err != nil {
			return false
		}
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(strangerTimeout))
		_, err = io.ReadFull(conn, make([]byte, 1))
		return err == nil
	}
	for _, other := range members[1:] {
		if !answers(member, other.Name) {
			r.problem("%s did not answer a member, so its silence to a stranger shows nothing", other.Name)
		} else if answers(stranger, other.Name) {
			r.problem("%s answered a stranger on its peer port", other.Name)
		}
	}
	return nil
}
