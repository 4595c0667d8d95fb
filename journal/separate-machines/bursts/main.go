// Command bursts times one block's worth of bytes, every 2 s, over so many TCP
// connections side by side. The sender's machine sets the congestion control.
//
//	go run ./journal/separate-machines/bursts -listen :7900
//	go run ./journal/separate-machines/bursts -to HOST:7900 -connections 16
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	blockBytes = 3_500_000
	blockTime  = 2 * time.Second
	blocks     = 15
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// acknowledge answers each length and its bytes with one byte.
func acknowledge(conn net.Conn) {
	defer conn.Close()
	for size := uint32(0); binary.Read(conn, binary.LittleEndian, &size) == nil; {
		must(io.CopyN(io.Discard, conn, int64(size)))
		must(conn.Write([]byte{1}))
	}
}

func send(address string, count int) {
	var conns []net.Conn
	for range count {
		conns = append(conns, must(net.Dial("tcp", address)))
	}
	share := make([]byte, 4+blockBytes/count)
	binary.LittleEndian.PutUint32(share, uint32(len(share)-4))
	var times []time.Duration
	for tick := time.Tick(blockTime); len(times) < blocks; <-tick {
		began := time.Now()
		var sends sync.WaitGroup
		for _, conn := range conns {
			sends.Go(func() {
				must(conn.Write(share))
				must(conn.Read(make([]byte, 1)))
			})
		}
		sends.Wait()
		times = append(times, time.Since(began).Round(time.Millisecond))
	}
	first := times[0]
	slices.Sort(times)
	fmt.Printf("connections=%d first=%v median=%v slowest=%v\n", count, first, times[blocks/2], times[blocks-1])
}

func main() {
	listen, to, count := flag.String("listen", "", "receive here"), flag.String("to", "", "send there"), flag.Int("connections", 1, "side by side")
	if flag.Parse(); *to != "" {
		send(*to, *count)
		return
	}
	for listener := must(net.Listen("tcp", *listen)); ; {
		go acknowledge(must(listener.Accept()))
	}
}
