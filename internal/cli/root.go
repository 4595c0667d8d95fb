package cli

// root is the whole command line.
type root struct {
	JSON bool `help:"Print the result as one JSON object, on the last line of standard output."`

	Key keyCmd `cmd:"" group:"Use" help:"Make or show a key."`

	Devnet    devnetCmd    `cmd:"" group:"Run" help:"Run a whole cluster on this machine."`
	Ledger    ledgerCmd    `cmd:"" group:"Run" help:"Run a base-ledger node."`
	Sequencer sequencerCmd `cmd:"" group:"Run" help:"Run a sequencer."`
	Verifier  verifierCmd  `cmd:"" group:"Run" help:"Run a verifier."`

	Bench benchCmd `cmd:"" group:"Measure" help:"Measure a cluster, a verifier's replay or a dispute."`
}

type benchCmd struct {
	Replay benchReplayCmd `cmd:"" help:"Time one verifier, from posted bytes to the root."`
}
