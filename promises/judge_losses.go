package main

// What the loss of two or three sequencers' disks excuses, by "When the log takes a new id" in docs/operators/sequencer.md.

import (
	"slices"
	"time"
)

// dateLosses gives each loss the last block that was seen before it.
func (j *Judge) dateLosses() {
	heights := j.heights()
	for _, loss := range j.losses {
		loss.Loss.Height = heights.before(loss.At)
	}
}

// lostTickets are those on no disk that was left, and in no block yet.
// The first loss after a ticket was given is the only one that can excuse it.
func (j *Judge) lostTickets() map[ticket]bool {
	if len(j.losses) == 0 {
		return nil
	}
	lost, seen, postedIn := map[ticket]bool{}, map[ticket]bool{}, map[string]Num{}
	for _, tx := range slices.Backward(j.posted) {
		postedIn[tx.ID] = tx.Height
	}
	for _, e := range j.events {
		next := slices.IndexFunc(j.losses, func(loss Event) bool { return e.At < loss.At })
		if e.Submit == nil || next < 0 {
			continue
		}
		loss := j.losses[next]
		for i, sent := range e.Submit.Sent {
			if t := (ticket{e.Submit.LogID, e.receipt(i).Ticket}); e.receipt(i).ticketed() && !seen[t] {
				height, posted := postedIn[sent.ID]
				kept := t.log == loss.Loss.LogID && t.number <= loss.Loss.Ticket
				seen[t], lost[t] = true, !kept && (!posted || height > loss.Loss.Height)
			}
		}
	}
	return lost
}

// lossBetween reports whether disks were lost after a time and before a block. A log that has forgotten a transaction may post it again, to no effect.
func (j *Judge) lossBetween(at time.Duration, height Num) bool {
	return slices.ContainsFunc(j.losses, func(loss Event) bool { return at < loss.At && loss.Loss.Height < height })
}

// firstSent has no time for a command's transaction, which so counts as sent at the start.
func (j *Judge) firstSent() map[string]time.Duration {
	first := map[string]time.Duration{}
	for _, e := range slices.Backward(j.events) {
		for _, sent := range zeroIfNil(e.Submit).Sent {
			first[sent.ID] = e.At
		}
	}
	return first
}
