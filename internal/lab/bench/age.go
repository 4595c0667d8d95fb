package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/lab/age"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/verifier"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	// So few accounts give most a page of lines in a year, each from another volume, which is a statement's worst case.
	ageAccounts  = 500
	ageBlockTime = 100 * time.Millisecond
	// warmLookups follow for each cold one, so that memory is measured with every cache full.
	warmLookups = 10
)

// AgeConfig shapes [Age].
type AgeConfig struct {
	Days     float64
	Rounds   int
	Seed     uint64
	Keep     string // a folder to use and leave
	Binary   string // by default, this process's own
	Progress func(format string, args ...any)
}

// AgeResult is what [Age] measured. Fields that name no node are the verifier's.
type AgeResult struct {
	Seed         uint64  `json:"seed"`
	Days         float64 `json:"days"`
	Blocks       uint64  `json:"blocks"`
	Transactions uint64  `json:"transactions"`
	Volumes      int     `json:"volumes"`
	// Cold is false if the files could not be dropped from memory.
	Cold bool `json:"cold"`

	LookupP50Ms        float64 `json:"lookup_p50_ms"`
	LookupP99Ms        float64 `json:"lookup_p99_ms"`
	StatementP50Ms     float64 `json:"statement_p50_ms"`
	StatementP99Ms     float64 `json:"statement_p99_ms"`
	WarmLookupP99Ms    float64 `json:"warm_lookup_p99_ms"`
	WarmStatementP99Ms float64 `json:"warm_statement_p99_ms"`
	PeakRSSMB          int64   `json:"peak_rss_mb"`
	OpenFiles          int     `json:"open_files"`
	RestartS           float64 `json:"restart_s"`
	JoinS              float64 `json:"join_s"`

	LedgerReadP99Ms float64 `json:"ledger_read_p99_ms"`
	LedgerPeakRSSMB int64   `json:"ledger_peak_rss_mb"`
	LedgerOpenFiles int     `json:"ledger_open_files"`
	LedgerRestartS  float64 `json:"ledger_restart_s"`
	LedgerJoinS     float64 `json:"ledger_join_s"`

	Checked int `json:"checked"`
	Wrong   int `json:"wrong"`
}

func (r *AgeResult) String() string {
	cold := "cold"
	if !r.Cold {
		cold = "from files in memory"
	}
	return fmt.Sprintf("%d blocks, %d volumes; %d answers checked, %d wrong\n"+
		"verifier: p99 %s, a lookup %.1f ms and a page of a statement %.1f ms; %d MB, %d open files; restart %.2f s, join %.2f s\n"+
		"ledger node: p99 of an old block %.1f ms; %d MB, %d open files; restart %.2f s, join %.2f s",
		r.Blocks, r.Volumes, r.Checked, r.Wrong, cold, r.LookupP99Ms, r.StatementP99Ms, r.PeakRSSMB, r.OpenFiles, r.RestartS, r.JoinS,
		r.LedgerReadP99Ms, r.LedgerPeakRSSMB, r.LedgerOpenFiles, r.LedgerRestartS, r.LedgerJoinS)
}

// aging is one run of [Age].
type aging struct {
	AgeConfig
	result                     AgeResult
	random                     *rand.Rand
	history                    *age.History
	ledger                     *age.Ledger
	validator, veteran, joiner *devnet.Node
}

// Age makes up a chain of some age, starts a ledger node and a verifier on it, and times their oldest reads.
func Age(ctx context.Context, c AgeConfig) (*AgeResult, error) {
	dir, remove, err := newFolder(c.Keep)
	if err != nil {
		return nil, err
	}
	defer remove()
	people := workload.NewPopulation(c.Seed, ageAccounts)
	cluster, err := devnet.Open(ctx, devnet.Options{
		Dir: dir, Binary: c.Binary, Ledgers: 1, Sequencers: 1, Verifiers: 1, Watchers: 2, Genesis: load.Genesis(ageBlockTime), Accounts: people.Opening(),
	})
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	watchers := cluster.Of(deploy.Verifier)[1:]
	a := &aging{AgeConfig: c, random: rand.New(rand.NewPCG(c.Seed, 0)), validator: cluster.Of(deploy.Ledger)[0], veteran: watchers[0], joiner: watchers[1]}
	a.result = AgeResult{Seed: c.Seed, Days: c.Days, Cold: canChill(dir)}
	ctx = cluster.Context()
	err = a.makeUp(ctx, cluster)
	for _, measure := range []func(context.Context) error{a.measureLedger, a.measureCold, a.measureWarm, a.measureJoin} {
		if err == nil {
			err = measure(ctx)
		}
	}
	if err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	} else if a.result.Wrong > 0 {
		err = fmt.Errorf("%d answers were wrong", a.result.Wrong)
	}
	return &a.result, err
}

