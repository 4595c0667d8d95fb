package main

// The provisional feed, against the receipts and the posted order.

import "slices"

// judgeProvisional checks the feed's tickets, and that it skips none of the watched account's.
// Receipts show some gaps, and sequence numbers also those of transactions whose receipts were lost.
func (j *Judge) judgeProvisional(holders map[ticket]Signed) {
	own := watchedTickets(holders)
	var last ticket
	var sequence *Num
	for _, e := range j.events {
		if e.Provisional == nil {
			continue
		}
		if reset := e.Provisional.Reset; reset != nil {
			last, sequence = ticket{reset.LogID, max(reset.NextTicket, 1) - 1}, nil
		}
		for _, shown := range e.Provisional.Transactions {
			sent, known := holders[ticket{last.log, shown.Ticket}]
			j.check("POST-7", shown.Ticket > last.number, "%s showed %+v after ticket %d", e.when(), shown, last.number)
			j.insist("POST-7", !known || sent.Key == shown.Key && sent.Sequence == shown.Sequence,
				"%s showed %+v, whose receipt is for key %d, sequence %d", e.when(), shown, sent.Key, sent.Sequence)
			if at, _ := slices.BinarySearch(own[last.log], last.number+1); at < len(own[last.log]) {
				due := own[last.log][at]
				j.insist("POST-7", due >= shown.Ticket, "%s showed %+v, and left out ticket %d", e.when(), shown, due)
			}
			if shown.Key == provisionalAccount {
				if sequence != nil && shown.Sequence != *sequence+1 {
					j.insist("POST-7", j.followsCopy(shown.Key, *sequence, shown.Sequence), "%s showed %+v after that key's sequence %d", e.when(), shown, *sequence)
				}
				sequence = &shown.Sequence
			}
			last.number = shown.Ticket
		}
	}
}

// watchedTickets lists, for each log and in order, those that the watched account was given.
func watchedTickets(holders map[ticket]Signed) map[Num][]Num {
	own := map[Num][]Num{}
	for t, sent := range holders {
		if sent.Key == provisionalAccount {
			own[t.log] = append(own[t.log], t.number)
		}
	}
	for _, tickets := range own {
		slices.Sort(tickets)
	}
	return own
}

// followsCopy reports whether a loss of disks had one of a key's numbers posted again, with another as that key's very next.
// A log from an old disk has that jump itself, so a feed that shows it has left nothing out.
func (j *Judge) followsCopy(key, copied, next Num) bool {
	var before *Tx
	for i := range j.posted {
		tx := &j.posted[i]
		if tx.Route != sequenced || tx.Key != key {
			continue
		}
		if before != nil && before.Sequence == copied && tx.Sequence == next && slices.Contains(j.copies[before.ID], before) {
			return true
		}
		before = tx
	}
	return false
}
