package intake

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// notaries vouch for any batch with no forgery.
type notaries struct{ vouched, wasted int }

func (*notaries) Worth(int) bool { return true }

func (n *notaries) Vouch(jobs []*job.Job, _ []sig.Hint) (forgery bool) {
	for _, j := range jobs {
		for _, tx := range j.Txs {
			if !sig.Verify(key[32:], frame.AppendMessage(nil, frame.ChainID{}, frame.DomainSequenced, tx.Body()), tx.Bytes[len(tx.Body()):]) {
				n.wasted++
				return true
			}
		}
	}
	for _, j := range jobs {
		j.Voucher, n.vouched = []byte{1}, n.vouched+len(j.Txs)
	}
	return false
}

func TestAGatewayChecksFirstOnlyForAWhileAfterAForgery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, panel := start(t, new(node)), new(notaries)
		g.Notaries = panel
		for _, address := range []string{"honest", "first", "second"} {
			count(g.Admit(address, "", signed(1, proofSignatures)), job.Accepted)
		}
		checks := func(address string, txs [][]byte, accepted int) uint64 {
			checked, vouched := g.Checked(), panel.vouched
			require.Equal(t, accepted, count(g.Admit(address, "", txs), job.Accepted))
			require.Equal(t, accepted, panel.vouched-vouched)
			return g.Checked() - checked
		}
		require.EqualValues(t, 11, checks("stranger", slices.Concat(signed(1, 10), forged(2, 1)), 10), "who is always checked first")
		require.Zero(t, checks("honest", signed(1, 20), 20))
		for _, forger := range []string{"first", "second"} {
			require.EqualValues(t, 21, checks(forger, slices.Concat(signed(1, 20), forged(2, 1)), 20))
		}
		require.Equal(t, 1, panel.wasted)
		time.Sleep(waryTime)
		require.Zero(t, checks("honest", signed(1, 20), 20))
	})
}

func TestAGatewayThatKeepsItsCoresBusyHoldsUpOnlyItsOwnKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(new(node), frame.ChainID{})
		recheck := func(gateway byte) *job.Job {
			j := &job.Job{Txs: []job.Tx{{Bytes: forged(1, 1)[0]}}, Answers: make([]job.Answer, 1)}
			go g.Rechecker([32]byte{gateway}).Recheck([]*job.Job{j})
			synctest.Wait()
			return j
		}
		busy := g.Rechecker([32]byte{1}).cores
		for range cap(busy) {
			busy <- struct{}{}
		}
		same, other := recheck(1), recheck(2)
		require.Equal(t, []job.Verdict{job.NoRefusal, job.BadSignature}, []job.Verdict{same.Answers[0].Verdict, other.Answers[0].Verdict})
		<-busy
		synctest.Wait()
		require.Equal(t, job.BadSignature, same.Answers[0].Verdict)
	})
}
