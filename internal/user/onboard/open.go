package onboard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/client"
)

const (
	// perTransaction is how many openings a transaction has the work for.
	perTransaction = 128
	perLookup      = 512
	lookups        = 8
)

// Find gives its account to each row whose key has opened one.
func Find(ctx context.Context, c *client.Client, rows []*Row) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookups)
	for some := range slices.Chunk(rows, perLookup) {
		group.Go(func() error {
			keys := make([]client.Address, len(some))
			for i, row := range some {
				keys[i] = row.Key
			}
			entries, err := c.Openers(ctx, keys)
			if err != nil {
				return err
			}
			for _, row := range some {
				entry := entries[row.Key]
				if entry == nil && row.HasAccount() {
					return fmt.Errorf("row %d's account is open, and the verifier does not show it", row.Number)
				} else if entry != nil && row.Result != Opened {
					row.Result = AlreadyOpen
				}
				row.Account = entry.GetAccount()
			}
			return nil
		})
	}
	return group.Wait()
}

// Open opens the rows' accounts at the signer's cost, and counts in posted those that have a result.
func Open(ctx context.Context, c *client.Client, signer *client.Signer, rows []*Row, posted *atomic.Int64) error {
	for parts := range slices.Chunk(slices.Collect(slices.Chunk(rows, perTransaction)), client.MaxRecorded) {
		txs := make([][]client.Op, len(parts))
		for i, part := range parts {
			for _, row := range part {
				txs[i] = append(txs[i], client.OpenAccountOnce(row.Key))
			}
		}
		sent, err := signer.SendRecorded(ctx, txs, nil)
		var group errgroup.Group
		group.SetLimit(lookups)
		for i := range sent {
			group.Go(func() error {
				defer posted.Add(int64(len(parts[i])))
				return settle(ctx, sent[i], parts[i])
			})
		}
		if err = cmp.Or(group.Wait(), err); err != nil {
			return err
		}
	}
	return Find(ctx, c, rows)
}

func settle(ctx context.Context, sent *client.Sent, rows []*Row) error {
	tx, err := sent.Outcome(ctx)
	if err != nil {
		return err
	} else if len(tx.Operations) != len(rows) {
		return fmt.Errorf("the verifier shows %d operations of transaction %s, which has %d", len(tx.Operations), sent.ID, len(rows))
	}
	for i, op := range tx.Operations {
		rows[i].Result = Result(op.Outcome)
		if op.Outcome == "ok" {
			rows[i].Result = Opened
		}
	}
	return nil
}
