package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

// Faults C4 and C5: the verifier is killed among its duels, a validator leaves its
// moves out, every block is full, and the operator is gone before anything is final.
func TestOneVerifierBeatsAGangOnARealCluster(t *testing.T) {
	r, err := Dispute(t.Context(), DisputeConfig{
		FalseRoots: 22, Batches: 2, Chained: true, Together: true, Censors: 1, Restart: true, Settle: true, FullBlocks: true,
		Accounts: 1000, Rate: 1000, Duration: 12 * time.Second, Ledgers: 4, BlockTime: 2 * devnettest.BlockTime, Seed: 1,
		Binary: devnettest.Binary(t), Progress: t.Logf,
	})
	if err != nil {
		t.Fatal(err)
	}
	if r.FalseRootsRemoved != 44 || r.LiarsInADuel != 22 || r.OutByProof == 0 || r.OutByClock == 0 || r.HonestReturned != r.HonestStake {
		t.Errorf("%+v; %d came back", *r.DisputeFigures, r.HonestReturned)
	}
	if r.VerifierRestartS == 0 || r.CensoredBlocks == 0 || r.BlockTxsMax != 300 || len(r.RefusedAs) == 0 {
		t.Errorf("some hardship never came: %+v; the restart took %v s", *r.DisputeFigures, r.VerifierRestartS)
	}
	for _, life := range []*VerifierFigures{r.Verifier, r.VerifierRestarted} {
		if life.AnswerMaxBlocks == 0 || life.AnswerMaxBlocks > 2*int(r.HonestWaitMaxBlocks) {
			t.Errorf("the verifier %v, and the longest wait was %d blocks", life, r.HonestWaitMaxBlocks)
		}
	}
}

func TestADisputeThatCannotBeStagedIsRefused(t *testing.T) {
	for want, change := range map[string]func(*DisputeConfig){
		"at least one false root": func(c *DisputeConfig) { c.FalseRoots = 0 },
		"bears 2 censors":         func(c *DisputeConfig) { c.Censors = 3 },
		"does not fill":           func(c *DisputeConfig) { c.Duration = time.Second },
		"no restart was asked":    func(c *DisputeConfig) { c.Wipe = true },
		"CPUs of its own":         func(c *DisputeConfig) { c.Restart, c.StarveCPUs = true, "0" },
		"cannot hold a process":   func(c *DisputeConfig) { c.VerifierCPUs = "some" },
		"a standby takes over":    func(c *DisputeConfig) { c.Standby, c.Restart = true, true },
		"not the benchmark's":     func(c *DisputeConfig) { c.Attach, c.Restart = t.TempDir(), true },
		"holds no devnet":         func(c *DisputeConfig) { c.Attach = t.TempDir() },
		"unknown style":           func(c *DisputeConfig) { c.Styles = []cast.Style{"sly"} },
	} {
		c := DisputeConfig{FalseRoots: 1, Accounts: 10, Rate: 10, Ledgers: 7, BlockTime: time.Second}
		change(&c)
		if _, err := Dispute(t.Context(), c); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestARunInWhichLiarsCameTooLateFails(t *testing.T) {
	a := NewAttack(20_000, 1, t.Logf)
	if a.missed(17_500) == nil || a.missed(20_000) != nil {
		t.Errorf("17,500 stakes give %v, and 20,000 give %v", a.missed(17_500), a.missed(20_000))
	}
}
