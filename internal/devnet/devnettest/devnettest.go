// Package devnettest starts devnets for tests.
package devnettest

import (
	"cmp"
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/devnet"
)

// BlockTime is as short as a small cluster holds on two cores.
const BlockTime = 100 * time.Millisecond

// Binary builds the quayside command, and returns its path.
func Binary(t testing.TB) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "quayside")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", path, "github.com/tidewell/quayside/cmd/quayside")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building quayside: %v\n%s", err, output)
	}
	return path
}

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
