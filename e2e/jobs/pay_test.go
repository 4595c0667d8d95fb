package jobs

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const heading = "account,amount,asset,reference\n"

func payees() int { return sized(5_000, 500_000) }

// payroll returns a row for each payee, of base cents and a few more, and what each is owed.
func payroll(base int) (rows []string, owed map[uint64]uint64) {
	owed = map[uint64]uint64{}
	for i := range payees() {
		account, cents := firstPayee+i, base+i%97
		rows = append(rows, fmt.Sprintf("%d,%d.%02d,USD,=invoice %d-%d\n", account, cents/100, cents%100, base, i))
		owed[uint64(account)] = uint64(cents)
	}
	return rows, owed
}

// wantPaidOnce compares what the house has paid to payees since a transaction with what was owed.
func (w *world) wantPaidOnce(t *testing.T, since uint64, owed map[uint64]uint64) {
	t.Helper()
	w.sync(t)
	paid := map[uint64]uint64{}
	for page, err := range w.Statement(w.ctx, house, &since) {
		check(t, err)
		for _, line := range page.Lines {
			if line.GetCounterparty() >= firstPayee {
				paid[line.GetCounterparty()] += line.Debit
			}
		}
	}
	for account, cents := range owed {
		if paid[account] != cents {
			t.Fatalf("account %d was paid %d cents, and was owed %d", account, paid[account], cents)
		}
	}
	if len(paid) != len(owed) {
		t.Errorf("%d accounts were paid, want %d", len(paid), len(owed))
	}
}

func (w *world) now(t *testing.T) uint64 {
	w.sync(t)
	return must(w.Position(w.ctx))(t).Transactions
}

func (w *world) clearingHouse(t *testing.T) {
	since := w.now(t)
	rows, owed := payroll(1000)
	w.write(t, "march.csv", heading+strings.Join(rows, ""))
	w.run(t, 0, "pay --key 3.key march.csv --check", "is good")
	done := timed(t, fmt.Sprintf("pay %d rows", len(rows)))
	w.run(t, 0, "pay --key 3.key march.csv")
	done()
	done = timed(t, "pay the same file again")
	if result := w.json(t, "pay --key 3.key march.csv"); result["paid_before"] != float64(len(rows)) {
		t.Errorf("the second run says %v", result)
	}
	done()
	w.wantPaidOnce(t, since, owed)
	w.wantBalance(t, firstPayee, opening+1000)
	results := w.read(t, "march.results.csv")
	if strings.Count(results, ",paid,") != len(rows) || !strings.Contains(results, "\n2,5,USD,10.00,'=invoice 1000-0,paid,,") {
		t.Errorf("the results begin\n%.400s", results)
	}
}

func (w *world) badFiles(t *testing.T) {
	since := w.now(t)
	const good = "10,1.11,USD,a\n11,2.22,USD,b\n"
	pay := func(code int, name, rows string, wants ...string) {
		t.Helper()
		w.write(t, name, heading+rows)
		w.run(t, code, "pay --key 3.key "+name, wants...)
	}
	pay(2, "bad.csv", good+"12,1.250,USD,c\n12,1,250.50,USD,c\n", "row 4", "ambiguous", "row 5", "quotes")
	pay(2, "bad.csv", good+"99999999,1,USD,c\n", "row 4: there is no account 99999999W")
	pay(2, "bad.csv", good+"12,9000000000,USD,c\n", "available")
	pay(2, "bad.csv", good+good, "repeats row 2")
	w.run(t, 2, "pay --key 3.key bad.csv --results bad.csv", "overwritten")

	pay(0, "april.csv", good)
	pay(2, "april.csv", "10,1.12,USD,a\n11,2.22,USD,b\n", `row 2: "a" has paid 1.11 USD to account 10N`)
	pay(0, "april.csv", "12,3.33,USD,c\n11,2.22,USD,b\n10,1.11,USD,a\n10,0.01,USD,d\n", "4 of 4 rows are paid, 2 of them before")
	pay(0, "renamed.csv", good, "2 of 2 rows are paid, 2 of them before")
	pay(2, "renamed.csv", "10,1.12,USD,a\n", `row 2: "a" has paid 1.11 USD to account 10N`)
	pay(2, "renamed.csv", "13,1.11,USD,a\n", "has paid that amount to another account")
	w.write(t, "renamed.csv", heading+good)
	w.run(t, 0, "pay --key 3.key renamed.csv --journal april.journal", "2 of them before")
	w.run(t, 2, "pay --key 2.key april.csv", "journal of account 3E")
	w.wantPaidOnce(t, since, map[uint64]uint64{10: 112, 11: 222, 12: 333})
}

