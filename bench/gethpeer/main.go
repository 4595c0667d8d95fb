// Command gethpeer measures how fast go-ethereum replays plain signed
// transfers: signature recovery, execution and a state root per block.
//
// The first run for a set of workload flags generates the chain and the genesis
// database under -dir. Every run then imports the RLP-encoded blocks into a
// fresh copy of that database. The last line printed is
//
//	geth_replay_tx_per_s N
//
// Choose the core count from outside, for example with taskset. It needs cgo,
// and at 3 million accounts the first run takes five minutes and tens of
// gigabytes of memory. compare.sh runs it in turn with quayside bench replay.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/debug"
)

var (
	accounts   = flag.Int("accounts", 3_000_000, "funded accounts")
	numTxs     = flag.Int("txs", 400_000, "transactions in the chain")
	perBlock   = flag.Int("txs-per-block", 20_000, "transactions per block")
	skew       = flag.Float64("zipf", 1.0, "Zipf exponent for senders and recipients; 0 is uniform")
	seed       = flag.Uint64("seed", 1, "workload seed")
	fork       = flag.String("fork", "shanghai", "rules: shanghai, or amsterdam (block access lists)")
	dir        = flag.String("dir", filepath.Join(os.TempDir(), "gethpeer"), "cache for generated chains")
	genOnly    = flag.Bool("generate-only", false, "fill the cache and stop")
	warmBlocks = flag.Int("warm-blocks", 2, "leading blocks imported before the clock starts")
	inMemory   = flag.Bool("memdb", false, "replay on an in-memory database instead of Pebble")
	noPrefetch = flag.Bool("no-prefetch", false, "turn off geth's state prefetcher")
	gcPercent  = flag.Int("gogc", 400, "garbage collector target")
	cpuProfile = flag.String("cpuprofile", "", "write a CPU profile of the timed import")
)

func main() {
	flag.Parse()
	if *accounts < 2 || *perBlock < 1 || *warmBlocks < 0 || *skew < 0 || *numTxs <= *warmBlocks**perBlock {
		log.Fatal("need accounts >= 2, zipf >= 0, txs-per-block >= 1, and more txs than the warm-up blocks hold")
	}
	if *fork != "shanghai" && *fork != "amsterdam" {
		log.Fatalf("unknown fork %q", *fork)
	}
	debug.SetGCPercent(*gcPercent)
	home := filepath.Join(*dir, fmt.Sprintf("%s-a%d-t%d-b%d-z%g-s%d", *fork, *accounts, *numTxs, *perBlock, *skew, *seed))
	if _, err := os.Stat(filepath.Join(home, "chain.rlp")); err != nil {
		check(generate(home))
		debug.FreeOSMemory()
	}
	if !*genOnly {
		check(replay(home))
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
