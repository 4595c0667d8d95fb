package jobs

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/lab/cases"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

func TestTheCommandLinePassesTheSharedCases(t *testing.T) {
	t.Parallel()
	w, table := smallChain(t, len(machine.Editions())-1), cases.Load()
	for _, amount := range table.Amounts {
		answer := w.ask(t, "transfer", "--key", "3.key", "--to", "2", amount.Text)
		if answer.wantRefusal(t, amount.Refused); amount.Refused == "" {
			require.Equal(t, fmt.Sprint(amount.Units), answer.Operations[0].Amount, amount.Text)
		}
	}
	for _, address := range table.Addresses {
		// The first has its checksum, and so gets the ledger account that lets its other spellings pass.
		w.ask(t, "send", "--key", ".quayside/faucet.key", "--to", address.Text, "1 USD").wantRefusal(t, address.Refused)
		w.ask(t, "withdraw", "--key", "3.key", "--to", address.Text, "1 USD").wantRefusal(t, address.Refused)
	}
	for _, key := range table.DevelopmentKeys {
		w.write(t, "balances.csv", "public key,asset,amount\n"+must(client.AddressFromAPI(key))(t).Checksummed()+",USD,1\n")
		w.run(t, 2, "init chain --ledger a,b,c,d --sequencers e --verifiers f --balances balances.csv", "devnet")
	}
	for i, story := range table.Stories {
		if !story.Libraries {
			t.Run(story.Name, func(t *testing.T) { w.tell(t, story, 100+2*i) })
		}
	}
}

// answer is what the tests read of a command's JSON.
type answer struct {
	Error      string
	ExitCode   int `json:"exit_code"`
	ID         string
	LastBlock  string `json:"last_block"`
	Operations []struct{ Amount string }
}

func (w *world) ask(t *testing.T, args ...string) (a answer) {
	t.Helper()
	cmd := exec.Command(filepath.Join(programs, "quayside"), append(args, "--json")...)
	cmd.Dir = w.dir
	output, _ := cmd.Output()
	require.NoError(t, json.Unmarshal(output, &a), "%q: %s", args, output)
	require.Equal(t, a.ExitCode, cmd.ProcessState.ExitCode(), args)
	return a
}

func (a answer) wantRefusal(t *testing.T, refused string) {
	t.Helper()
	if refused == "" {
		require.Empty(t, a.Error)
		return
	}
	require.Contains(t, a.Error, refused)
	require.Equal(t, 2, a.ExitCode, a.Error)
}

var outcome = regexp.MustCompile(`the outcome "(\w+)"`)

func (a answer) word() string {
	if a.ExitCode == 5 {
		return outcome.FindStringSubmatch(a.Error)[1]
	} else if a.ExitCode != 4 && strings.Contains(a.Error, client.ErrOtherChain.Error()) {
		return "other_chain"
	}
	if a.ExitCode == 4 && strings.Contains(a.Error, "it is posted. No verifier answers") {
		return "unconfirmed"
	}
	if a.ExitCode == 3 && strings.Contains(a.Error, "TOO_SOON") {
		return "too_soon"
	}
	return cmp.Or(map[int]string{0: "ok", 4: "unknown", 8: "not_found", 11: "short_history"}[a.ExitCode], a.Error)
}

func (w *world) tell(t *testing.T, story cases.Story, payer int) {
	payee, dir := payer+1, t.TempDir()
	key := filepath.Join(dir, "payer.key")
	check(t, keyfile.Write(key, keyOf(payer)))
	must(w.signer(t, payer).Do(w.ctx, client.Transfer(0, usd, riches-100_00)))(t)
	if story.Resting {
		w.restMany(t, w.signer(t, payer), 1, 1, 1)
	}
	nodes := *w.cluster.Network
	standIns := func(kinds, own []string) (addresses []string) {
		for _, kind := range kinds {
			addresses = append(addresses, must(cases.StandIn(t.Context(), kind, nodes.Genesis.ID().String(), own[0]))(t))
		}
		if addresses == nil {
			return own
		}
		return addresses
	}
	nodes.Sequencers, nodes.Verifiers = standIns(story.Sequencers, nodes.Sequencers), standIns(story.Verifiers, nodes.Verifiers)
	check(t, nodes.Save(dir))
	ask := func(args ...string) answer { return w.ask(t, append(args, "--network", dir)...) }

	var lastID string
	for i, step := range story.Steps {
		var got answer
		switch step.Do {
		case "transfer":
			args := []string{"transfer", "--key", key, "--to", fmt.Sprint(payee), step.Amount}
			if step.Reference != "" {
				args = append(args, "--reference", step.Reference)
			}
			got = ask(args...)
			lastID = got.ID
		case "switch":
			when := "never"
			if step.Block != 0 {
				when = fmt.Sprint("block:", step.Block)
			}
			got = ask("order", "cancel-after", "--key", key, when)
		case "order", "fok", "market", "expiring":
			terms := map[string][]string{"fok": {"--type", "fok"}, "market": {"--slippage", "0.5%"}, "expiring": {"--expires", fmt.Sprint("block:", step.Block)}}
			got = ask(append([]string{"order", "place", "--key", key, "buy", "1", "LAX-USD", "--price", "0.01"}, terms[step.Do]...)...)
			if got.ExitCode == 0 {
				require.NotContains(t, []string{"", "0"}, got.LastBlock)
			}
		case "replace":
			if got = ask("order", "replace", "--key", key, "LAX-USD", "1", "buy", "1", "--price", "0.02"); got.ExitCode == 0 {
				require.NotContains(t, []string{"", "0"}, got.LastBlock)
			}
		case "cancel_all":
			got = ask("order", "cancel-all", "--key", key)
		case "statement":
			for _, account := range []int{payer, payee} {
				if got = ask("statement", "--account", fmt.Sprint(account), "--out", "story.csv"); got.ExitCode == 0 {
					require.Equal(t, step.References, referencesIn(t, w.read(t, "story.csv")))
				}
			}
		case "find":
			got = ask("tx", cmp.Or(step.ID, lastID))
		default:
			t.Fatalf("there is no step %q", step.Do)
		}
		require.Equal(t, step.Want, got.word(), "step %d", i+1)
	}
	w.sync(t)
	w.wantBalance(t, payee, riches+story.Paid)
	if story.Resting {
		require.Empty(t, w.openIDs(t, uint64(payer)))
	}
}

func referencesIn(t *testing.T, statement string) (references []string) {
	for _, row := range must(csv.NewReader(strings.NewReader(statement)).ReadAll())(t)[1:] {
		if reference := row[10]; reference != "" {
			references = append(references, reference)
		}
	}
	return references
}
