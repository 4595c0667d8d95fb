//go:build ignore

// This is the option that lost in journal/history-store.md: history as keys in
// Pebble. It writes what one transfer needs, with no write-ahead log and no sync:
//
//	go run journal/history-in-pebble/main.go
package main

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble"
)

const (
	accounts = 3_000_000
	perBlock = 80_000
	blocks   = 60
)

func key(kind byte, numbers ...uint64) []byte {
	out := []byte{kind}
	for _, n := range numbers {
		out = binary.BigEndian.AppendUint64(out, n)
	}
	return out
}

func account() uint64 { return uint64(math.Pow(accounts, rand.Float64())) * 2654435761 % accounts }

func main() {
	dir, err := os.MkdirTemp("", "history")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	db, err := pebble.Open(dir, &pebble.Options{
		DisableWAL: true, MemTableSize: 256 << 20, L0StopWritesThreshold: 100, MaxConcurrentCompactions: func() int { return 4 },
	})
	if err != nil {
		log.Fatal(err)
	}
	defer db.Close()
	began, number := time.Now(), uint64(0)
	for range blocks {
		batch := db.NewBatch()
		for range perBlock {
			from, place := account(), key('t', number)
			id := sha256.Sum256(place)
			_ = batch.Set(place, id[:18], nil)
			_ = batch.Set(append([]byte{'i'}, id[:8]...), place[1:], nil)
			_ = batch.Set(key('s', from, number), nil, nil)
			_ = batch.Set(key('a', from, number), id[:12], nil)
			_ = batch.Set(key('a', account(), number), id[12:24], nil)
			number++
		}
		if err := batch.Commit(pebble.NoSync); err != nil {
			log.Fatal(err)
		}
	}
	if err := db.Flush(); err != nil {
		log.Fatal(err)
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	total := db.Metrics().Total()
	fmt.Printf("%.0f tx/s, %.1f µs of CPU each, %.0f bytes written each\n", float64(number)/time.Since(began).Seconds(),
		float64(usage.Utime.Nano()+usage.Stime.Nano())/1e3/float64(number), float64(total.BytesFlushed+total.BytesCompacted)/float64(number))
}
