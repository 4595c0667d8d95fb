package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/lab/audience"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// FeedsConfig describes a run of [Feeds].
type FeedsConfig struct {
	Connections, Books, BooksEach int
	Pace                          string
	Accounts                      int
	Rate                          float64
	Duration                      time.Duration
	// AfterKill, unless it is 0, is how long the load goes on once the relay has been killed.
	AfterKill time.Duration
	// Cold kills the other relay too, for two blocks, so that it must get what each reader has missed from the verifier.
	Cold bool
	Seed uint64

	Ledgers      int
	BlockTime    time.Duration
	RelayCPUs    string // as taskset takes them
	RelayProfile string // a file
	Binary       string // the quayside command; by default, this process's own
	Progress     func(format string, args ...any)
}

// FeedsResult is what [Feeds] measured.
type FeedsResult struct {
	Seed                uint64  `json:"seed"`
	Connections         int     `json:"connections"`
	OpsPerS             float64 `json:"ops_per_s"`
	MessagesPerS        float64 `json:"messages_per_s"`
	DeliveryP50Ms       float64 `json:"delivery_p50_ms"`
	DeliveryP99Ms       float64 `json:"delivery_p99_ms"`
	DeliveryMaxMs       float64 `json:"delivery_max_ms"`
	WriteP99Ms          float64 `json:"write_p99_ms"` // a bound, by the relay's own count, which leaves out the readers' time
	OrderToBookP50Ms    float64 `json:"order_to_book_p50_ms"`
	OrderToBookP99Ms    float64 `json:"order_to_book_p99_ms"`
	OrderToReceiptP50Ms float64 `json:"order_to_receipt_p50_ms"`
	OrderToReceiptP99Ms float64 `json:"order_to_receipt_p99_ms"`
	RelayPeakRSSMB      int64   `json:"relay_peak_rss_mb"`
	RelayCores          float64 `json:"relay_cores"` // busy, on average
	Reconnects          int64   `json:"reconnects"`  // before any kill
	ResumeS             float64 `json:"resume_s,omitempty"`
	EventsChecked       uint64  `json:"events_checked"`
	Gaps                int64   `json:"gaps"`
	Wrong               int64   `json:"wrong"`
}

func (r *FeedsResult) String() string {
	text := fmt.Sprintf("%d connections got %.0f messages a second, at %.0f operations a second\n", r.Connections, r.MessagesPerS, r.OpsPerS) +
		fmt.Sprintf("from the relay's source to a reader: %.1f ms at the median, %.1f ms at p99, %.1f ms at most\n", r.DeliveryP50Ms, r.DeliveryP99Ms, r.DeliveryMaxMs) +
		fmt.Sprintf("from sending an order to another client's book: %.1f ms at the median, %.1f ms at p99\n", r.OrderToBookP50Ms, r.OrderToBookP99Ms) +
		fmt.Sprintf("and to its receipt: %.1f ms at the median, %.1f ms at p99\n", r.OrderToReceiptP50Ms, r.OrderToReceiptP99Ms) +
		fmt.Sprintf("the relay held %d MB and kept %.1f cores busy; 99%% of its writes left within %.0f ms; readers reconnected %d times\n",
			r.RelayPeakRSSMB, r.RelayCores, r.WriteP99Ms, r.Reconnects)
	if r.ResumeS > 0 {
		text += fmt.Sprintf("once it was killed, all had resumed on another in %.1f s\n", r.ResumeS)
	}
	return text + fmt.Sprintf("%d events checked: %d gaps, %d wrong", r.EventsChecked, r.Gaps, r.Wrong)
}

type feedsRun struct {
	FeedsConfig
	cluster    *devnet.Cluster
	population *workload.Population
	users      *client.Client
	readers    *audience.Audience
	result     FeedsResult
}

