// Package flood plays strangers with no key who try to exhaust a test cluster's nodes.
//
// Each [Kind] would stop an unguarded node, or take gigabytes of it. A stranger makes its
// connections again whenever the node drops them, until it is told to stop.
package flood

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

const (
	// UsualSources is how many addresses a flood comes from on one machine.
	UsualSources = 8
	// streams is one under what a node allows a connection.
	streams = 999
	// redial keeps a stranger from being a flood of mere packets, which no program can stop.
	redial = 250 * time.Millisecond
)

// Kind is one way to misuse a connection. The stranger sends its script, keeps the connection open, and takes no answer.
// The zero value says nothing at all.
type Kind struct {
	script []byte
	http2  bool
}

// Post sends a whole request.
func Post(path string, body []byte) Kind { return post(path, "", body, 0) }

// Unfinished sends all of a request but its last byte.
func Unfinished(path string, size int) Kind {
	return post(path, "", make([]byte, size), 1)
}

// EmptyList is a request of size bytes that lists empty elements, each far larger once it is decoded.
func EmptyList(field byte, size int) []byte { return bytes.Repeat([]byte{field<<3 | 2, 0}, size/2) }

// Bomb sends gRPC reflection a small message that unpacks to size bytes.
func Bomb(size int) Kind {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = io.CopyN(w, zeros{}, int64(size)) // memory takes every write
	_ = w.Close()
	message := append(binary.BigEndian.AppendUint32([]byte{1}, uint32(packed.Len())), packed.Bytes()...)
	return multiplexed(1, "POST", "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", message,
		"content-type", "application/grpc", "grpc-encoding", "gzip")
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

// LargeHeaders asks for a page with a megabyte of headers.
func LargeHeaders(path string) Kind {
	return post(path, "Padding: "+strings.Repeat("x", 1<<20-1024)+"\r\n", nil, 0)
}

// UnreadGets opens as many downloads as one connection may.
func UnreadGets(path string) Kind { return multiplexed(streams, "GET", path, nil) }

// UnreadCalls makes as many calls as one connection may.
func UnreadCalls(path string, body []byte) Kind {
	return multiplexed(streams, "POST", path, body, "content-type", "application/proto")
}

func post(path, headers string, body []byte, missing int) Kind {
	head := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: node\r\nContent-Type: application/proto\r\nContent-Length: %d\r\n%s\r\n",
		path, len(body)+missing, headers)
	return Kind{script: append(head, body...)}
}

// multiplexed speaks HTTP/2, and gives the node no window for its answers.
func multiplexed(count uint32, method, path string, body []byte, headers ...string) Kind {
	const frameBytes = 16 << 10
	script := bytes.NewBufferString(http2.ClientPreface)
	frames := http2.NewFramer(script, nil) // memory takes every write
	_ = frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	headers = append([]string{":method", method, ":scheme", "http", ":authority", "node", ":path", path}, headers...)
	for i := range count {
		block.Reset()
		for h := 0; h < len(headers); h += 2 {
			_ = encoder.WriteField(hpack.HeaderField{Name: headers[h], Value: headers[h+1]})
		}
		_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: len(body) == 0})
		for at := 0; at < len(body); at += frameBytes {
			_ = frames.WriteData(2*i+1, at+frameBytes >= len(body), body[at:min(at+frameBytes, len(body))])
		}
	}
	return Kind{script: script.Bytes(), http2: true}
}

// Flood is the strangers of one test.
type Flood struct {
	// Sources is how many loopback addresses they use, from 127.0.0.2 on. With 0, the system chooses.
	Sources int
	// Dialled counts their connections.
	Dialled atomic.Int64

	running sync.WaitGroup
}

// Start keeps count connections of this kind open to a node, until ctx ends.
func (f *Flood) Start(ctx context.Context, address string, count int, kind Kind) {
	for i := range count {
		f.running.Go(func() {
			for again := true; again; again = clock.Sleep(ctx, redial) {
				f.hold(ctx, address, i, kind)
			}
		})
	}
}

// Wait returns once every stranger has gone.
func (f *Flood) Wait() { f.running.Wait() }

func (f *Flood) hold(ctx context.Context, address string, number int, kind Kind) {
	target, err := url.Parse(call.URL(address))
	if err != nil {
		return
	}
	var dialer net.Dialer
	if to, _ := netip.ParseAddr(target.Hostname()); to.IsLoopback() && f.Sources > 0 {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+number%f.Sources))}
	}
	socket, err := dialer.DialContext(ctx, "tcp", target.Host)
	if err != nil {
		return
	}
	f.Dialled.Add(1)
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	conn := socket
	if target.Scheme == "https" && kind.script != nil {
		protocol := map[bool]string{true: "h2", false: "http/1.1"}[kind.http2]
		conn = tls.Client(socket, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}}) // it has no use for the answers
	}
	if _, err := conn.Write(kind.script); err == nil {
		_, _ = io.Copy(io.Discard, conn) // until the node hangs up; an HTTP/2 answer has no window to come through
	}
}
