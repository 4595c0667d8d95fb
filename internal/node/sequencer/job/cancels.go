package job

import "github.com/tidewell/quayside/internal/core/frame"

// OnlyCancels reports whether data is a transaction that does nothing but cancel orders.
func OnlyCancels(data []byte) bool {
	tx, err := frame.ParseTx(data)
	return err == nil && int(tx.Cancels+tx.CancelAlls) == tx.Ops
}
