package main

// Too much traffic, and clients that stall.

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

func playOverload(r *Run) {
	// A low cap makes the ledger the limit, and not the processors.
	const perBlock, inboxItems = 2000, 32
	founding := Founding{Validators: 5, Verifiers: 2, BlockTime: 500 * time.Millisecond, TLS: true,
		Flags: []string{"--set", fmt.Sprint("limits.inbox_items=", inboxItems), "--set", fmt.Sprint("limits.block_signatures=", perBlock+2*inboxItems)}}
	capacity := perBlock / founding.BlockTime.Seconds()
	r.begin(founding)
	r.observe()
	many := traffic(2.5 * capacity)
	one := Load{Name: "one key", Senders: 1, FirstKey: 16_000, Keys: 1, Rate: 2.5 * capacity, Batch: 2000, Pause: 20 * time.Millisecond, GivesUp: true}
	many.Waits = false
	r.send(many, one, modest, forger)
	time.Sleep(4 * time.Second)
	r.during(Span{Kind: "flood", Capacity: perBlock}, func() { time.Sleep(15 * time.Second) })
	r.drain()
	r.audit()
}

// playStorm has many connections each send one transaction to a call, retry at once, and reconnect when turned away.
func playStorm(r *Run) {
	r.begin(Founding{Validators: 5, Verifiers: 2, BlockTime: 500 * time.Millisecond, TLS: true})
	r.observe()
	r.send(modest, Load{Name: "storm", Senders: 4000, FirstKey: firstTrader, Keys: 8000, Rate: 2 * r.options.Rate, Batch: 1, Pause: 200 * time.Millisecond, Reconnects: true})
	time.Sleep(6 * time.Second)
	r.strike("pause", 25*time.Second, r.ledgers()...)
	time.Sleep(10 * time.Second)
	r.during(Span{Kind: "after a storm"}, func() { time.Sleep(8 * time.Second) })
	r.drain()
	r.audit()
}

// playOneKey sends one key's numbers in turn, each in its own call, to the sequencers in turn. Nothing fails meanwhile.
func playOneKey(r *Run) {
	r.begin(steady)
	r.observe()
	for key := range Num(5) { // after a refusal all later numbers are true gaps, so each second has a new key
		var calls sync.WaitGroup
		began := time.Now()
		for sequence := range Num(r.options.Rate) {
			time.Sleep(time.Until(began.Add(time.Duration(sequence) * time.Second / time.Duration(r.options.Rate))))
			node := r.sequencers()[int(sequence)%len(r.sequencers())]
			calls.Go(func() {
				r.sendOnce(node, firstTrader+key, sequence, false, []Order{{Kind: "transfer", To: accounts - 1, Amount: 1}})
			})
		}
		calls.Wait()
	}
	r.drain()
	r.audit()
}

// stalledFiles stands for the units' 65,536, so that the flood can be small.
const stalledFiles = 1024

func stalledRefile() map[string]string {
	refile := theftIs("FLOOD-2")
	refile["NODE-6"] = "FLOOD-1"
	return refile
}

func playStalled(r *Run) {
	r.prepare(quick)
	for _, n := range r.ledgers() {
		n.Files = stalledFiles
	}
	r.launch()
	for _, step := range []func(*Run){stallUploads, inflateRequest, leaveUnread, fillPorts} {
		step(r)
	}
	r.audit()
}

// strangers is some connections that come from other addresses than the cluster's.
type strangers struct {
	mu   sync.Mutex
	open []net.Conn
}

func (s *strangers) dial(ctx context.Context, _, address string) (net.Conn, error) {
	s.mu.Lock()
	dialer := net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 254, 0, byte(1+len(s.open)%16))}}
	s.mu.Unlock()
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.open = append(s.open, conn)
	}
	return conn, err
}

// say opens a connection, sends some bytes and leaves it open. A node is free to turn it away.
func (s *strangers) say(n *Node, text []byte) {
	if conn, err := s.dial(context.Background(), "", n.address()); err == nil {
		_ = conn.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		_, _ = conn.Write(text)
	}
}