func (a *aging) makeUp(ctx context.Context, cluster *devnet.Cluster) (err error) {
	g := cluster.Genesis
	batches := uint64(math.Ceil(a.Days * age.DayBlocks / float64(g.Limits.BatchBlocks)))
	a.Progress("Seed %d. Making up the history of %d blocks.", a.Seed, batches*g.Limits.BatchBlocks)
	if a.history, err = age.NewHistory(ctx, g, workload.NewPopulation(a.Seed, ageAccounts), a.veteran.Home, batches); err != nil {
		return err
	}
	final := a.history.Final
	a.result.Blocks, a.result.Transactions, a.result.Volumes = final.SealedAt, final.Posted, a.history.Volumes
	a.Progress("Making up the ledger's old blocks.")
	if a.ledger, err = age.NewLedger(ctx, g, []string{a.validator.Home}, final); err != nil {
		return err
	}
	old := verifier.Config{Listen: a.veteran.Address, Ledger: cluster.Ledger, HistoryMiB: age.LocalMiB, Archive: archive.Config{Location: archive.DefaultDir}}
	young := verifier.Config{Listen: a.joiner.Address, Ledger: cluster.Ledger, Snapshot: []string{old.Listen}, HistoryFrom: []string{old.Listen}}
	for node, config := range map[*devnet.Node]verifier.Config{a.veteran: old, a.joiner: young} {
		text, err := toml.Marshal(config)
		if err := errors.Join(err, os.WriteFile(filepath.Join(node.Home, home.ConfigFile), text, 0o644)); err != nil {
			return err
		}
	}
	return verifier.Plant(ctx, a.veteran.Home, old, follow.Start{Ledger: a.ledger.State, Cells: a.history.Cells, Batch: final.Batch, Root: final.Root})
}

// restart stops a node if it runs, and returns how long it then takes from a cold start until it is ready.
func restart(ctx context.Context, node *devnet.Node, ready func(context.Context) error) (time.Duration, error) {
	chill(filepath.Join(node.Home, archive.DefaultDir)) // which takes long, and would leave more blocks to catch up with
	node.Stop()
	chill(node.DataDir())
	began := time.Now()
	if err := node.Start(); err != nil {
		return 0, err
	}
	const patience, poll = 5 * time.Minute, 2 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for err := ready(ctx); err != nil; err = ready(ctx) {
		if !clock.Sleep(ctx, poll) {
			return 0, fmt.Errorf("%s is not ready: %w; its log ends:\n%s", node.Name, err, node.LogTail())
		}
	}
	return time.Since(began), nil
}

func (a *aging) measureLedger(ctx context.Context) error {
	const restarts = 5
	var starts []time.Duration
	for range 1 + restarts {
		took, err := restart(ctx, a.validator, func(ctx context.Context) error { return a.ledger.AwaitHistory(ctx, a.validator.Address) })
		if err != nil {
			return err
		}
		starts = append(starts, took)
	}
	waits, wrong, err := a.ledger.Read(ctx, a.validator.Address, a.random, warmLookups*a.Rounds)
	r := &a.result
	r.LedgerJoinS, r.LedgerRestartS, r.LedgerReadP99Ms = millisAt(0.5, starts[:1])/1000, millisAt(0.5, starts[1:])/1000, millisAt(0.99, waits)
	r.LedgerPeakRSSMB, r.LedgerOpenFiles = a.validator.PeakRSS()/1e6, openFiles(a.validator)
	r.Checked, r.Wrong = r.Checked+len(waits), r.Wrong+wrong
	return err
}

