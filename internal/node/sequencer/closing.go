package sequencer

// What a node's status says once its config has closed it. `quayside configure` looks for these.
const (
	Closed  = "this group of sequencers is closed to new transactions"
	Drained = Closed + ", and has posted all that it accepted"
)

// closing describes a node that its config has closed. Only a leader whose whole log is applied knows that nothing is left.
func (n *node) closing() string {
	log := n.replica.Log()
	if n.member.Leader() == n.cfg.Name && n.router.Connected() && n.member.Doubt() == "" && log.Posted().Ticket == log.Tickets {
		return Drained
	}
	return Closed
}
