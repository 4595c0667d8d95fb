// Standins serves the faulty nodes of one story for a test in another language.
// It prints their addresses on one line, and ends when its input does.
//
//	standins CHAIN_ID KIND=NODE...
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	"github.com/tidewell/quayside/internal/lab/cases"
)

func main() {
	var addresses []string
	for _, arg := range os.Args[2:] {
		kind, node, _ := strings.Cut(arg, "=")
		address, err := cases.StandIn(context.Background(), kind, os.Args[1], node)
		if err != nil {
			log.Fatal(err)
		}
		addresses = append(addresses, address)
	}
	fmt.Println(strings.Join(addresses, " "))
	_, _ = io.Copy(io.Discard, os.Stdin)
}
