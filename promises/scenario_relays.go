package main

// Readers of relays, which keep cursors as docs/programmers/websocket.md says.

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

const (
	relaySilence = 6 * time.Second
	// A reader leaves its relay after up to this long.
	roaming, staying = 4 * time.Second, scenarioLimit
)

var channels = []string{
	"trades/0", "trades/1", "orders/203", "fills/204", "payments/205", "payments/2", "payments/3",
	"book/0/10", "book/1/500", "best/0", "ticker/0", "candles/0/1m",
	"provisional/book/0/10/instant", "provisional/book/1/50/100ms", "provisional/best/0/100ms",
}

type subscriber struct {
	run       *Run
	name      string
	signingID string
	cursors   map[string]*Num
	through   atomic.Uint64 // the last heartbeat with every channel live
}

func (r *Run) newSubscriber(name string, after *Num) *subscriber {
	s := &subscriber{run: r, name: name, signingID: hex.EncodeToString(r.chainID), cursors: map[string]*Num{}}
	for _, channel := range channels {
		s.cursors[channel] = after
	}
	return s
}

// subscribe starts a reader of every channel, after a block or else from the relay's last.
func (r *Run) subscribe(name string, stay time.Duration, after *Num) *subscriber {
	s := r.newSubscriber(name, after)
	r.readers.Go(func() {
		for rng := r.random(name); rest(r.readers.ctx, between(rng, 0, time.Second)); {
			leave := time.Now().Add(between(rng, stay/4, stay))
			s.visit(r.readers.ctx, pick(rng, r.role("relay")), func(m *RelayMessage) bool { return m.Type != "error" && time.Now().Before(leave) })
		}
	})
	return s
}

// visit records one connection, which lasts while goOn says so.
func (s *subscriber) visit(ctx context.Context, relay *Node, goOn func(*RelayMessage) bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rec := s.run.rec
	silence := time.AfterFunc(relaySilence, func() {
		rec.add(Event{At: rec.now() - relaySilence, Node: relay.Name, Failure: &Failure{Code: unanswered}, Relayed: &Relayed{Reader: s.name}})
		cancel()
	})
	defer silence.Stop()
	conn, err := s.run.api.dial(ctx, relay)
	for live := map[string]bool{}; err == nil; silence.Reset(relaySilence) {
		m := &RelayMessage{}
		err = conn.read(m)
		if err != nil {
			break
		}
		rec.add(Event{Node: relay.Name, Relayed: &Relayed{Reader: s.name, Got: m}})
		switch {
		case m.Type == "hello":
			for _, channel := range channels {
				request := &RelayRequest{Subscribe: []string{channel}, After: s.cursors[channel], SigningID: s.signingID}
				rec.add(Event{Node: relay.Name, Relayed: &Relayed{Reader: s.name, Sent: request}})
				conn.write(textFrame, encode(request))
			}
		case m.Type == "subscribed":
			live[m.Channel] = true
			s.advance(m.Height, m.Channel)
		case m.Type == "update" && !m.More && !m.Provisional:
			s.advance(m.Height, m.Channel)
		case m.Type == "heartbeat":
			s.advance(m.Height, slices.Collect(maps.Keys(live))...)
			if len(live) == len(channels) {
				s.through.Store(uint64(m.Height))
			}
		}
		if !goOn(m) {
			return
		}
	}
	rec.add(Event{Node: relay.Name, Failure: &Failure{dropped, clip(err.Error())}, Relayed: &Relayed{Reader: s.name}})
}

// advance takes the height as it is given, as the page says. A relay that named an earlier one would cause a repeat.
func (s *subscriber) advance(height Num, channels ...string) {
	for _, channel := range channels {
		s.cursors[channel] = &height
	}
}

func (r *Run) caughtUp(after string, readers ...*subscriber) {
	height := r.ledger("GetCursors", "").Height
	each(readers, func(s *subscriber) {
		reached := until(rejoinLimit, func() bool { return Num(s.through.Load()) >= height })
		r.check("RELAY-4", fmt.Sprintf("%s has every channel through block %d after %s", s.name, height, after), reached, s.through.Load())
	})
}

// quieten stops the traffic, and marks a time by which every order with a last block has ended and been removed.
func (r *Run) quieten() {
	r.drain()
	r.advance(40)
	r.during(Span{Kind: "quiet"}, func() { time.Sleep(3 * time.Second) })
}

