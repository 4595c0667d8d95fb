package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// ReadsConfig describes a run of [Reads].
type ReadsConfig struct {
	Reads       float64 // a second, or 0 for as many as are answered
	Connections int
	Protocol    string // json or binary, over HTTP/1.1; http2; or client, for a Go client on each connection
	Calls       int    // at once on each connection of the last two
	Accounts    int
	Rate        float64
	Duration    time.Duration
	Seed        uint64

	BlockTime       time.Duration
	VerifierCPUs    string // as taskset takes them
	VerifierProfile string // a file
	Binary          string // the quayside command; by default, this process's own
	Progress        func(format string, args ...any)
}

// ReadsResult is what [Reads] measured.
type ReadsResult struct {
	Seed          uint64  `json:"seed"`
	OpsPerS       float64 `json:"ops_per_s"`
	ReadsPerS     float64 `json:"reads_per_s"`
	ReadP50Ms     float64 `json:"read_p50_ms"`
	ReadP99Ms     float64 `json:"read_p99_ms"`
	ReadMaxMs     float64 `json:"read_max_ms"`
	VerifierCores float64 `json:"verifier_cores"` // busy, on average
	Checked       int     `json:"checked"`
	Stale         int     `json:"stale"`
	Wrong         int     `json:"wrong"`
}

func (r *ReadsResult) String() string {
	return fmt.Sprintf("%.0f account reads a second, at %.0f operations a second, on %.1f of the verifier's cores\n", r.ReadsPerS, r.OpsPerS, r.VerifierCores) +
		fmt.Sprintf("from when a read was due: %.1f ms at the median, %.1f ms at p99, %.1f ms at most\n", r.ReadP50Ms, r.ReadP99Ms, r.ReadMaxMs) +
		fmt.Sprintf("%d answers checked: %d stale, %d wrong", r.Checked, r.Stale, r.Wrong)
}

// Reads asks one verifier of a loaded cluster for accounts, and checks every answer. If there are figures it returns them, even beside an error.
func Reads(ctx context.Context, c ReadsConfig) (*ReadsResult, error) {
	if c.Connections < 1 || c.Calls < 1 || c.Accounts < 1 || !(c.Reads >= 0) {
		return nil, errors.New("a run needs a connection, a call, an account and a rate of reads that is not negative")
	}
	if err := load.CheckSchedule(c.Rate, c.Duration, 1); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "quayside-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	c.Progress("Seed %d. Founding a chain of %d accounts, and starting its nodes.", c.Seed, c.Accounts)
	population := workload.NewPopulation(c.Seed, c.Accounts)
	cluster, err := devnet.Start(ctx, devnet.Options{Dir: dir, Binary: c.Binary, Ledgers: 1, Sequencers: 1, Verifiers: 1, Challengers: 1,
		Genesis: load.Genesis(c.BlockTime), Accounts: population.Opening(), Command: c.place})
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	out, err := c.run(cluster, population)
	return out, cmp.Or(context.Cause(cluster.Context()), err)
}

func (c ReadsConfig) place(node *devnet.Node, cmd *exec.Cmd) {
	if node.Name != deploy.Verifier.Name(0) {
		return
	}
	if c.VerifierProfile != "" {
		cmd.Args = append(cmd.Args, "--profile", c.VerifierProfile)
	}
	if c.VerifierCPUs != "" {
		cmd.Args = append([]string{"taskset", "-c", c.VerifierCPUs}, cmd.Args...)
		cmd.Path, cmd.Err = exec.LookPath("taskset")
	}
}

