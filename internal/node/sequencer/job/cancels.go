package job

import "github.com/tidewell/quayside/internal/core/frame"

// OnlyCancels reports whether a transaction does nothing but cancel orders.
func OnlyCancels(tx *frame.Entry) bool { return int(tx.Cancels+tx.CancelAlls) == tx.Ops }
