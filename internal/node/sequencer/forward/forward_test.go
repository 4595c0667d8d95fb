package forward

import (
	"bufio"
	"bytes"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

type stub struct{ jobs []*job.Job }

func (s *stub) Order(j *job.Job) bool {
	s.jobs = append(s.jobs, j)
	return true
}

func TestLostJobsGoToTheNextLeaderInOrder(t *testing.T) {
	r, first, second := NewRouter(), new(stub), new(stub)
	detach := r.Attach(first)
	var jobs []*job.Job
	done := 0
	route := func() {
		j := &job.Job{Arrived: time.Now(), Txs: []job.Tx{{Bytes: []byte{1}, Sequence: uint64(len(jobs))}}, Answers: make([]job.Answer, 1), Done: func(bool) { done++ }}
		jobs = append(jobs, j)
		r.Route(j)
	}
	route()
	route()
	detach()
	route()
	first.jobs[1].Done(false)
	first.jobs[0].Done(false)
	r.Attach(second)
	for i, j := range second.jobs {
		if j.Txs[0].Sequence != uint64(i) {
			t.Errorf("job %d came in place %d", j.Txs[0].Sequence, i)
		}
		j.Fill([]job.Verdict{job.Accepted, job.Overloaded, job.Overloaded}[i])
		j.Done(true)
	}
	// The first leader may have taken the second job, so it cannot be called refused.
	for i, want := range []job.Verdict{job.Accepted, job.Unknown, job.Overloaded} {
		if got := jobs[i].Answers[0].Verdict; got != want || done != 3 {
			t.Errorf("job %d: %v, want %v; %d are done", i, got, want, done)
		}
	}
}

func TestAJobSentTwiceIsNotCalledUsed(t *testing.T) {
	for losses, want := range []job.Verdict{job.Used, job.Unknown} {
		r, leader := NewRouter(), new(stub)
		r.Attach(leader)
		j := &job.Job{Arrived: time.Now(), Txs: []job.Tx{{Bytes: []byte{1}}}, Answers: make([]job.Answer, 1), Done: func(bool) {}}
		r.Route(j)
		for i := range losses {
			leader.jobs[i].Done(false)
			r.retry()
		}
		leader.jobs[losses].Fill(job.Used)
		leader.jobs[losses].Done(true)
		if got := j.Answers[0].Verdict; got != want {
			t.Errorf("after %d lost attempts: %v, want %v", losses, got, want)
		}
	}
}

// A node's own session can open just after it was deposed, when the link to the new leader is already up.
func TestASessionThatOpensTooLateLeavesTheLinkInPlace(t *testing.T) {
	r, link := NewRouter(), new(stub)
	r.Attach(link)
	r.Attach(new(stub))()
	r.Route(&job.Job{Arrived: time.Now(), Txs: make([]job.Tx, 1), Answers: make([]job.Answer, 1)})
	if !r.Connected() || len(link.jobs) != 1 {
		t.Errorf("connected is %v, and the link got %d jobs", r.Connected(), len(link.jobs))
	}
}

// A node of release 0.4.0 takes only a reply of the old length.
func TestOnlyANodeThatAsksIsSentForesight(t *testing.T) {
	sent := &job.Job{Answers: []job.Answer{{Verdict: job.Used}, {Verdict: job.Accepted, Number: 1, Foresight: "abc"}}}
	got := &job.Job{Answers: make([]job.Answer, 2)}
	if err := decodeReply(appendReply(nil, readsForesight, sent), got); err != nil || got.Answers[1] != sent.Answers[1] {
		t.Errorf("it got %v: %v", got.Answers, err)
	}
	if old := appendReply(nil, 0, sent); len(old) != 8+2*answerSize {
		t.Errorf("an old node is sent %d bytes", len(old))
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(AppendJob(nil, []job.Tx{{Bytes: []byte("tx"), Key: 1, Sequence: 2}, {Key: 3}}))
	f.Add(appendReply(nil, readsForesight, &job.Job{Answers: []job.Answer{{Verdict: job.Accepted, Foresight: "abc"}}}))
	f.Add(appendReply(nil, 0, &job.Job{LogID: 1, Answers: []job.Answer{{Verdict: job.Gap, Number: 4}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if txs, err := decodeJob(data); err == nil && !bytes.Equal(AppendJob(nil, txs), data) {
			t.Fatal("a job does not encode back")
		}
		if j, err := decodeMessage(hasVoucher, data, func(_, _ []byte) bool { return true }); err == nil && !bytes.Equal(AppendJob(bytes.Clone(j.Voucher), j.Txs), data) {
			t.Fatal("a job with a voucher does not encode back")
		}
		j := &job.Job{Answers: make([]job.Answer, 1)}
		if decodeReply(data, j) == nil && !bytes.Equal(appendReply(nil, readsForesight, j), data) {
			t.Fatal("a reply does not encode back")
		}
	})
}

func TestARefusalForADeadlineReadsAsAnOverloadToRelease040(t *testing.T) {
	sent := &job.Job{Answers: []job.Answer{{Verdict: job.TooSoon, Number: 7}, {Verdict: job.Overloaded}}}
	data, got := appendReply(nil, 0, sent), &job.Job{Answers: make([]job.Answer, 2)}
	if err := decodeReply(data, got); err != nil || !slices.Equal(got.Answers, sent.Answers) || job.Verdict(data[8]) != job.Overloaded {
		t.Errorf("%x reads as %v: %v", data, got.Answers, err)
	}
}

func TestALeaderOfRelease040IsSentNoVoucher(t *testing.T) {
	for greeting, want := range map[byte]uint64{1: 1, takesVouchers: 1 | hasVoucher | readsForesight} {
		near, far := net.Pipe()
		j := &job.Job{Txs: []job.Tx{{Bytes: []byte("tx")}}, Voucher: make([]byte, VoucherSize), Done: func(bool) {}}
		go runLink(t.Context(), near, func(leader job.Orderer) { leader.Order(j) })
		_, err := far.Write([]byte{greeting})
		require.NoError(t, err)
		id, body, err := readMessage(bufio.NewReader(far))
		require.NoError(t, err)
		got, err := decodeMessage(id, body, nil)
		require.NoError(t, err)
		require.Equal(t, want, id)
		require.Equal(t, j.Txs, got.Txs)
	}
}

func TestAGatewayIsNotReadFasterThanItIsJudged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var taken atomic.Int64
		screen := Screen(t.Context(), new(stub), func([]*job.Job) { <-t.Context().Done() })
		go func() {
			for screen.Order(&job.Job{Done: func(bool) {}}) {
				taken.Add(1)
			}
		}()
		synctest.Wait()
		require.LessOrEqual(t, taken.Load(), int64(1+2*maxScreening))
	})
}