// Feeds puts a relay in front of a loaded cluster, and reads it on many connections. If there are figures it returns them, even beside an error.
func Feeds(ctx context.Context, c FeedsConfig) (*FeedsResult, error) {
	if markets := len(workload.Markets()); c.Books < 0 || c.Books > c.Connections || c.Connections < 1 || c.Connections >= c.Accounts ||
		c.BooksEach < 1 || c.BooksEach > markets || c.AfterKill < 0 || c.Ledgers < 1 {
		return nil, fmt.Errorf("a run needs a ledger node, more accounts than connections, no more books than connections, and 1 to %d books each", markets)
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
	r := &feedsRun{FeedsConfig: c, population: workload.NewPopulation(c.Seed, c.Accounts), result: FeedsResult{Seed: c.Seed, Connections: c.Connections}}
	r.cluster, err = devnet.Start(ctx, devnet.Options{Dir: dir, Binary: c.Binary, Ledgers: c.Ledgers, Verifiers: 1, Relays: 1 + int(min(1, c.AfterKill)),
		Genesis: load.Genesis(c.BlockTime), Accounts: r.population.Opening(), Command: c.place})
	if err != nil {
		return nil, err
	}
	defer r.cluster.Close()
	r.users, err = client.New(r.cluster.Network)
	if err != nil {
		return nil, err
	}
	defer r.users.Close()
	if err := r.run(r.cluster.Context()); err != nil {
		return nil, cmp.Or(context.Cause(r.cluster.Context()), err)
	}
	r.result.RelayPeakRSSMB = r.cluster.Of(deploy.Relay)[0].PeakRSS() >> 20
	r.result.Gaps, r.result.Wrong = r.readers.Gaps.Load(), r.readers.Wrong.Load()
	return &r.result, r.readers.Err()
}

func (c FeedsConfig) place(node *devnet.Node, cmd *exec.Cmd) {
	lowerVerifiers(node, cmd)
	if node.Name == deploy.Relay.Name(0) && c.RelayProfile != "" {
		cmd.Args = append(cmd.Args, "--profile", c.RelayProfile)
	}
	if node.Role == deploy.Relay && c.RelayCPUs != "" {
		cmd.Args = append([]string{"taskset", "-c", c.RelayCPUs}, cmd.Args...)
		cmd.Path, cmd.Err = exec.LookPath("taskset")
	}
}

func (r *feedsRun) run(ctx context.Context) error {
	http := call.NewClient()
	defer http.CloseIdleConnections()
	relay, err := apiconnect.NewRelayServiceClient(http, call.URL(r.cluster.Relays[0])).GetRelayStatus(ctx, new(api.GetRelayStatusRequest))
	if err != nil {
		return err
	}
	if int(relay.MaxConnections) <= r.Connections {
		return fmt.Errorf("the relay takes %d connections, with this machine's limit on open files; raise that, or give fewer --connections", relay.MaxConnections-1)
	}
	r.Progress("Opening %d connections.", r.Connections)
	r.readers = audience.Start(ctx, audience.Config{Relays: r.cluster.Relays, Accounts: r.population.Busiest(r.Connections),
		Markets: len(workload.Markets()), Books: r.Books, BooksEach: r.BooksEach, Pace: r.Pace})
	defer r.readers.Stop()
	if err := r.readers.AwaitSeated(ctx, 0); err != nil {
		return err
	}
	ended, err := r.drive(ctx)
	if err != nil {
		return err
	}
	r.Progress("Checking what every reader was told against the verifier.")
	verifier := apiconnect.NewVerifierServiceClient(http, call.URL(r.cluster.Verifiers[0]))
	r.result.EventsChecked, err = r.readers.Check(ctx, verifier, relay.Height, ended)
	return err
}

// drive runs the load, and returns a block by which all of it is posted.
func (r *feedsRun) drive(ctx context.Context) (ended uint64, _ error) {
	signer, err := r.users.Signer(ctx, r.population.PrivateKey(0))
	if err != nil {
		return 0, err
	}
	group, loading := errgroup.WithContext(ctx)
	started := func() {
		r.Progress("Offering %.0f operations a second for %v.", r.Rate, r.Duration+r.AfterKill)
		group.Go(func() error { return r.measure(loading, signer) })
	}
	group.Go(func() error {
		loaded, err := load.Run(loading, load.Config{Genesis: r.cluster.Genesis, Population: r.population, Reserved: 1,
			Ledger: r.cluster.Ledger, Sequencers: r.cluster.Sequencers, Verifiers: r.cluster.Verifiers,
			Rate: r.Rate, Duration: r.Duration + r.AfterKill, Started: started, Progress: r.Progress})
		if err != nil {
			return err
		}
		r.result.OpsPerS = loaded.OpsPerS
		return loaded.Err()
	})
	if err := group.Wait(); err != nil {
		return 0, err
	}
	last, err := signer.Do(ctx, client.CancelAll(0))
	return last.GetHeight(), err
}

func (r *feedsRun) measure(ctx context.Context, signer *client.Signer) error {
	relay, out := r.cluster.Of(deploy.Relay)[0], &r.result
	var probing errgroup.Group
	probing.Go(func() error { return r.probe(ctx, signer) })
	busy := cpuSeconds(relay)
	before, _ := scrape(ctx, relay.Address, delayMetric) // a relay that does not answer fails the run anyway
	delivered := r.readers.Measure(ctx, r.Duration)
	after, _ := scrape(ctx, relay.Address, delayMetric)
	out.RelayCores, out.WriteP99Ms = (cpuSeconds(relay)-busy)/r.Duration.Seconds(), 1000*min(p99Bound(before, after), r.Duration.Seconds())
	out.MessagesPerS = float64(delivered.Updates) / r.Duration.Seconds()
	out.DeliveryP50Ms, out.DeliveryP99Ms, out.DeliveryMaxMs = inMillis(delivered.P50), inMillis(delivered.P99), inMillis(delivered.Max)
	out.Reconnects = r.readers.Reconnects.Load()
	if err := probing.Wait(); err != nil || r.AfterKill == 0 {
		return errors.Join(err, ctx.Err())
	}
	r.Progress("Killing the relay.")
	killed := time.Now()
	relay.Kill()
	if err := r.chill(ctx, r.cluster.Of(deploy.Relay)[1]); err != nil {
		return err
	}
	err := r.readers.AwaitSeated(ctx, 1)
	out.ResumeS = time.Since(killed).Seconds()
	return err
}

func (r *feedsRun) chill(ctx context.Context, other *devnet.Node) error {
	if !r.Cold {
		return nil
	}
	other.Kill()
	clock.Sleep(ctx, 2*r.BlockTime)
	return other.Start()
}

func inMillis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// cpuSeconds returns 0 on a system that has no /proc.
func cpuSeconds(node *devnet.Node) float64 {
	process, err := procfs.NewProc(node.PID())
	if err != nil {
		return 0
	}
	stat, _ := process.Stat() // likewise
	return stat.CPUTime()
}

var delayMetric = regexp.MustCompile(`(?m)^quayside_relay_write_delay_seconds_bucket\{le="(\S+)"\} (\S+)$`)

// p99Bound returns the lowest bucket that has 99% of what a histogram gained between two readings.
func p99Bound(from, to [][]float64) (bound float64) {
	last := min(len(from), len(to)) - 1
	for i := last; i >= 0 && to[i][1]-from[i][1] >= 0.99*(to[last][1]-from[last][1]); i-- {
		bound = to[i][0]
	}
	return bound
}
