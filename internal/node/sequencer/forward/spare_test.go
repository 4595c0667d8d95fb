package forward

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

type ordered chan *job.Job

func (o ordered) Order(j *job.Job) bool {
	o <- j
	return true
}

func TestALinkTellsTheLeaderWhichCancelsAreSpare(t *testing.T) {
	near, far := net.Pipe()
	leader, links := make(ordered), make(chan job.Orderer)
	go Serve(t.Context(), far, leader, nil)
	go runLink(t.Context(), near, func(l job.Orderer) { links <- l })
	link := <-links
	for _, c := range []struct{ usual, spare int }{{3, 0}, {2, 1}, {0, job.MaxTxs}} {
		txs := make([]job.Tx, c.usual+c.spare)
		for i := range txs {
			txs[i] = job.Tx{Bytes: []byte{1}, Spare: i >= c.usual}
		}
		require.True(t, link.Order(&job.Job{Txs: txs, First: true, Done: func(bool) {}}))
		require.Equal(t, txs, (<-leader).Txs)
	}
}
