package operate

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

// prometheus is a real one, on the configuration that init wrote.
type prometheus struct {
	*site
	address string
	// delivered has the name of each alert that has reached the Alertmanager.
	delivered *sync.Map
}

func (s *site) monitor(watchers ...string) prometheus {
	for _, address := range watchers {
		s.shell(`echo '      - {targets: ["%s"], labels: {role: watcher, __scheme__: http}}' >>cluster/prometheus.yml`, address)
	}
	p := prometheus{s, s.freeAddress(), new(sync.Map)}
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []struct{ Labels map[string]string }
		if json.NewDecoder(r.Body).Decode(&alerts) == nil {
			for _, alert := range alerts {
				p.delivered.Store(alert.Labels["alertname"], true)
			}
		}
	}))
	s.t.Cleanup(alertmanager.Close)
	s.shell(`echo '- targets: ["%s"]' >cluster/alertmanagers.yml`, alertmanager.Listener.Addr())
	s.shell("promtool check config cluster/prometheus.yml")
	s.hear(s.spawn("prometheus", "--config.file=cluster/prometheus.yml", "--storage.tsdb.path=series", "--web.listen-address="+p.address), "Server is ready")
	return p
}

// query returns one label of each series that an expression gives.
func (p prometheus) query(label, expression string) (values []string) {
	p.t.Helper()
	request, err := http.NewRequestWithContext(p.ctx, http.MethodGet, "http://"+p.address+"/api/v1/query?query="+url.QueryEscape(expression), nil)
	require.NoError(p.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(p.t, err)
	defer response.Body.Close()
	require.Equal(p.t, http.StatusOK, response.StatusCode, expression)
	var answer struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	require.NoError(p.t, json.NewDecoder(response.Body).Decode(&answer))
	for _, series := range answer.Data.Result {
		values = append(values, series.Metric[label])
	}
	return values
}

// fired returns every alert that has fired so far.
func (p prometheus) fired() []string {
	return p.query("alertname", `count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[1h]))`)
}

func (p prometheus) expect(alerts ...string) {
	p.t.Helper()
	for _, alert := range alerts {
		p.until(alert+" fires", func() bool { return slices.Contains(p.fired(), alert) })
		p.until(alert+" is delivered", func() bool {
			_, ok := p.delivered.Load(alert)
			return ok
		})
	}
}

func TestWatchersAndAlerts(t *testing.T) {
	devnettest.Parallel(t)
	if _, err := exec.LookPath("prometheus"); err != nil && os.Getenv("CI") == "" {
		t.Skip("prometheus is not installed, so the alert rules are not tested")
	}
	s := foundWith(t, []string{"--gateways", hosts(t, 1)}, 1)
	traffic := s.pay()
	address, err := genesis.ParseAddress(s.run("key", "new", "outsider.key"))
	require.NoError(t, err)
	require.NoError(t, s.client.LedgerSend(s.ctx, s.Faucet, address, usd, s.Genesis.Game.MinBond+100))
	watcher, watcherAt := s.watch("watcher")
	challenger, challengerAt := s.watch("challenger", "--key", "outsider.key")
	s.refuses("choose another --dir", "watch", "--network", "cluster", "--dir", "machines/verifier0", "--listen", s.freeAddress())
	s.refuses("choose another --listen", "watch", "--network", "cluster", "--listen", watcherAt)
	p := s.monitor(watcherAt, challengerAt)

	t.Log("a healthy run is quiet")
	s.hear(watcher, "is valid, and final")
	s.until("every node has been scraped for longer than an alert waits", func() bool {
		return len(p.query("instance", "sum_over_time(up[1h]) >= 10")) == len(s.Nodes)+2
	})
	require.Empty(t, p.fired())
	rules, err := os.ReadFile(s.path("cluster", "alerts.yml"))
	require.NoError(t, err)
	for _, series := range regexp.MustCompile(`quayside_\w+(\{.*?\})?`).FindAllString(string(rules), -1) {
		require.NotEmpty(t, p.query("instance", series), "a rule reads %s, which no node has", series)
	}
	p.checkDashboard()

	t.Log("the outsider's challenger wins alone, against ten times its money")
	s.node("verifier0").Stop()
	s.status(7, "Nobody here backs true roots", "Start verifier0")
	s.beatLiar(s.reader(watcherAt, 0), "--count", "5", "--richer", "5")
	s.hear(watcher, "is invalid, and removed")
	s.hear(challenger, "is invalid, and removed")
	s.hear(challenger, "is valid, and final")
	require.NoDirExists(t, s.path("challenger", "data", "history"), "a challenger keeps none by default")
	require.DirExists(t, s.path("watcher", "data", "history"))
	require.Contains(t, s.run("dispute", "show", "--network", "watcher"), "forfeited", "the watcher's folder is a network")
	s.run("send", "--network", "watcher", "--key", "outsider.key", "--to", address.Checksummed(), "0.01", "USD")
	s.refuses("no stake was locked", "liar", "halt", "--batch", "1")
	p.expect("InvalidRoot", "NodeDown", "RoleDown")
	require.NotContains(t, p.fired(), "FalseRootFinal")
	require.Contains(t, p.query("instance", `quayside_verifier_alerts_raised_total{name="invalid_root"} > 0`), challengerAt)
	s.start(s.node("verifier0"))
	s.settle()
	traffic.finish()

	t.Log("with no challenger, the watcher warns before a false root is final")
	challenger.stop()
	require.Zero(t, challenger.cmd.ProcessState.ExitCode())
	s.pay()
	s.node("verifier0").Stop()
	s.refuses("the liars got away with it", "liar", "first-step")
	p.expect("SafetyLow", "FalseRootFinal")
	s.hear(watcher, "is invalid, and final")
	warning := regexp.MustCompile(`(?s)could be final in [1-9]\d* blocks" alert=low_safety.*a false root is final`)
	require.Regexp(t, warning, watcher.output())
}

// These are the alerts that no short run of real nodes can raise, or miss by chance.
func TestAlertsOnMadeUpSeries(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil && os.Getenv("CI") == "" {
		t.Skip("promtool is not installed, so the alert rules are not tested")
	}
	out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/brief-duel.yml", "testdata/slow-troubles.yml").CombinedOutput()
	require.NoError(t, err, "%s", out)
}

func TestStatusNamesWhatIsStuck(t *testing.T) {
	devnettest.Parallel(t)
	if _, err := exec.LookPath("prometheus"); err != nil && os.Getenv("CI") == "" {
		t.Skip("prometheus is not installed, so the alert rules are not tested")
	}
	s := found(t, 1)
	traffic, p := s.pay(), s.monitor()
	s.status(0, "is healthy", "leader", "challenger")

	s.node("ledger1").Pause()
	s.status(6, "ledger1: no answer in time")
	s.node("ledger3").Kill()
	s.status(7, "3 validators are up, and a block needs 4. Start ledger1, ledger3.")
	p.expect("LedgerHalted", "NoSequencer", "VerifierBehind", "SafetyLow")
	s.node("ledger1").Resume()
	s.start(s.node("ledger3"))
	s.settle()

	s.node("sequencer0").Kill()
	s.node("sequencer2").Kill()
	s.status(7, "No transaction is accepted", "Start sequencer0, sequencer2.")
	s.start(s.Nodes...)
	s.settle()
	traffic.finish()
}
