// Command quayside runs every role of the rollup, and is its command-line client.
package main

import (
	"os"

	"github.com/tidewell/quayside/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
