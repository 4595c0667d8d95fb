package client

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
)

// A call costs both ends many times what an account does. So while mergeBeyond calls for accounts are on their way, further
// reads gather, and leave as one when any of those returns. That is only a short cut: it asks one verifier once, and a
// read that gets no current answer from it is made alone, with the usual retries and errors.
const (
	mergeBeyond = 2
	// mergeWait is the longest that reads gather, which matters on a long line.
	mergeWait     = 10 * time.Millisecond
	mergePatience = time.Second
	// maxMerged is the most that GetAccounts takes.
	maxMerged = 128
	// unmergedFor is how long reads go alone once a verifier has proved too old.
	unmergedFor = time.Minute
)

type accountReads struct {
	mu        sync.Mutex
	flying    int
	gathering *mergedRead
	resumes   time.Time
}

type mergedRead struct {
	accounts []uint64
	timer    *time.Timer
	done     chan struct{}
	answers  [maxMerged]*api.GetAccountResponse // by place in accounts
}

func (c *Client) readAccount(ctx context.Context, account uint64) (*api.GetAccountResponse, error) {
	if m, place := c.gather(account); m == nil {
		defer c.landed()
	} else {
		select {
		case <-m.done:
			if m.answers[place] != nil {
				return m.answers[place], nil
			}
		case <-ctx.Done():
		}
	}
	return read(ctx, c, verifier.GetAccount, &api.GetAccountRequest{Account: account, AtLeast: c.atLeast()})
}

// gather returns nil if the read is to go alone, and it then counts as flying.
func (c *Client) gather(account uint64) (_ *mergedRead, place int) {
	a := &c.accountReads
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.flying < mergeBeyond || len(c.verifiers.nodes) == 0 || time.Until(a.resumes) > 0 {
		a.flying++
		return nil, 0
	}
	m := a.gathering
	if m == nil {
		m = &mergedRead{done: make(chan struct{})}
		m.timer = time.AfterFunc(mergeWait, func() {
			a.mu.Lock()
			defer a.mu.Unlock()
			c.launch(m)
		})
		a.gathering = m
	}
	m.accounts = append(m.accounts, account)
	if len(m.accounts) == maxMerged {
		c.launch(m)
	}
	return m, len(m.accounts) - 1
}

func (c *Client) landed() {
	a := &c.accountReads
	a.mu.Lock()
	defer a.mu.Unlock()
	a.flying--
	c.launch(a.gathering)
}

// launch needs the lock. It does nothing unless m is still gathering.
func (c *Client) launch(m *mergedRead) {
	a := &c.accountReads
	if m == nil || m != a.gathering {
		return
	}
	m.timer.Stop()
	a.gathering, a.flying = nil, a.flying+1
	go func() {
		defer close(m.done)
		defer c.landed()
		c.askMerged(m)
	}()
}

// askMerged names its position after every read has joined, so none goes back from what its caller has seen.
func (c *Client) askMerged(m *mergedRead) {
	ctx, cancel := context.WithTimeout(c.life, mergePatience)
	defer cancel()
	node := c.verifiers.nodes[c.verifiers.at(c.verifiers.turn.Load())]
	floor := c.newDoubt()
	got, err := node.GetAccounts(ctx, &api.GetAccountsRequest{Accounts: m.accounts, AtLeast: c.atLeast()})
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		c.accountReads.mu.Lock()
		defer c.accountReads.mu.Unlock()
		c.accountReads.resumes = time.Now().Add(unmergedFor)
	}
	if err != nil || got.Freshness.GetStale() || len(got.Accounts) == 0 {
		return
	}
	floor.answered(got.Position)
	for place, account := range m.accounts {
		if len(got.Accounts) > 0 && got.Accounts[0].Account == account {
			m.answers[place], got.Accounts = got.Accounts[0], got.Accounts[1:]
		}
	}
}
