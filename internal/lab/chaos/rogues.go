package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell/quayside/internal/lab/rogue"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// dishonestFaults are never drawn, only named, since the first validators must then start as rogues.
func dishonestFaults() []fault {
	return []fault{
		{name: string(rogue.DoubleSigning), strike: lying(rogue.DoubleSigning, (*strike).doubleSigning)},
		{name: string(rogue.FalseReceipts), strike: lying(rogue.FalseReceipts, (*strike).falseReceipts)},
		{name: string(rogue.WrongAnswers), strike: lying(rogue.WrongAnswers, (*strike).wrongAnswers)},
		{name: string(rogue.HurriedBlocks), strike: lying(rogue.HurriedBlocks, (*strike).justWatch)},
		{name: string(rogue.StolenTurns), strike: lying(rogue.StolenTurns, (*strike).justWatch)},
		{name: badFramesFault, strike: (*strike).badFrames},
	}
}

// names reports whether the run was asked for a fault.
func (c *Config) names(fault string) bool {
	return slices.Contains(strings.Split(strings.Join(c.Faults, "+"), "+"), fault)
}

// corrupt makes a node's command that of a rogue, if the run needs it to be one.
func (r *run) corrupt(node *devnet.Node, cmd *exec.Cmd) {
	needed := slices.ContainsFunc(rogue.Lies(), func(lie rogue.Lie) bool { return r.names(string(lie)) })
	for place := range (r.Ledgers - 1) / 3 {
		if needed && node.Name == deploy.Ledger.Name(place) {
			cmd.Args[1] = "rogue"
		}
	}
}

// validators divides the ledger nodes.
func (s *strike) validators() (rogues, honest []*devnet.Node) {
	nodes, count := s.cluster.Of(deploy.Ledger), rogue.Count(s.cluster.Genesis)
	return nodes[:count], nodes[count:]
}

// lying has the rogues tell a lie while meanwhile runs, which is given a client of the honest validators alone.
func lying(lie rogue.Lie, meanwhile func(*strike, *ledgerclient.Client) error) func(*strike) error {
	return func(s *strike) error {
		rogues, _ := s.validators()
		honest, err := ledgerclient.New(s.cluster.Genesis, s.cluster.Ledger[len(rogues):])
		if err != nil {
			return err
		}
		defer honest.Close()
		for _, node := range rogues {
			if lie == rogue.WrongAnswers {
				defer s.record.Distrust(node.Address)()
			}
			if _, err := s.ask(http.MethodPut, node, lie.Path()); err != nil {
				return err
			}
		}
		err = meanwhile(s, honest)
		told := 0
		for _, node := range rogues {
			answer, failed := s.ask(http.MethodDelete, node, lie.Path())
			count, _ := strconv.Atoi(answer) // anything else counts for nothing
			told, err = told+count, errors.Join(err, failed)
		}
		if told == 0 {
			s.problem("%s was not exercised: no rogue told that lie", lie)
		}
		s.note = fmt.Sprintf("by %d of %d, %d times; %s", len(rogues), len(s.cluster.Ledger), told, s.note)
		return err
	}
}

// ask repeats a request until the node answers it, since another fault may have that node down.
func (s *strike) ask(method string, node *devnet.Node, path string) (answer string, _ error) {
	err := await(s.ctx, recoveryLimit, fmt.Sprintf("%s to answer %s %s", node.Name, method, path), func(ctx context.Context) bool {
		request, _ := http.NewRequestWithContext(ctx, method, serve.URL(node.Address)+path, nil) // the address is a running node's
		response, err := s.http.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		answer = string(body)
		return err == nil && response.StatusCode == http.StatusOK
	})
	return answer, err
}

// count adds up one of the ledger's metrics over the honest validators.
func (s *strike) count(metric string) (total float64, _ error) {
	line := regexp.MustCompile(`(?m)^quayside_ledger_` + regexp.QuoteMeta(metric) + ` (.*)$`)
	_, honest := s.validators()
	for _, node := range honest {
		page, err := s.ask(http.MethodGet, node, "/metrics")
		if err != nil {
			return 0, err
		}
		if found := line.FindStringSubmatch(page); found != nil {
			value, _ := strconv.ParseFloat(found[1], 64) // the node wrote it
			total += value
		}
	}
	return total, nil
}