type ageRead func(context.Context, apiconnect.VerifierServiceClient, *rand.Rand) (time.Duration, error)

// ask makes so many reads, and appends how long they took.
func (a *aging) ask(ctx context.Context, node *devnet.Node, read ageRead, count int, waits *[]time.Duration) error {
	http := serve.NewClient()
	defer http.CloseIdleConnections()
	client := apiconnect.NewVerifierServiceClient(http, serve.URL(node.Address))
	for range count {
		took, err := read(ctx, client, a.random)
		if errors.Is(err, age.ErrWrong) {
			a.Progress("%s gave %v", node.Name, err)
			a.result.Wrong++
		} else if err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
		*waits = append(*waits, took)
		a.result.Checked++
	}
	return nil
}

// measureCold makes each read the first of a new process, none of whose files are in memory.
func (a *aging) measureCold(ctx context.Context) error {
	a.Progress("Restarting the verifier for each of %d lookups and statements.", a.Rounds)
	var starts, lookups, statements []time.Duration
	for round := range 2 * a.Rounds {
		took, err := restart(ctx, a.veteran, a.veteran.Ready)
		if err == nil && round%2 == 0 {
			err = a.ask(ctx, a.veteran, a.history.Lookup, 1, &lookups)
		} else if err == nil {
			err = a.ask(ctx, a.veteran, a.history.Statement, 1, &statements)
		}
		if err != nil {
			return err
		}
		starts = append(starts, took)
	}
	r := &a.result
	r.LookupP50Ms, r.LookupP99Ms, r.RestartS = millisAt(0.5, lookups), millisAt(0.99, lookups), millisAt(0.5, starts)/1000
	r.StatementP50Ms, r.StatementP99Ms = millisAt(0.5, statements), millisAt(0.99, statements)
	return nil
}

func (a *aging) measureWarm(ctx context.Context) error {
	var lookups, statements []time.Duration
	err := errors.Join(a.ask(ctx, a.veteran, a.history.Statement, a.Rounds, &statements), a.ask(ctx, a.veteran, a.history.Lookup, warmLookups*a.Rounds, &lookups))
	r := &a.result
	r.WarmLookupP99Ms, r.WarmStatementP99Ms = millisAt(0.99, lookups), millisAt(0.99, statements)
	r.PeakRSSMB, r.OpenFiles = a.veteran.PeakRSS()/1e6, openFiles(a.veteran)
	return err
}

// measureJoin starts a verifier with an empty disk and an empty archive, until it has all history.
func (a *aging) measureJoin(ctx context.Context) error {
	http := serve.NewClient()
	defer http.CloseIdleConnections()
	client := apiconnect.NewVerifierServiceClient(http, serve.URL(a.joiner.Address))
	took, err := restart(ctx, a.joiner, func(ctx context.Context) error {
		status, err := client.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{})
		if err == nil && (status.NotReady != "" || status.HistoryFrom.GetHeight() > 0) {
			return errors.New(status.NotReady + status.HistoryNote)
		}
		return err
	})
	if err != nil {
		return err
	}
	a.result.JoinS = millisAt(0.5, []time.Duration{took}) / 1000
	unused := new([]time.Duration)
	return errors.Join(a.ask(ctx, a.joiner, a.history.Lookup, a.Rounds, unused), a.ask(ctx, a.joiner, a.history.Statement, max(1, a.Rounds/warmLookups), unused))
}

// millisAt returns the shortest of some waits that a share of them are within, or 0 if there are none.
func millisAt(share float64, waits []time.Duration) float64 {
	if len(waits) == 0 {
		return 0
	}
	wait := slices.Sorted(slices.Values(waits))[int(math.Ceil(share*float64(len(waits))))-1]
	return float64(wait.Microseconds()) / 1000
}

// openFiles returns 0 where the system has no /proc.
func openFiles(node *devnet.Node) int {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", node.PID()))
	return len(entries)
}