// copiedPayments runs one file twice at once, from copies that share no lock or journal.
func (w *world) copiedPayments(t *testing.T) {
	since := w.now(t)
	var runs []*exec.Cmd
	for _, name := range []string{"here", "there"} {
		check(t, os.WriteFile(filepath.Join(w.dir, name+".key"), []byte(w.read(t, "3.key")), 0o600))
		w.write(t, name+".csv", heading+"10,8.71,USD,copy a\n11,8.72,USD,copy b\n")
		runs = append(runs, w.command(fmt.Sprintf("pay --key %s.key %[1]s.csv", name)))
	}
	for _, run := range runs {
		check(t, run.Start())
	}
	for _, run := range runs {
		if err := run.Wait(); err != nil {
			t.Error(err)
		}
	}
	w.wantPaidOnce(t, since, map[uint64]uint64{10: 871, 11: 872})
}

// rewrittenPayments holds one run's transaction up while another pays its rows, as a spreadsheet has saved them.
func (w *world) rewrittenPayments(t *testing.T) { // PA722
	w.run(t, 0, "key add --key 3.key --full-rights "+w.run(t, 0, "key new desk.key"))
	second, since := " --key desk.key --account 3", w.now(t)
	w.write(t, "issued.csv", heading+"10,8.81,USD,2031-03\n11,8.82,USD,4000123412341234\n12,8.83,USD,2031-04-15\n")
	w.write(t, "exported.csv", heading+"10,8.81,USD,Mar-31\n11,8.82,USD,4000123412341230\n12,8.83,USD,5/15/2031\n12,8.83,USD,6/15/2031\n")
	link, network := w.detour(t)
	held := w.command("pay issued.csv" + second + network)
	check(t, held.Start())
	select {
	case <-link.held:
	case <-w.ctx.Done():
	}
	w.run(t, 0, "pay --key 3.key exported.csv")
	close(link.open)
	_ = held.Wait()
	require.Equal(t, 4, held.ProcessState.ExitCode())
	w.write(t, "issued.csv", heading+"12,8.83,USD,2031-04-15\n") // it is another invoice, and raises no doubt
	w.run(t, 0, "pay issued.csv"+second)
	w.sync(t)
	var paid []string
	for page, err := range w.Statement(w.ctx, house, &since) {
		check(t, err)
		for _, line := range page.Lines {
			if line.Reference != "" {
				paid = append(paid, line.Reference)
			}
		}
	}
	require.Equal(t, []string{"Mar-31", "4000123412341230", "5/15/2031", "6/15/2031", "2031-04-15"}, paid)
}

// interruptedPayments kills the command just after it has written its journal, and
// at other times. Between runs the file is shuffled, its key is used, and a sequencer dies.
func (w *world) interruptedPayments(t *testing.T) {
	since, random := w.now(t), rand.New(rand.NewPCG(1, 2))
	rows, owed := payroll(2000)
	const rounds = 6
	sequencers := w.cluster.Of(deploy.Sequencer)
	for round := range rounds {
		some := slices.Clone(rows[:len(rows)*(round+1)/rounds])
		random.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
		w.write(t, "may.csv", heading+strings.Join(some, ""))
		journal := func() (size int64) {
			if info, err := os.Stat(filepath.Join(w.dir, "may.journal")); err == nil {
				size = info.Size()
			}
			return size
		}
		before, cmd := journal(), w.command("pay --key 3.key may.csv")
		check(t, cmd.Start())
		ended := make(chan error, 1)
		go func() { ended <- cmd.Wait() }()
		for journal() < before+int64(len(rows)/rounds) && len(ended) == 0 {
			time.Sleep(50 * time.Microsecond)
		}
		time.Sleep(time.Duration(round*round) * time.Millisecond)
		_ = cmd.Process.Kill()
		if err := <-ended; cmd.ProcessState.ExitCode() > 0 {
			t.Fatalf("round %d: %v", round, err)
		}
		if round%2 == 0 {
			must(w.signer(t, house).Do(w.ctx, client.Transfer(carrier, usd, 1)))(t)
		} else {
			node := sequencers[round/2]
			node.Kill()
			check(t, node.Start())
			check(t, w.cluster.WaitReady(w.ctx))
		}
	}
	// The last run also races another program for the key's numbers.
	rival, ended := w.signer(t, house), make(chan string)
	go func() { ended <- w.run(t, 0, "pay --key 3.key may.csv") }()
	for range 5 {
		must(rival.Do(w.ctx, client.Transfer(carrier, usd, 2)))(t)
	}
	t.Log(<-ended)
	w.wantPaidOnce(t, since, owed)
}

