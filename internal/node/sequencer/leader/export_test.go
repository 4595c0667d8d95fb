package leader

import "time"

// RememberLoad makes a leader that has once been busy stay so, however slowly a test runs.
func RememberLoad(o *Options) { o.loadSpan = 24 * time.Hour }
