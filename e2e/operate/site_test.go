// Package operate follows docs/operators/operating.md and docs/watchers/watching.md on real
// clusters, with the commands that they give, while clients send payments.
package operate

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/ops/health"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	patience  = 10 * time.Minute
	blockTime = 150 * time.Millisecond
	loadSeed  = 7
	// A short window, and a cover that five liars get halfway through.
	parameters = "game.window=120,game.clock=100"
)

// site is a cluster that init founded, with TLS. Its commands run in a folder
// where "cluster" is what init wrote, and "machines" holds the copies that run.
type site struct {
	*devnet.Cluster
	t      *testing.T
	ctx    context.Context
	dir    string
	binary string
	client *client.Client

	installed sync.Map // by node, a binary that replaces the first
}

func found(t *testing.T, verifiers int, more ...string) *site {
	t.Helper()
	return foundWith(t, nil, verifiers, more...)
}

// foundWith is found with more flags for init.
func foundWith(t *testing.T, flags []string, verifiers int, more ...string) *site {
	t.Helper()
	return foundSplit(t, append([]string{"--no-split"}, flags...), verifiers, more...)
}

// foundSplit leaves init its default of a challenger beside each verifier. Otherwise verifiers hold the stakes, as in earlier releases' homes.
func foundSplit(t *testing.T, flags []string, verifiers int, more ...string) *site {
	t.Helper()
	s := &site{t: t, ctx: t.Context(), dir: t.TempDir(), binary: devnettest.Binary(t)}
	usual := []string{"init", "cluster", "--ledger", hosts(t, 5), "--sequencers", hosts(t, 3), "--verifiers", hosts(t, verifiers),
		"--block-time", blockTime.String(), "--set", strings.Join(append(more, parameters), ","), "--load-accounts", "100", "--seed", fmt.Sprint(loadSeed)}
	s.run(append(usual, flags...)...)
	s.shell("cp -a cluster machines")
	s.Cluster = devnettest.Start(t, patience, devnet.Options{Dir: s.path("machines"), Binary: s.binary, Command: func(n *devnet.Node, cmd *exec.Cmd) {
		if binary, ok := s.installed.Load(n.Name); ok {
			cmd.Path = binary.(string)
		}
	}})
	s.ctx, s.client = s.Context(), s.dial()
	s.settle()
	return s
}

// hosts returns addresses at which both the port and the next are free.
func hosts(t *testing.T, count int) string {
	var list []string
	for len(list) < count {
		address, err := serve.FreeAddress()
		require.NoError(t, err)
		next, err := net.ResolveUDPAddr("udp", address)
		require.NoError(t, err)
		next.Port++
		claim, err := net.ListenUDP("udp", next) // as FreeAddress reserves its own
		if err != nil {
			continue
		}
		t.Cleanup(func() { _ = claim.Close() })
		if listener, err := net.Listen("tcp", next.String()); err == nil && listener.Close() == nil {
			list = append(list, address)
		}
	}
	return strings.Join(list, ",")
}

func (s *site) path(parts ...string) string { return filepath.Join(s.dir, filepath.Join(parts...)) }

func (s *site) dial() *client.Client {
	c, err := client.Open(s.path("cluster"))
	require.NoError(s.t, err)
	s.t.Cleanup(c.Close)
	return c
}

func (s *site) node(name string) *devnet.Node {
	for _, n := range s.Nodes {
		if n.Name == name {
			return n
		}
	}
	panic("no node " + name)
}

func (s *site) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.ctx, program, args...)
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), "QUAYSIDE_NETWORK=cluster")
	return cmd
}

