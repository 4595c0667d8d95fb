package replay

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c *cores) awaitWaiters(t *testing.T, count int) {
	eventually(t, "the queue", func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return len(c.waiting) == count
	})
}

func TestCoresGoToTheMostUrgentWork(t *testing.T) {
	c := &cores{all: 1, free: 1}
	c.begin(2)
	giveBack := c.lend(1)
	var order []uint64
	var tasks sync.WaitGroup
	for i, turn := range []uint64{4, 3, 2, now, 1} {
		tasks.Go(func() {
			c.await(turn)
			order = append(order, turn)
			c.release()
		})
		c.awaitWaiters(t, i+1)
	}
	giveBack()
	tasks.Wait()
	require.Equal(t, []uint64{2, now, 1, 3, 4}, order)
}

func TestACheckGivesUpItsCore(t *testing.T) {
	c := &cores{all: 1, free: 1}
	c.begin(1)
	c.await(2)
	var tasks sync.WaitGroup
	tasks.Go(func() {
		c.await(3)
		c.release()
	})
	c.awaitWaiters(t, 1)
	c.offer(2, nil) // not to a later block

	var hashed atomic.Bool
	tasks.Go(func() {
		c.await(now)
		hashed.Store(true)
		c.release()
	})
	c.awaitWaiters(t, 2)
	c.offer(2, nil)
	require.True(t, hashed.Load())

	giveBack := c.lend(1)
	tasks.Go(func() {
		c.offer(2, nil)
		c.release()
	})
	c.awaitWaiters(t, 2) // for execution
	giveBack()
	tasks.Wait()
	require.Equal(t, 1, c.free)
}
