package leader_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// post has one request ordered and posted, and returns the headers of its frames.
func (r *rig) post(t *testing.T, txs ...[]byte) (headers []frame.Header) {
	var next request
	for _, data := range txs {
		tx := must(frame.ParseTx(data))
		next.data = append(next.data, data...)
		next.txs = append(next.txs, requestTx{tx.Key, tx.Sequence, len(next.data)})
	}
	r.inOneBlock(t, 0, func(uint64) { // or a busy machine could make its chunk late for its stamp
		start := r.leader.replica.Log().End()
		r.offer(t, []request{next}, 0)
		for log := r.leader.replica.Log(); start < log.End(); start++ {
			if data := log.At(start)[0].Frame; data != nil {
				header, _ := frame.ReadHeader(data)
				headers = append(headers, header)
			}
		}
	})
	return headers
}

// A frame that declared too little would be skipped, or its last operations would run out of work.
func TestFramesDeclareWhatYoungKeysAndHeavyOperationsCost(t *testing.T) {
	const accounts, youngKey, count, opsEach = 10, 10, 200, 4
	g, population := roomyGenesis(), workload.NewPopulation(1, accounts)
	g.BlockMillis = 100
	r := startRig(t, g, population, false)
	sign := func(key, sequence uint64, ops ...frame.Op) []byte {
		return frame.Sign(population.PrivateKey(1), g.ID(), frame.DomainSequenced, key, sequence, ops)
	}
	balance := func() (available uint64) {
		r.leader.view.Read(func(posted exchange.View) { available = posted.Balance(2, 0).Available })
		return available
	}
	r.post(t, sign(1, 0, frame.Op{Kind: frame.AddKey, PublicKey: population.PublicKey(1)}))

	var txs [][]byte
	for i := range uint64(count) {
		var ops []frame.Op
		for op := range opsEach {
			ops = append(ops, frame.Op{Kind: frame.Transfer, Account: 2, Amount: 1, Reference: frame.NewReference(fmt.Sprint(i, "-", op))})
		}
		txs = append(txs, sign(youngKey, i, ops...))
	}
	before := balance()
	headers := r.post(t, txs...)
	require.Equal(t, before+count*opsEach, balance())
	require.Greater(t, len(headers), 1)
	for _, h := range headers {
		require.GreaterOrEqual(t, h.Work, uint32(h.Signatures)*(opsEach*exchange.ReferenceWork+exchange.YoungKeyWork))
		require.LessOrEqual(t, h.Work, uint32(frame.SafeFrameWork), "GM900")
	}

	r.post(t, sign(1, 1, frame.Op{Kind: frame.Cancel})) // it is young for two first frames
	txs = nil
	for i := range uint64(count) {
		txs = append(txs, sign(youngKey, count+i, frame.Op{Kind: frame.Transfer, Account: 2, Amount: 1}))
	}
	require.Less(t, r.post(t, txs...)[0].Work, uint32(count*exchange.YoungKeyWork), "the key is old by now")
	require.Equal(t, before+count*opsEach+count, balance())
	require.Equal(t, uint64(1), r.leader.preview.Rebuilds())
}

// A frame may wait in the log through an upgrade's pause, and edition 2 skips one that declares less than its fixed work.
func TestAFrameOfEdition1DeclaresTheFixedWorkOfWhatHasExpired(t *testing.T) {
	t.Parallel()
	r, sign := doubtRig(t, 1, 1<<14)
	pay := frame.Op{Kind: frame.Transfer, Account: 2, Amount: 1}
	r.post(t, sign(1, 0, 0, pay))
	headers := r.post(t, sign(1, 1, 1, slices.Repeat([]frame.Op{pay}, frame.MaxOps)...))
	require.GreaterOrEqual(t, headers[0].Work, uint32(frame.MaxOps*exchange.TransferWork))
}
