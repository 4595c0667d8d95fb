package replication

import (
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/hashicorp/go-hclog"
)

// repeatAfter keeps a dead peer, of which Raft complains many times a second, from filling the log.
const repeatAfter = 10 * time.Second

// unfinishedSnapshot is Raft's warning when a report is made while it writes one.
const unfinishedSnapshot = "found temporary snapshot"

// raftLogger passes Raft's warnings and errors to log.
func raftLogger(log *slog.Logger) hclog.Logger {
	logger := hclog.NewInterceptLogger(&hclog.LoggerOptions{Output: io.Discard, Level: hclog.Off})
	logger.RegisterSink(&sink{log: log, said: map[string]time.Time{}})
	return logger
}

type sink struct {
	log  *slog.Logger
	mu   sync.Mutex
	said map[string]time.Time // by message, of which Raft has a fixed set
}

func (s *sink) Accept(_ string, level hclog.Level, message string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if level < hclog.Warn || message == unfinishedSnapshot || time.Since(s.said[message]) < repeatAfter {
		return
	}
	s.said[message] = time.Now()
	texts := make([]any, len(args))
	for i, arg := range args {
		texts[i] = fmt.Sprint(arg)
	}
	s.log.Warn("raft: "+message, texts...)
}
