package cli

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func found(dir string, more ...string) []string {
	return append([]string{"init", dir, "--ledger", "l0,l1,l2,l3", "--sequencers", "s0", "--verifiers", "v0"}, more...)
}

func succeed(t *testing.T, args ...string) string {
	t.Helper()
	stdout, stderr, code := try(args...)
	require.Zero(t, code, stderr)
	return strings.TrimSpace(stdout)
}

func refuse(t *testing.T, cause string, args ...string) {
	t.Helper()
	_, stderr, code := try(args...)
	require.NotZero(t, code)
	require.Contains(t, stderr, cause)
}

func TestASlowInitLeavesAFasterOnesKeys(t *testing.T) {
	t.Chdir(t.TempDir())
	address := succeed(t, "key", "new", "a.key")
	require.NoError(t, syscall.Mkfifo("slow.csv", 0o600))
	slow := make(chan int)
	go func() {
		_, _, code := try(found("cluster", "--balances", "slow.csv")...)
		slow <- code
	}()
	balances, err := os.OpenFile("slow.csv", os.O_WRONLY, 0) // it returns once the slow one has found the folder empty
	require.NoError(t, err)
	succeed(t, found("cluster")...)
	fmt.Fprintf(balances, "public key,asset,amount\n%s,USD,1\n", address)
	require.NoError(t, balances.Close())
	require.NotZero(t, <-slow)
	require.FileExists(t, "cluster/treasury.key")
	require.FileExists(t, "cluster/ledger0/node.key")
}

func TestNoAssetIsLostAboveTheHeader(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("assets.csv", []byte("EUR,2,1000000000\nname,decimals,supply\nUSD,2,1000000000\n"), 0o600))
	refuse(t, "above the header", found("cluster", "--assets", "assets.csv")...)
}

func TestAPortThatFetchBlocksIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	refuse(t, "refuse to call port 10080", found("cluster", "--gateways", "g0:10080")...)
	succeed(t, found("cluster")...)
	refuse(t, "refuse to call port 6000", "configure", "cluster", "--move", "verifier0=v0:6000")
}

func TestReadsOnlyIsNotIgnored(t *testing.T) {
	refuse(t, "needs --add-verifiers", "configure", t.TempDir(), "--reads-only")
}

func TestAProfileDoesNotReplaceAKey(t *testing.T) {
	t.Chdir(t.TempDir())
	succeed(t, found("cluster")...)
	require.NoError(t, os.Remove("cluster/verifier0/genesis.json")) // so that no node can start
	refuse(t, "holds a private key", "verifier", "--home", "cluster/verifier0", "--profile", "cluster/treasury.key")
}

func TestAHiddenFolderDoesNotVouchForARealChain(t *testing.T) {
	t.Chdir(t.TempDir())
	succeed(t, found(defaultDevnet)...)
	refuse(t, "not trusted unasked", "proof", "check", "proof.json")
}

func TestAFounderCanSetTheRoomForReferences(t *testing.T) {
	t.Chdir(t.TempDir())
	refuse(t, "the limit is", found("large", "--set", "reference_room=2000000000")...)
	succeed(t, found("cluster", "--set", "reference_room=64")...)
	text, err := os.ReadFile("cluster/genesis.json")
	require.NoError(t, err)
	require.Regexp(t, `"reference_room": ?64\b`, string(text))
}

func TestTheClustersFolderHasTheKeyToAVerifiersArchive(t *testing.T) {
	t.Chdir(t.TempDir())
	succeed(t, found("cluster")...)
	require.FileExists(t, "cluster/verifier0/archive.key")
	require.Contains(t, succeed(t, "check-archive", "--home", "cluster/verifier0"), "the history of 0 blocks")
}