// slowLink stands for a sequencer, and keeps what is submitted to it.
type slowLink struct {
	apiconnect.UnimplementedSequencerServiceHandler
	sequencer apiconnect.SequencerServiceClient
	held      chan *api.SubmitRequest
	open      chan struct{} // once it is closed, all is passed on
	// If claims has any key, it gives these next numbers, and 0 for other keys. So a slow sequencer cannot use up a command's patience.
	claims map[uint64]uint64
}

func (l slowLink) NextSequence(ctx context.Context, r *api.NextSequenceRequest) (*api.NextSequenceResponse, error) {
	if len(l.claims) == 0 {
		return l.sequencer.NextSequence(ctx, r)
	}
	next := new(api.NextSequenceResponse)
	for _, key := range r.Keys {
		next.Sequences = append(next.Sequences, l.claims[key])
	}
	return next, nil
}

func (l slowLink) Submit(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	select {
	case l.held <- r:
	case <-l.open:
	case <-ctx.Done():
	}
	select {
	case <-l.open:
		return l.sequencer.Submit(ctx, &api.SubmitRequest{ChainId: r.ChainId, Transactions: r.Transactions, WaitForPosted: true})
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func serveMock(t *testing.T, handler http.Handler) (address string) {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// detour returns a link to a sequencer, and the flag that makes a command use it.
// It says that it has accepted one more transaction from each claimed key.
func (w *world) detour(t *testing.T, claimed ...uint64) (slowLink, string) {
	link := slowLink{
		held: make(chan *api.SubmitRequest), open: make(chan struct{}), claims: map[uint64]uint64{},
		sequencer: apiconnect.NewSequencerServiceClient(serve.NewClient(), serve.URL(w.cluster.Sequencers[0])),
	}
	for i, next := range must(w.NextSequences(w.ctx, claimed...))(t) {
		link.claims[claimed[i]] = next + 1
	}
	return link, w.through(t, link)
}

// through returns the flag that makes a command use a stand-in for the sequencers.
func (w *world) through(t *testing.T, link apiconnect.SequencerServiceHandler) string {
	_, handler := apiconnect.NewSequencerServiceHandler(link)
	detour, dir := *w.cluster.Network, t.TempDir()
	detour.Sequencers = []string{serveMock(t, http.HandlerFunc(func(answer http.ResponseWriter, request *http.Request) {
		answer.Header().Set(call.ChainHeader, w.Genesis().ID().String())
		handler.ServeHTTP(answer, request)
	}))}
	check(t, detour.Save(dir))
	return " --network " + dir
}

// killOnTheWire kills a command whose transaction has reached no sequencer yet.
func (w *world) killOnTheWire(t *testing.T, line string) (deliver func() *api.Receipt) {
	link, network := w.detour(t)
	cmd := w.command(line + network)
	check(t, cmd.Start())
	var late *api.SubmitRequest
	select {
	case late = <-link.held:
	case <-w.ctx.Done():
	}
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
	return func() *api.Receipt { return must(link.sequencer.Submit(w.ctx, late))(t).Receipts[0] }
}

// latePayments kills a run whose transaction is still on the wire, and delivers that after the next run.
func (w *world) latePayments(t *testing.T) {
	w.run(t, 0, "key add --key 3.key --full-rights "+w.run(t, 0, "key new relief.key"))
	since := w.now(t)
	w.write(t, "june.csv", heading+"10,6.01,USD,6a\n11,6.02,USD,6b\n12,6.03,USD,6c\n")
	deliver := w.killOnTheWire(t, "pay --key 3.key june.csv")

	w.write(t, "june.csv", heading+"10,6.01,USD,6a\n11,7.02,USD,6b\n")
	// Another key cannot spend that number, so it could not say what becomes of the rows.
	w.run(t, 2, "pay --key relief.key --account 3 june.csv", "could still be posted")
	w.run(t, 0, "pay --key 3.key june.csv", "2 of 2 rows are paid.")
	w.run(t, 0, "pay --key relief.key --account 3 june.csv", "2 of 2 rows are paid")
	if receipt := deliver(); receipt.Status != api.Receipt_USED {
		t.Errorf("the late transaction was answered %v", receipt)
	}
	w.wantPaidOnce(t, since, map[uint64]uint64{10: 601, 11: 702})
}
