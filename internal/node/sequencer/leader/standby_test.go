package leader

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

// The standby reads the log now and then, or not for hundreds of frames, while the log is posted and renamed, and sessions come and go.
func TestAStandbyKnowsEveryUnpostedTicket(t *testing.T) {
	generator, err := workload.NewPopulation(1, 200).NewGenerator(workload.Config{Mix: workload.Exchange, Edition: 1, Shards: 1})
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	var standby Standby
	var log backlog.Log
	var txs []*job.Tx // in ticket order
	for serial := range uint64(300) {
		entry := backlog.NewEntry(nil, 1, serial)
		for range []int{0, 1, 1, 2, 5, 5, 5, 600}[random.IntN(8)] {
			tx := generator.Next(nil)
			txs = append(txs, &job.Tx{Bytes: tx.Bytes, Key: tx.Key, Sequence: tx.Sequence})
			entry.Frame(appendFrame(nil, txs[len(txs)-1:]))
		}
		entry.Cut()
		if event := random.IntN(20); event == 0 {
			entry.Rename(log.Head, randomID())
		} else if event < 10 && len(log.Chunks) > 0 {
			entry.Posted(log.Chunks[random.IntN(len(log.Chunks))].Link, serial)
		}
		applied, err := log.Apply(entry)
		require.True(t, applied, "%v", err)

		switch random.IntN(10) {
		case 0, 1, 2:
			standby.read(&log)
		case 3:
			known, resign := standby.lend(&log, &posted.Head{Chunk: log.Head})
			require.Equal(t, log.Tickets+1, known.tickets.next)
			for ticket := log.Posted().Ticket + 1; ticket <= log.Tickets; ticket++ {
				found, _ := known.ticketOf(txs[ticket-1])
				require.Equal(t, ticket, found)
			}
			known.accept(slot{1, 1 << 40}, known.tickets.hash([]byte("this never commits")))
			resign()
		}
	}
}

// A forgery from a stolen gateway's key is posted, and spends no number.
func TestAStandbyYieldsToThePostedStateOnWhatIsPosted(t *testing.T) {
	population, cells := workload.NewPopulation(1, 200), state.New()
	_, err := exchange.Open(cells, workload.Setup(), population.Opening())
	require.NoError(t, err)
	const forged, waiting = 5, 6
	var standby Standby
	var log backlog.Log
	for serial, key := range []uint64{forged, waiting} {
		tx := frame.Sign(population.PrivateKey(key), frame.ChainID{}, frame.DomainSequenced, key, 0, []frame.Op{{Kind: frame.CancelAll}})
		entry := backlog.NewEntry(nil, 1, uint64(serial))
		if key == waiting {
			entry.Posted(log.Chunks[0].Link, 1)
		}
		entry.Frame(appendFrame(nil, []*job.Tx{{Bytes: tx, Key: key}}))
		entry.Cut()
		applied, err := log.Apply(entry)
		require.True(t, applied, "%v", err)
		standby.read(&log)
	}
	known, _ := standby.lend(&log, &posted.Head{Chunk: log.Head})
	known.learn([]uint64{forged, waiting}, posted.NewSigners(exchange.NewView(cells)))
	for key, want := range map[uint64]uint64{forged: 0, waiting: 1} {
		next, _ := known.next(key)
		require.Equal(t, want, next, "key %d", key)
	}
}

func TestASessionMakesNoPageForAKeyThatItsStandbyHasPrepared(t *testing.T) {
	const keys = 3 * preparedAtOnce * keysPerPage / 2
	known := newSequences(1)
	known.accept(slot{keysPerPage, 7}, 0)
	known.prepare(keys)
	known.prepare(keys)
	require.EqualValues(t, 8, known.find(keysPerPage).next)
	b, u, key := bursts{used: known.used}, unposted{newest: known.newest}, uint64(0)
	require.Zero(t, testing.AllocsPerRun(keys/keysPerPage-1, func() {
		known.state(key)
		b.of(key)
		u.newestOf(key)
		key += keysPerPage
	}))
}
