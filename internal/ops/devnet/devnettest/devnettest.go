// Package devnettest starts devnets for tests.
package devnettest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/tidewell/quayside/internal/ops/devnet"
)

// BlockTime is as short as a small cluster holds on two cores.
const BlockTime = 100 * time.Millisecond

// seats gives each cluster of a package four cores, or all that there are.
var seats = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

// Parallel is t.Parallel for a test of a loaded cluster, which needs more than the one core that go test allows for.
func Parallel(t *testing.T) {
	t.Parallel()
	seats <- struct{}{}
	t.Cleanup(func() { <-seats })
}

// Binary builds the quayside command, and returns its path.
func Binary(t testing.TB) string {
	t.Helper()
	folder, err := Programs()
	if err != nil {
		t.Fatalf("building quayside: %v", err)
	}
	return filepath.Join(folder, "quayside")
}

// Programs builds the quayside command and the examples, and returns their folder. All tests share it, and Go leaves
// alone what is up to date: linking a copy for each process would keep the cores and the disk from the clusters.
var Programs = sync.OnceValues(func() (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	root := filepath.Dir(string(module))
	folder := filepath.Join(root, "bin", "test")
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return "", err
	}
	lock := flock.New(filepath.Join(folder, "quayside.lock")) // against the tests of other processes
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	output, err := exec.Command("go", "build", "-C", root, "-buildvcs=false", "-o", folder, "./cmd/quayside", "./examples/...").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return folder, nil
})

// Start runs a devnet until the test ends, and fails the test if a node crashes.
// By default it has five ledger nodes, three sequencers, one verifier and short blocks.
// The cluster's context ends after limit, so that a stuck test fails with the nodes' logs.
func Start(t testing.TB, limit time.Duration, o devnet.Options) *devnet.Cluster {
	t.Helper()
	o.Dir, o.Ledgers, o.Verifiers = cmp.Or(o.Dir, t.TempDir()), cmp.Or(o.Ledgers, 5), cmp.Or(o.Verifiers, 1)
	if o.Binary == "" {
		o.Binary = Binary(t)
	}
	if o.Genesis == nil {
		o.Genesis = devnet.Sample(BlockTime)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), limit)
	t.Cleanup(cancel)
	c, err := devnet.Start(ctx, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if cause := context.Cause(c.Context()); cause != nil {
			t.Error(cause)
		}
		if t.Failed() {
			for _, node := range c.Nodes {
				t.Logf("%s's log ends:\n%s", node.Name, node.LogTail())
			}
		}
		c.Close()
	})
	return c
}
