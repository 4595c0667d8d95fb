// Package timetable says where a run's time went, from nothing but the nodes' metrics.
// See docs/operators/time.md.
package timetable

import (
	"context"
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/sys/stage"
	"github.com/tidewell/quayside/internal/user/network"
)

const (
	readEvery = time.Second
	// patience is how long a node may take to give its metrics, before it counts as silent.
	patience = 2 * time.Second
)

// Node is one whose metrics are read.
type Node struct {
	Name    string
	Role    deploy.Role
	Address string
}

// NodesOf returns those that a transaction passes through.
func NodesOf(n *network.Network) (nodes []Node) {
	for _, role := range []deploy.Role{deploy.Gateway, deploy.Sequencer, deploy.Ledger, deploy.Verifier, deploy.Challenger} {
		for name, address := range deploy.Listed(n, role) {
			nodes = append(nodes, Node{name, role, address})
		}
	}
	return nodes
}

// Watch reads the nodes' metrics from now on. The table covers duration, but a block of that time may get to a
// node later, so reading goes on until stop. No node can make it fail, or hold up stop for longer than a reading.
func Watch(ctx context.Context, nodes []Node, duration, blockTime time.Duration) (stop func() *Table) {
	return watch(ctx, serve.NewClient(), nodes, duration, blockTime)
}

func watch(ctx context.Context, client *http.Client, nodes []Node, duration, blockTime time.Duration) (stop func() *Table) {
	// No block leaves the metrics unread, and a reading falls at the end.
	every := duration / time.Duration(math.Ceil(float64(duration)/float64(min(readEvery, blockTime*stage.KeptBlocks/2))))
	start, records := time.Now(), make([]*record, len(nodes))
	watching, end := context.WithCancel(ctx)
	var readers sync.WaitGroup
	for i, node := range nodes {
		records[i] = newRecord(node, duration-every/2)
		readers.Go(func() {
			for more := true; ; more = clock.Sleep(watching, every-time.Since(start)%every) {
				if r, err := read(ctx, client, node.Address, start); err == nil {
					records[i].add(r)
				} else {
					records[i].miss(time.Since(start))
				}
				if !more {
					return
				}
			}
		})
	}
	return func() *Table {
		end()
		readers.Wait()
		client.CloseIdleConnections()
		return tabulate(records, duration)
	}
}
