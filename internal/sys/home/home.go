// Package home names the files in a node's folder, for those who lay it out
// and the nodes that read it. The genesis is there too, as genesis.FileName.
package home

// Names in a node's home.
const (
	ConfigFile  = "node.toml"
	KeyFile     = "node.key"
	OpeningFile = "opening.bin" // ledger nodes only
	// HandoversFile may lie beside any genesis. It pins the changes of validators since, so that retired ones cannot mislead a new reader.
	HandoversFile = "handovers.bin"
	// WitnessFile, in a ledger node's home, shows that the chain has begun, even once every disk is lost.
	WitnessFile = "witness.bin"
	DataDir     = "data" // all that the node writes
	// BallastFile, in DataDir, holds no data: only room on the disk, for a challenger's duels.
	BallastFile = "ballast"
)
