package trace

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tidewell/quayside/internal/core/machine"
)

const (
	// maxCachedRuns is twice the duels that one stake can be in.
	maxCachedRuns = 2560
	// maxCachedBytes holds 90 ordinary frames, but only some of the heaviest. The source saves the others.
	maxCachedBytes = 256 << 20
)

type runKey struct {
	batch uint64
	index uint32
}

// runCache keeps the runs used most recently, up to a total size.
type runCache struct {
	runs         *simplelru.LRU[runKey, *machine.Run]
	bytes, limit int
}

func newRunCache(limit int) *runCache {
	c := &runCache{limit: limit}
	// NewLRU fails only for a size below 1.
	c.runs, _ = simplelru.NewLRU(maxCachedRuns, func(_ runKey, run *machine.Run) { c.bytes -= run.Bytes() })
	return c
}

func (c *runCache) get(key runKey) *machine.Run {
	run, _ := c.runs.Get(key)
	return run
}

func (c *runCache) add(key runKey, run *machine.Run) {
	c.runs.Remove(key)
	c.runs.Add(key, run)
	for c.bytes += run.Bytes(); c.bytes > c.limit; {
		c.runs.RemoveOldest()
	}
}

func (c *runCache) forget(batch uint64) {
	for _, key := range c.runs.Keys() {
		if key.batch <= batch {
			c.runs.Remove(key)
		}
	}
}