// try runs quayside, and returns its two outputs and its exit code.
func (s *site) try(args ...string) (stdout, stderr string, code int) {
	s.t.Helper()
	var out, errs bytes.Buffer
	cmd := s.command(s.binary, args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	_ = cmd.Run() // the exit code has the result
	require.NoError(s.t, context.Cause(s.ctx), "quayside %s\n%s%s", args, &out, &errs)
	return out.String(), errs.String(), cmd.ProcessState.ExitCode()
}

func (s *site) run(args ...string) string {
	s.t.Helper()
	stdout, stderr, code := s.try(args...)
	require.Zero(s.t, code, "quayside %s\n%s%s", args, stdout, stderr)
	return strings.TrimSpace(stdout)
}

func (s *site) refuses(cause string, args ...string) {
	s.t.Helper()
	_, stderr, code := s.try(args...)
	require.NotZero(s.t, code, "quayside %s", args)
	require.Contains(s.t, stderr, cause)
}

func (s *site) shell(format string, args ...any) {
	s.t.Helper()
	output, err := s.command("sh", "-ec", fmt.Sprintf(format, args...)).CombinedOutput()
	require.NoError(s.t, err, "%s", output)
}

func decode[T any](t *testing.T, output string) (value T) {
	t.Helper()
	lines := strings.Split(strings.TrimSpace(output), "\n")
	require.NoError(t, json.Unmarshal([]byte(lines[len(lines)-1]), &value), output)
	return value
}

// settle is the wait between the steps of a procedure.
func (s *site) settle() health.Report {
	s.t.Helper()
	return decode[health.Report](s.t, s.run("status", "--json", "--wait", "3m"))
}

// status waits until status exits with code and says all of the texts.
func (s *site) status(code int, texts ...string) {
	s.t.Helper()
	var screen string
	defer func() { s.t.Log(screen) }()
	s.until(fmt.Sprintf("status exits with %d and says %q", code, texts), func() bool {
		var got int
		screen, _, got = s.try("status")
		for _, text := range texts {
			if !strings.Contains(screen, text) {
				return false
			}
		}
		return got == code
	})
}

func (s *site) until(what string, done func() bool) {
	s.t.Helper()
	for !done() {
		require.NoError(s.t, context.Cause(s.ctx), "waiting until %s", what)
		time.Sleep(blockTime)
	}
}

func (s *site) start(nodes ...*devnet.Node) {
	s.t.Helper()
	for _, n := range nodes {
		require.NoError(s.t, n.Start())
	}
}

func (s *site) restart(n *devnet.Node) {
	s.t.Helper()
	n.Stop()
	s.start(n)
	s.settle()
}

// decree has four of the five validators vote on copies of a draft, and sends them.
func (s *site) decree(draft string) {
	s.t.Helper()
	send := []string{"decree", "send"}
	for i := range s.Genesis.Quorum() {
		if i > 0 {
			s.refuses(fmt.Sprintf("has %d votes, and needs 4", i), send...)
		}
		name := fmt.Sprint("ledger", i)
		s.shell("cp %s %s.json", draft, name)
		s.run("decree", "vote", name+".json", "--home", s.node(name).Home)
		send = append(send, name+".json")
	}
	s.run(send...)
	s.run(send...)
}

// process is a program that runs beside the cluster.
type process struct {
	log    string
	exited chan struct{}
	cmd    *exec.Cmd
}

func (s *site) spawn(program string, args ...string) *process {
	s.t.Helper()
	log, err := os.CreateTemp(s.dir, "*.log")
	require.NoError(s.t, err)
	defer log.Close()
	p := &process{log: log.Name(), exited: make(chan struct{}), cmd: s.command(program, args...)}
	p.cmd.Stdout, p.cmd.Stderr = log, log
	require.NoError(s.t, p.cmd.Start())
	go func() {
		_ = p.cmd.Wait() // ProcessState has the result
		close(p.exited)
	}()
	s.t.Cleanup(func() {
		if p.stop(); s.t.Failed() {
			output := p.output()
			s.t.Logf("%s ends:\n%s", p.cmd, output[max(0, len(output)-3000):])
		}
	})
	return p
}

func (p *process) stop() {
	_ = p.cmd.Process.Signal(os.Interrupt) // it may have exited
	<-p.exited
}

func (p *process) output() string {
	text, _ := os.ReadFile(p.log) // a log that is gone says nothing
	return string(text)
}

func (s *site) hear(p *process, text string) {
	s.t.Helper()
	s.until(fmt.Sprintf("%s says %q", p.cmd, text), func() bool { return strings.Contains(p.output(), text) })
}

func (s *site) freeAddress() string {
	address, err := serve.FreeAddress()
	require.NoError(s.t, err)
	return address
}

// get returns the status of a GET at a node's client port.
func (s *site) get(address, path string) int {
	s.t.Helper()
	nodes := serve.NewClient()
	defer nodes.CloseIdleConnections()
	request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, serve.URL(address)+path, nil)
	require.NoError(s.t, err)
	response, err := nodes.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

// watch starts a watcher as an outsider would, and returns it with its address.
func (s *site) watch(dir string, flags ...string) (*process, string) {
	s.t.Helper()
	address := s.freeAddress()
	p := s.spawn(s.binary, append([]string{
		"watch", "--genesis", "cluster/genesis.json", "--ledger", strings.Join(s.Ledger, ","), "--dir", dir, "--listen", address,
	}, flags...)...)
	s.hear(p, "In step with the ledger")
	return p, address
}

// beatLiar has a liar lose by a step proof, on a fresh batch.
func (s *site) beatLiar(reader *client.Client, flags ...string) *api.GetDisputeResponse {
	s.t.Helper()
	report := decode[liar.Report](s.t, s.run(append([]string{"liar", "heaviest-frame", "--json", "--seed", "1"}, flags...)...))
	require.Positive(s.t, report.Admitted)
	require.Equal(s.t, report.Admitted, report.Removed)
	var dispute *api.GetDisputeResponse
	s.until("the verifier has seen the decision", func() bool {
		var err error
		dispute, err = reader.Dispute(s.ctx, report.Claims[0].Batch)
		require.NoError(s.t, err)
		return dispute.Batch.FinalRoot != ""
	})
	require.Equal(s.t, dispute.Batch.TrueRoot, dispute.Batch.FinalRoot)
	require.Positive(s.t, dispute.StepProofs)
	return dispute
}
