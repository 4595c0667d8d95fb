package cli

// root is the whole command line.
type root struct {
	JSON bool `help:"Print the result as one JSON object, on the last line of standard output."`

	Key keyCmd `cmd:"" group:"Use" help:"Make or show a key."`

	Bench benchCmd `cmd:"" group:"Measure" help:"Measure a cluster, a verifier's replay or a dispute."`
}

type benchCmd struct {
	Replay benchReplayCmd `cmd:"" help:"Time one verifier, from posted bytes to the root."`
}