func (c ReadsConfig) run(cluster *devnet.Cluster, population *workload.Population) (*ReadsResult, error) {
	out, verifier := &ReadsResult{Seed: c.Seed}, cluster.Of(deploy.Verifier)[0]
	busiest := population.Busiest(min(c.Accounts, busyAccounts))
	only := *cluster.Network
	only.Verifiers = []string{verifier.Address}
	var answers []accountAnswer
	group, ctx := errgroup.WithContext(cluster.Context())
	read := func() (err error) {
		began, before := time.Now(), cpuSeconds(verifier)
		answers, err = c.readAccounts(ctx, only, busiest)
		seconds := max(time.Since(began), c.Duration).Seconds()
		out.ReadsPerS, out.VerifierCores = float64(len(answers))/seconds, (cpuSeconds(verifier)-before)/seconds
		return err
	}
	group.Go(func() error {
		loaded, err := load.Run(ctx, load.Config{Genesis: cluster.Genesis, Population: population,
			Ledger: cluster.Ledger, Sequencers: cluster.Sequencers, Verifiers: cluster.Verifiers,
			Rate: c.Rate, Duration: c.Duration, Started: func() { group.Go(read) }, Progress: c.Progress})
		if err != nil {
			return err
		}
		out.OpsPerS = loaded.OpsPerS
		return loaded.Err()
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(answers, func(a, b accountAnswer) int { return cmp.Compare(a.wait, b.wait) })
	last := len(answers) - 1 // the first read is always made
	out.ReadP50Ms, out.ReadP99Ms, out.ReadMaxMs = inMillis(answers[last/2].wait), inMillis(answers[last*99/100].wait), inMillis(answers[last].wait)
	c.Progress("Checking every answer against the opening balances and the posted trades and payments.")
	return out, out.check(cluster, population, answers)
}

// check works each account's balances out afresh, as far as each answer's block.
func (r *ReadsResult) check(cluster *devnet.Cluster, population *workload.Population, answers []accountAnswer) error {
	slices.SortFunc(answers, func(a, b accountAnswer) int { return cmp.Compare(a.height, b.height) })
	books := openBooks(cluster.Genesis, population)
	checkThrough := func(height uint64) {
		for ; len(answers) > 0 && answers[0].height <= height; answers = answers[1:] {
			r.Checked++
			if answers[0].owned != books.owned[answers[0].account] {
				r.Wrong++
			}
			if answers[0].stale {
				r.Stale++
			}
		}
	}
	http := call.NewClient()
	defer http.CloseIdleConnections()
	request := &api.WatchBlocksRequest{AfterHeight: new(uint64(0)), UntilHeight: max(1, answers[len(answers)-1].height)}
	feed, err := apiconnect.NewVerifierServiceClient(http, call.URL(cluster.Verifiers[0])).WatchBlocks(cluster.Context(), request)
	if err != nil {
		return err
	}
	defer feed.Close()
	for checkThrough(0); feed.Receive(); {
		if err := books.enter(feed.Msg().Events); err != nil {
			return err
		}
		if !feed.Msg().More {
			checkThrough(feed.Msg().Height)
		}
	}
	if feed.Err() == nil && r.Wrong+len(answers) > 0 {
		return fmt.Errorf("%d answers were wrong, and %d could not be checked", r.Wrong, len(answers))
	}
	return feed.Err()
}

// books has each opening account's balances, as the sum of their weights.
type books struct {
	markets []genesis.Market
	owned   []uint64
}

// weigh gives each asset an odd factor that looks random.
func weigh(asset uint32, amount uint64) uint64 {
	mixed := (uint64(asset) + 1) * 0x9e3779b97f4a7c15
	return (mixed ^ mixed>>29 | 1) * amount
}

func openBooks(g *genesis.Genesis, population *workload.Population) *books {
	b := &books{markets: g.Markets}
	for account := range population.Opening() {
		var owned uint64
		for _, holding := range account.Holdings {
			owned += weigh(uint32(holding.Asset), holding.Amount)
		}
		b.owned = append(b.owned, owned)
	}
	return b
}

func (b *books) add(account, weight uint64) {
	if account < uint64(len(b.owned)) {
		b.owned[account] += weight
	}
}

func (b *books) enter(encoded []byte) error {
	var events api.BlockEvents
	err := proto.Unmarshal(encoded, &events)
	for _, t := range events.Trades {
		m := b.markets[t.Market]
		bought := weigh(uint32(m.Base), t.Lots*m.Lot) - weigh(uint32(m.Quote), t.Lots*t.Price*m.Tick)
		if t.TakerSide == api.OrderSide_ORDER_SIDE_SELL {
			bought = -bought
		}
		b.add(t.Taker, bought-weigh(uint32(m.Quote), t.TakerFee))
		b.add(t.Maker, -bought-weigh(uint32(m.Quote), t.MakerFee))
	}
	for _, account := range events.Accounts {
		var own api.AccountEvents
		err = cmp.Or(err, proto.Unmarshal(account.Events, &own))
		for _, line := range own.Payments {
			b.add(account.Account, weigh(line.Asset, line.Credit-line.Debit))
		}
	}
	return err
}