func (s *strangers) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.open {
		conn.Close()
	}
}

// http2 is a client on one connection, which takes in little of what it does not read.
func (s *strangers) http2() *http.Client {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{Protocols: &protocols, DialContext: s.dial, MaxConnsPerHost: 1,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 4096}}}
}

func stallUploads(r *Run) {
	var crowd strangers
	defer crowd.leave()
	// Ever smaller ones fill what room the larger leave.
	for _, kind := range []struct{ count, size int }{{34, 8_000_000}, {10, 1_000_000}, {8, 250_000}, {16, 140_000}} {
		upload := fmt.Appendf(nil, "POST /quayside.v1.LedgerService/Submit HTTP/1.1\r\nHost: node\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
			kind.size, bytes.Repeat([]byte(" "), kind.size-1))
		each(r.ledgers(), func(n *Node) {
			for range kind.count {
				crowd.say(n, upload)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	// A burst of large transactions, as a payment file makes.
	large := slices.Repeat([]Order{{Kind: "transfer", To: accounts - 1, Amount: 1}}, 256)
	leader, _ := r.leader()
	receipts := r.sendOnce(leader, firstTrader, 0, false, slices.Repeat([][]Order{large}, 400)...)
	last := receipts[len(receipts)-1]
	if !last.ticketed() {
		r.note("the burst beside the unfinished uploads was not accepted")
		return
	}
	posted := until(10*time.Second, func() bool { return r.sequencerStatus(leader).Posted.Ticket >= last.Ticket })
	r.check("FLOOD-1", "a burst is posted while each validator holds 256 MiB of unfinished uploads", posted, "it was accepted, and not posted in 10 s")
	crowd.leave()
	r.drain()
}

// inflateRequest sends a small gzip request that grows to 256 MiB.
func inflateRequest(r *Run) {
	var crowd strangers
	defer crowd.leave()
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write(make([]byte, 256<<20)) // a buffer takes all
	_ = packer.Close()
	n := r.verifiers()[0]
	before := n.peakMiB()
	request, _ := http.NewRequest(http.MethodPost, n.URL+"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", bytes.NewReader(envelope(1, packed.Bytes())))
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Encoding": {"gzip"}}
	if response, err := crowd.http2().Do(request); err == nil {
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
	r.check("LIMIT-1", fmt.Sprintf("a request of %d KiB costs a verifier under 128 MiB", packed.Len()>>10), n.peakMiB() < before+128, fmt.Sprintf("its peak went from %d to %d MiB", before, n.peakMiB()))
}

func leaveUnread(r *Run) {
	var crowd strangers
	n, left := r.ledgers()[0], make(chan struct{})
	defer close(left)
	for range 3 {
		client := crowd.http2()
		for range 900 {
			go func() {
				if response, err := client.Get(n.URL + "/v1/opening"); err == nil {
					<-left // its answer is never read
					response.Body.Close()
				}
			}()
		}
	}
	time.Sleep(5 * time.Second)
	r.check("FLOOD-1", "a validator outlives 3 connections with unread answers", n.unaskedExit() == "", n.unaskedExit())
	crowd.leave()
	r.rejoined("NODE-1", "unread answers", r.Nodes...)
}

// fillPorts restarts the lone defender while idle connections fill every validator's port.
func fillPorts(r *Run) {
	defender := r.verifiers()[0]
	each(r.verifiers()[1:], (*Node).kill)
	r.attack(Gang{Lie: "invented-withdrawal", Count: 1, Styles: "stall"})
	r.senders.begin(r.ctx)
	r.send(modest)
	r.awaitLie(defender)
	defender.kill()
	var crowd strangers
	each(r.ledgers(), func(n *Node) {
		for range stalledFiles {
			crowd.say(n, []byte("GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n"))
		}
	})
	defender.start()
	r.rejoined("FLOOD-2", "a restart while strangers hold idle connections to each validator", defender)
	r.awaitLiars()
	crowd.leave()
	r.drain()
}
