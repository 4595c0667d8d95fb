package replica

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestCheckpointsThatWaitForTheDiskAreBoundedInBytes(t *testing.T) {
	large := &Checkpoint{Chain: make([]byte, saveQueueBytes/32)}
	synctest.Test(t, func(t *testing.T) {
		r := &Replica{toSave: make(chan *Checkpoint, maxQueuedCheckpoints), saveRoom: semaphore.NewWeighted(saveQueueBytes)}
		for range maxQueuedCheckpoints {
			go func() { _ = r.queueSave(t.Context(), large) }()
		}
		synctest.Wait()
		require.Len(t, r.toSave, 32)
	})
}
