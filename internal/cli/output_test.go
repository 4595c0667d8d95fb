package cli

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// try runs a command in this process.
func try(args ...string) (stdout, stderr string, code int) {
	var out, errs bytes.Buffer
	code = run(args, &Output{stdout: &out, stderr: &errs})
	return out.String(), errs.String(), code
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestLostOutputIsAFailureUnlessMoneyHasMoved(t *testing.T) {
	for _, args := range [][]string{{"version"}, {"version", "--json"}} {
		var stderr bytes.Buffer
		require.Equal(t, exitFailed, run(args, &Output{stdout: fullDisk{}, stderr: &stderr}))
		require.Contains(t, stderr.String(), "no space left")
	}
	require.Error(t, (&Output{stdout: fullDisk{}, stderr: io.Discard}).Result(nil, "a trade"), "a feed must stop there")

	var stderr bytes.Buffer
	out := &Output{stdout: fullDisk{}, stderr: &stderr}
	out.sent.Store(true)
	require.NoError(t, out.Result(nil, "Withdrawal 7"))
	require.Contains(t, stderr.String(), "Withdrawal 7")
}

func TestAMistakeInTheFlagsIsJSONToo(t *testing.T) {
	stdout, _, code := try("transfer", "--json", "--key", "a.key", "1", "USD")
	require.Equal(t, exitUsage, code)
	var result map[string]any
	require.NoError(t, json.Unmarshal([]byte(stdout), &result))
	require.Contains(t, result["error"], "--to")
}

func TestAKeyInPlaceOfANameIsNeverPrinted(t *testing.T) {
	t.Chdir(t.TempDir())
	key, err := keyfile.Generate("a.key")
	require.NoError(t, err)
	file, err := os.ReadFile("a.key")
	require.NoError(t, err)
	text, seed := string(file), hex.EncodeToString(key.Seed())
	body, packed := strings.Split(text, "\n")[1], base64.StdEncoding.EncodeToString(file)
	silent := func(args ...string) {
		t.Helper()
		stdout, stderr, code := try(append(args, "--json")...)
		require.NotZero(t, code)
		for _, secret := range []string{body[22:], seed, packed[70:]} {
			for at := range len(secret) - 8 {
				require.NotContains(t, stdout+stderr, secret[at:at+8])
			}
		}
	}
	for _, pasted := range []string{text, body, packed, seed} {
		silent("key", "show", pasted)
	}
	silent(append([]string{"balance", "--key"}, strings.Fields(text)...)...)
	silent("key", "add", "--key", "a.key", body)
	silent("status", "--network", "a.key")
	silent("proof", "check", "a.key", "--genesis", "a.key")
	silent(append(found("cluster"), "--balances", "a.key")...)
	for _, name := range []string{"QUAYSIDE_ACCOUNT", "QUAYSIDE_NETWORK"} {
		t.Setenv(name, text)
		silent("balance")
		require.NoError(t, os.Unsetenv(name))
	}
}

func TestTheResultOfACommandThatNeverWaitsIsNotLostInSilence(t *testing.T) { // CL202
	for _, moved := range []bool{false, true} {
		var stderr bytes.Buffer
		out := &Output{stdout: fullDisk{}, stderr: &stderr}
		out.neverWait()
		out.sent.Store(moved)
		out.awaitWrites()
		require.Equal(t, moved, out.Result(nil, "All is paid") == nil)
		for _, queue := range out.queued {
			queue.Close(t.Context())
		}
		require.Contains(t, stderr.String(), "All is paid")
	}
}
