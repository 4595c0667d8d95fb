package leader

import (
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

func (s *Standby) Read(log *backlog.Log) { s.read(log) }

func (s *Standby) Suffices(log *backlog.Log, ran *posted.Head) bool { return s.suffices(log, ran) }
