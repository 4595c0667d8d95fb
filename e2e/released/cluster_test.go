package released

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	usd, lax, laxUSD = 0, 1, 0
	withdrawn        = 50 // by each withdrawal
	patience         = 10 * time.Minute
)

// cluster is the homes in one folder, run by one binary.
type cluster struct {
	*devnet.Cluster
	t      *testing.T
	ctx    context.Context
	client *client.Client
	http   *http.Client
}

// open gives the nodes free ports, and starts none.
func open(t *testing.T, dir, binary string) *cluster {
	t.Helper()
	c := &cluster{t: t, http: serve.NewClient()}
	devnettest.Readdress(t, dir)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), patience)
	t.Cleanup(cancel)
	var err error
	c.Cluster, err = devnet.Open(ctx, devnet.Options{Dir: dir, Binary: binary})
	c.check(err)
	c.ctx = c.Context()
	c.client, err = client.New(c.Network)
	c.check(err)
	t.Cleanup(func() {
		if cause := context.Cause(c.ctx); cause != nil {
			t.Error(cause)
		}
		for _, node := range c.Nodes {
			if t.Failed() {
				t.Logf("%s's log ends:\n%s", node.Name, node.LogTail())
			}
		}
		c.client.Close()
		c.Close()
	})
	return c
}

func (c *cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) start(roles ...deploy.Role) {
	c.t.Helper()
	c.launch(roles...)
	c.check(c.WaitReady(c.ctx))
}

// launch does not wait until the nodes are ready.
func (c *cluster) launch(roles ...deploy.Role) {
	c.t.Helper()
	for _, role := range roles {
		for _, node := range c.Of(role) {
			c.check(node.Start())
		}
	}
}

// kill cuts the power of whole roles at once.
func (c *cluster) kill(roles ...deploy.Role) {
	for _, strike := range []func(*devnet.Node){(*devnet.Node).Pause, (*devnet.Node).Kill} {
		for _, node := range c.Nodes {
			if slices.Contains(roles, node.Role) {
				strike(node)
			}
		}
	}
}

func (c *cluster) until(what string, done func(context.Context) bool) {
	c.t.Helper()
	for !done(c.ctx) {
		if c.ctx.Err() != nil {
			c.t.Fatalf("waiting until %s: %v", what, context.Cause(c.ctx))
		}
		time.Sleep(devnettest.BlockTime / 4)
	}
}

func keyOf(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func addressOf(name string) client.Address { return client.AddressOf(keyOf(name)) }

func (c *cluster) signer(name string) *client.Signer {
	c.t.Helper()
	signer, err := c.client.Signer(c.ctx, keyOf(name))
	c.check(err)
	return signer
}

func (c *cluster) do(signer *client.Signer, ops ...client.Op) *api.Transaction {
	c.t.Helper()
	tx, err := signer.Do(c.ctx, ops...)
	c.check(err)
	return tx
}

func (c *cluster) sequencerStatus() *api.SequencerStatus {
	c.t.Helper()
	status, err := apiconnect.NewSequencerServiceClient(c.http, serve.URL(c.Sequencers[0])).Status(c.ctx, &api.SequencerStatusRequest{})
	c.check(err)
	return status
}

// fetch returns the first answer of a node that is not "starting".
func (c *cluster) fetch(method, url, body string) (status int, answer []byte) {
	c.t.Helper()
	c.until(url+" answers", func(ctx context.Context) bool {
		request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
		c.check(err)
		request.Header.Set("Content-Type", "application/json")
		response, err := c.http.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		status = response.StatusCode
		answer, err = io.ReadAll(response.Body)
		return err == nil && status != http.StatusServiceUnavailable
	})
	return status, answer
}

// blockID returns a block's hash, having checked its signatures, or the HTTP status in its place.
func (c *cluster) blockID(node *devnet.Node, height uint64) string {
	c.t.Helper()
	status, data := c.fetch(http.MethodGet, fmt.Sprintf("%s/v1/blocks/%d?data=none", serve.URL(node.Address), height), "")
	if status != http.StatusOK {
		return http.StatusText(status)
	}
	record, err := signed.NewValidators(c.Genesis).Record(data, height)
	c.check(err)
	return record.Block.Hash().String()
}

// read asks the verifier in JSON, and leaves out what depends on when it is asked.
func (c *cluster) read(method, request string) (answer any) {
	c.t.Helper()
	status, data := c.fetch(http.MethodPost, serve.URL(c.Verifiers[0])+"/quayside.v1.VerifierService/"+method, request)
	if status != http.StatusOK {
		c.t.Fatalf("%s %s: %s", method, request, data)
	}
	c.check(json.Unmarshal(data, &answer))
	strip(answer, method, "")
	return answer
}

// passing names the fields that are not compared, alone or after their method or the field that holds them.
// Gathered fees pass into their account, where wantTheFirstFeesCollected finds them. A field that a later release adds goes here too.
var passing = []string{
	"position", "freshness", "lagBlocks", "replayMs", "blocksToFinal", "filled", "orderEvents",
	"GetTransaction.state", "GetStatement.next", "GetStatement.signingId", "ListBatches.finalBatch", "ListTradingFees.gathered",
	"trades.id", "trades.timeMs", "lines.fill", "lines.signer", "ListTrades.more", "ListTrades.next", "GetWithdrawal.transaction",
}

func strip(value any, method, holder string) {
	switch v := value.(type) {
	case []any:
		for _, item := range v {
			strip(item, method, holder)
		}
	case map[string]any:
		for name, field := range v {
			strip(field, method, name)
			isZero := field == any(0.0) // which earlier releases left out
			if isZero || slices.Contains(passing, name) || slices.Contains(passing, method+"."+name) || slices.Contains(passing, holder+"."+name) {
				delete(v, name)
			}
		}
	}
}

func text(value any) string {
	encoded, _ := json.Marshal(value) // all that is passed here encodes
	return string(encoded)
}