// watch follows the honest validators while the fault lasts. It holds the ledger to its pace and its blocks to true dates.
func (s *strike) watch(honest *ledgerclient.Client) (report string) {
	const spare = 3 // blocks, for one that was late and is made up for, and for the two ends
	ctx, cancel := context.WithTimeout(s.ctx, s.hold)
	defer cancel()
	honest.Statuses(ctx)
	from, blocks, late := honest.Tip().Height, 0, 0
	_ = honest.Follow(ctx, from+1, func(b ledgerclient.Block) error { // it ends with the fault
		if blocks++; b.Record.Commit.Round > 0 {
			late++
		}
		if b.Time.After(time.Now()) {
			s.problem("block %d is dated %v ahead", b.Height, time.Until(b.Time))
		}
		return nil
	})
	due := s.hold.Seconds() / s.cluster.Genesis.BlockTime().Seconds()
	if float64(blocks) > 1.02*due+spare {
		s.problem("the ledger made %d blocks in the time of %.0f", blocks, due)
	}
	return fmt.Sprintf("%d blocks in the time of %.0f, %d after their first round", blocks, due, late)
}

// watchCounting is watch, and also returns by how much a metric grew.
func (s *strike) watchCounting(honest *ledgerclient.Client, metric string) (report string, grew float64, _ error) {
	before, err := s.count(metric)
	report = s.watch(honest)
	after, failed := s.count(metric)
	return report, after - before, errors.Join(err, failed)
}

func (s *strike) justWatch(honest *ledgerclient.Client) error {
	s.note = s.watch(honest)
	return nil
}

func (s *strike) doubleSigning(honest *ledgerclient.Client) error {
	report, seen, err := s.watchCounting(honest, "double_signs_total")
	if seen == 0 && err == nil {
		s.problem("no honest validator reported the double signatures")
	}
	s.note = fmt.Sprintf("honest nodes saw %.0f; %s", seen, report)
	return err
}

// falseReceipts also cuts the sequencers off from as many honest validators as there are rogues. So a chunk has
// a quorum's receipts while the fewest honest disks hold it, and the rest must find it among peers who lie.
func (s *strike) falseReceipts(honest *ledgerclient.Client) error {
	rogues, others := s.validators()
	starved := func(a, b string) bool {
		return strings.HasPrefix(a, string(deploy.Sequencer)) &&
			slices.ContainsFunc(others[:len(rogues)], func(n *devnet.Node) bool { return n.Name == b })
	}
	defer s.links.impose(harm{cut: true}, func(from, to string) bool { return starved(from, to) || starved(to, from) })()
	report, lacked, err := s.watchCounting(honest, "chunks_lacked_total")
	s.note = fmt.Sprintf("blocks named %.0f chunks that an honest node lacked; %s", lacked, report)
	return err
}

// wrongAnswers reads the ledger again and again as a new client would, which starts at any node.
func (s *strike) wrongAnswers(honest *ledgerclient.Client) error {
	report := make(chan string, 1)
	go func() { report <- s.watch(honest) }()
	reads := 0
	for ; len(report) == 0 && clock.Sleep(s.ctx, poll); reads++ {
		if err := s.readAfresh(honest); err != nil && s.ctx.Err() == nil {
			s.problem("a reader among lying validators: %v", err)
			break
		}
	}
	s.note = fmt.Sprintf("%d new readers were checked; %s", reads, <-report)
	return nil
}

func (s *strike) readAfresh(honest *ledgerclient.Client) error {
	ctx, cancel := context.WithTimeout(s.ctx, outageSeconds*time.Second)
	defer cancel()
	up, err := ledgerclient.New(s.cluster.Genesis, s.cluster.Ledger)
	if err != nil {
		return err
	}
	defer up.Close()
	up.Statuses(ctx)
	height := max(up.Tip().Height, 2) - 1
	block, blockErr := up.Block(ctx, height)
	want, wantErr := honest.Block(ctx, height)
	cursors, cursorsErr := up.Cursors(ctx)
	wantCursors, wantCursorsErr := honest.Cursors(ctx)
	wallet, walletErr := up.Account(ctx, keyfile.Public(s.cluster.Faucet))
	final, finalErr := up.FinalRoot(ctx)
	wantFinal, wantFinalErr := honest.FinalRoot(ctx)
	if err := errors.Join(blockErr, wantErr, cursorsErr, wantCursorsErr, walletErr, finalErr, wantFinalErr); err != nil {
		return err
	}
	block.Record.Commit = want.Record.Commit // nodes may hold different quorums' signatures
	switch {
	case !bytes.Equal(block.Encode(), want.Encode()):
		return fmt.Errorf("it took another block %d than the honest validators have", height)
	case cursors.Height >= rogue.Inflation || !bytes.Equal(cursors.Image, wantCursors.Image):
		return fmt.Errorf("it took the cursors {%v}", cursors)
	case wallet.Height >= rogue.Inflation:
		return fmt.Errorf("it took the account {%v}", wallet)
	case max(final.Batch, final.Height) >= rogue.Inflation || final.Batch == wantFinal.Batch && final.Final != wantFinal.Final:
		return fmt.Errorf("it took the final root %+v", final.Final)
	}
	return nil
}