func (r *Run) beginWithRelays() {
	founding := split
	founding.Challengers, founding.Flags = 1, []string{"--relays", r.addresses(2)}
	r.begin(founding)
}

func playRelays(r *Run) {
	r.beginWithRelays()
	r.noteCuts()
	r.load(r.options.Rate / 3)
	r.observeMarkets()
	readers := []*subscriber{r.subscribe("roamer", roaming, nil), r.subscribe("stayer", staying, nil), r.subscribe("other stayer", staying, nil)}
	time.Sleep(3 * time.Second)
	backUpLive(r.role("sequencer", "verifier")...)
	relays, kinds := r.role("relay"), []string{"kill", "term", "pause", "cut", "crash loop"}
	plans := []func(int) string{r.drawFaults(kinds), r.drawFaults(faultKinds), r.drawFaults(faultKinds)}
	for round := range faultKinds {
		victims := []*Node{pick(r.rng, relays), pick(r.rng, r.verifiers()), pick(r.rng, r.sequencers())}
		if !r.strikeMinority(victims, func(i int) string { return plans[i](round) }) {
			break
		}
		r.caughtUp("faults of a relay and its sources", readers...)
	}
	for _, outage := range shuffled(r.rng, [][2]string{{"kill", "relay"}, {"pause", "verifier"}, {"empty disk", "verifier"}, {"kill", "sequencer"}}) {
		story := fmt.Sprintf("%s on every %s", outage[0], outage[1])
		hold := 3 * time.Second
		if outage[0] == "pause" { // for so long that the relays must say that they are stalled
			hold += freshTime + relaySilence
		}
		r.strike(outage[0], hold, r.role(outage[1])...)
		r.rejoined("NODE-1", story, r.Nodes...)
		r.caughtUp(story, readers...)
	}
	r.caughtUp("a start from the first block", r.subscribe("latecomer", staying, new(Num(1))))
	r.quieten()
	r.audit()
}

// playRelaysRestored takes back blocks that the relays have passed on and still hold.
func playRelaysRestored(r *Run) {
	r.beginWithRelays()
	read := func(name string) {
		r.observeMarkets()
		r.caughtUp("a start from the first block", r.subscribe("roamer "+name, roaming, new(Num(1))), r.subscribe("stayer "+name, staying, new(Num(1))))
	}
	r.trade(func() { read("before") })
	backup, relays := r.tarBlocks(), r.role("relay")
	stale, told := r.newSubscriber("stale", nil), make([]atomic.Bool, len(relays))
	var cut, lost Num
	r.lose(func() Act {
		for i, relay := range relays {
			go r.newSubscriber("witness of "+relay.Name, nil).visit(r.ctx, relay, func(m *RelayMessage) bool {
				told[i].Store(m.Code == "restored")
				return true
			})
		}
		r.trade(func() { read("lost") })
		lost = r.ledger("GetCursors", "").Height
		each(r.ledgers(), func(n *Node) { n.kill(); n.wipe() })
		act := r.act("DATA-4", r.ledgers(), "--backup", backup)
		cut = act.Cut
		return act
	})
	for i, relay := range relays {
		r.check("RELAY-5", relay.Name+" ends a connection with `restored`", until(rejoinLimit, told[i].Load), relay.lastWords())
	}
	refusesOldCursors := func() {
		for _, relay := range relays {
			for _, after := range []Num{cut, lost} {
				var answer *RelayMessage
				until(rejoinLimit, func() bool {
					stale.advance(after, channels...)
					stale.visit(r.ctx, relay, func(m *RelayMessage) bool { answer = m; return m.Type == "hello" || m.Type == "heartbeat" })
					return answer != nil && answer.Code != "unavailable"
				})
				r.check("RELAY-5", relay.Name+" refuses a cursor from before the restore", zeroIfNil(answer).Code == "restored", lazy{answer})
			}
		}
	}
	refusesOldCursors()
	r.trade(func() {
		read("after")
		r.reach(lost + 3*inboxBlocks) // past the lost heights, and the time in which cancels go first
		r.strike("kill", 0, relays[0])
		r.rejoined("NODE-1", "a kill", relays[0])
		refusesOldCursors()
	})
	r.audit()
}
