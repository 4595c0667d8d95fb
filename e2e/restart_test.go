package e2e

import (
	"testing"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

func TestKillingNodesLosesNothing(t *testing.T) {
	t.Parallel()
	e := start(t, devnet.Options{})
	const funds, perRound = 1_000_000, 200
	ann, bob := e.join("ann", usd, funds), e.join("bob", lax, 1)

	rounds := [][]*devnet.Node{e.cluster.Nodes}
	for _, node := range e.cluster.Nodes {
		rounds = append(rounds, []*devnet.Node{node})
	}
	var paid uint64
	for _, victims := range append(rounds, e.cluster.Nodes) {
		// The payer is closed once its payments are accepted, so no resend can hide a loss.
		payer, err := e.Signer(e.ctx, keyOf("ann"))
		e.check(err)
		var last *client.Sent
		for range perRound {
			last, err = payer.Send(e.ctx, client.Transfer(bob.Account, usd, 1))
			e.check(err)
		}
		e.check(last.Accepted(e.ctx))
		payer.Close()
		paid += perRound
		for _, node := range victims {
			node.Kill()
		}
		for _, node := range victims {
			e.check(node.Start())
		}
		e.check(e.cluster.WaitReady(e.ctx))
		e.until("the last accepted payment is posted", func() bool {
			_, err := e.Transaction(e.ctx, last.ID)
			return err == nil
		})
		e.wantBalance(bob.Account, usd, paid)
		e.wantBalance(ann.Account, usd, funds-paid)
	}
}

func TestDevnetKeepsItsData(t *testing.T) {
	t.Parallel()
	options := devnet.Options{Dir: t.TempDir()}
	var account uint64
	t.Run("first start", func(t *testing.T) { account = start(t, options).join("ann", usd, 77).Account })
	e := start(t, options)
	e.wantBalance(account, usd, 77)
}

func TestOneSignerRidesOutDeadSequencers(t *testing.T) {
	t.Parallel()
	e := start(t, devnet.Options{})
	ann, bob := e.join("ann", usd, 1_000_000), e.join("bob", lax, 1)
	var sent []*client.Sent
	for _, node := range e.cluster.Of("sequencer") {
		for i := range 1000 {
			if i == 500 {
				node.Kill()
			}
			one, err := ann.Send(e.ctx, client.Transfer(bob.Account, usd, 1))
			e.check(err)
			sent = append(sent, one)
		}
		e.check(sent[len(sent)-1].Accepted(e.ctx))
		e.check(node.Start())
		e.check(node.WaitReady(e.ctx))
	}
	for _, one := range sent {
		e.check(one.Posted(e.ctx))
	}
	e.wantBalance(bob.Account, usd, uint64(len(sent)))
}
