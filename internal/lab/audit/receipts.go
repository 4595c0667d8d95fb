package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/lab/audit/model"
)

// attempts is the set of answers that one transaction has had.
type attempts uint8

const (
	wasRefused attempts = 1 << iota
	wasUnknown
	wasTaken
	wasUsed
)

// stray is a transaction that was sent, and is not on the ledger.
type stray struct{ key, sequence, id uint64 }

// receipts is what the third pass remembers of the sequencers' answers.
type receipts struct {
	logs      map[uint64]bool
	doubted   map[stray]Call    // strays with an unknown answer, and no `used`
	void      map[stray]bool    // refused for a revoked key
	revokedIn map[uint64]uint64 // by key: the block
	marks     map[uint64]mark   // by ticket, with the lowest height given
	lost      map[uint64]string // accepted strays, by ticket
	asked     map[uint64]rising // for keys whose next number was asked: it, by the acceptances so far
}

type mark struct {
	height uint64
	call   Call
}

func newReceipts() receipts {
	return receipts{logs: map[uint64]bool{},
		doubted: map[stray]Call{}, void: map[stray]bool{}, revokedIn: map[uint64]uint64{}, marks: map[uint64]mark{}, lost: map[uint64]string{}, asked: map[uint64]rising{}}
}

// noteLog counts the log's ids. Tickets are judged as if there were one, since no run loses an accepted transaction.
func (j *judge) noteLog(log uint64) {
	j.talk.logs[log] = true
	j.LogIDs = len(j.talk.logs)
}

func (j *judge) checkSubmit(c Call, request *api.SubmitRequest) {
	response := as[*api.SubmitResponse](c.Response)
	if response != nil && len(response.GetReceipts()) != len(request.GetTransactions()) {
		j.violate(RefusedIsNot, "%v answered %d transactions with %d receipts", c, len(request.GetTransactions()), len(response.GetReceipts()))
		return
	}
	for i, data := range request.GetTransactions() {
		var receipt *api.Receipt // whose status is unknown
		if response != nil {
			receipt = response.Receipts[i]
		} else if c.Code == codeInvalid || c.Code == codeOtherChain {
			receipt = &api.Receipt{Status: api.Receipt_REFUSED}
		}
		status := receipt.GetStatus()
		taken := status == api.Receipt_ACCEPTED || status == api.Receipt_POSTED
		switch txs := model.DecodeSingle(data).Txs; {
		case (c.Forged || len(txs) == 0) && taken:
			j.violate(NoForgery, "%v took the forged transaction %x", c, data)
		case c.Forged && status == api.Receipt_REFUSED:
			j.exercise(NoForgery, 1)
		case !c.Forged && len(txs) > 0:
			if taken {
				j.noteLog(response.GetLogId())
			}
			j.checkReceipt(c, stray{txs[0].Key, txs[0].Sequence, j.idOf('T', txs[0].Body)}, receipt)
		}
	}
}

func (s stray) String() string {
	return fmt.Sprintf("transaction %016x… (key %d, sequence number %d)", s.id, s.key, s.sequence)
}

func (j *judge) checkReceipt(c Call, tx stray, receipt *api.Receipt) {
	number, used := j.order.user(tx.key, tx.sequence)
	p := &posted{}
	found := used && j.order.txs[number].id == tx.id
	if found {
		p = &j.order.txs[number]
	}
	switch receipt.GetStatus() {
	case api.Receipt_REFUSED:
		if p.attempts |= wasRefused; receipt.GetRefusal().GetCode() == api.Refusal_OVERLOADED {
			j.exercise(RefusedIsNot, 1)
		}
		if receipt.GetRefusal().GetCode() == api.Refusal_REVOKED_KEY {
			j.checkRevoked(c, tx, found && !p.revoked)
		}
	case api.Receipt_UNKNOWN:
		j.exercise(UnknownSettles, 1)
		if p.attempts |= wasUnknown; !used {
			j.talk.doubted[tx] = Call{Node: c.Node, Ended: c.Ended}
		}
	case api.Receipt_USED:
		if p.attempts |= wasUsed; !used {
			j.violate(UnknownSettles, "%v answered %v as used, and that number never was", c, tx)
		}
	case api.Receipt_POSTED:
		j.exercise(PostedIsInBlock, 1)
		if !found || j.order.heightOf(number) > receipt.GetHeight() {
			j.violate(PostedIsInBlock, "%v reported %v posted by block %d, and it was not", c, tx, receipt.GetHeight())
		}
		fallthrough
	case api.Receipt_ACCEPTED:
		j.exercise(AcceptedIsPosted, 1)
		j.checkAcceptance(c, tx, receipt.GetTicket(), p, found)
	}
}

// checkRevoked holds that this refusal settles a transaction: it never has an effect.
func (j *judge) checkRevoked(c Call, tx stray, ran bool) {
	j.talk.void[tx] = true
	j.RevokedRefusals++
	if height, revoked := j.talk.revokedIn[tx.key]; !revoked {
		j.violate(UnknownSettles, "%v refused %v for a revoked key, and that key never was", c, tx)
	} else if ran {
		j.violate(UnknownSettles, "%v refused %v for a revoked key, and it ran before the key was revoked", c, tx)
	} else if j.unsignedAt(c.Ended, height) {
		j.violate(UnknownSettles, "%v refused %v for a revoked key, before there was a block %d to revoke it", c, tx, height)
	}
}

func (j *judge) checkAcceptance(c Call, tx stray, ticket uint64, p *posted, found bool) {
	if !found {
		j.talk.lost[ticket] = tx.String()
		j.violate(AcceptedIsPosted, "%v accepted %v with ticket %d, and it was never posted", c, tx, ticket)
	} else if ticket == 0 || p.ticket != 0 && p.ticket != ticket {
		j.violate(AcceptedIsPosted, "%v gave %v ticket %d, and before it had %d", c, tx, ticket, p.ticket)
	}
	p.attempts, p.ticket = p.attempts|wasTaken, cmp.Or(p.ticket, ticket)
	if next, asked := j.talk.asked[tx.key]; asked {
		next.raise(c.Ended, tx.sequence+1)
		j.talk.asked[tx.key] = next
	}
	j.progress(&j.clock.accepting, c.Ended, ticket)
}

func (j *judge) takeMark(c Call, m *api.PostedMark) {
	if m.GetTicket() == 0 {
		return
	}
	j.noteLog(m.GetLogId())
	j.exercise(PostedIsInBlock, 1)
	if old, seen := j.talk.marks[m.GetTicket()]; !seen || m.GetHeight() < old.height {
		j.talk.marks[m.GetTicket()] = mark{m.GetHeight(), c}
	}
	j.progress(&j.clock.posting, c.Ended, m.GetTicket())
}

func (j *judge) checkNext(c Call, response *api.NextSequenceResponse) {
	keys := as[*api.NextSequenceRequest](c.Request).GetKeys()
	for i, next := range response.GetSequences()[:min(len(keys), len(response.GetSequences()))] {
		j.exercise(NextIsCurrent, 1)
		_, exists := j.order.user(keys[i], next-1)
		if least := j.talk.asked[keys[i]].before(c.Began); next < least {
			j.violate(NextIsCurrent, "%v gave key %d the next number %d, after %d was accepted", c, keys[i], next, least-1)
		} else if next > 0 && !exists {
			j.violate(NextIsCurrent, "%v gave key %d the next number %d, and %d was never posted", c, keys[i], next, next-1)
		}
	}
}

// endOfReceipts checks what only the whole record can show.
func (j *judge) endOfReceipts() {
	type place struct {
		ticket uint64
		number int
	}
	var firstInBlock []place // the first ticket known in each block that has one
	var last place
	for number, p := range j.order.txs {
		if p.attempts&wasRefused != 0 && p.attempts&(wasUnknown|wasTaken) == 0 {
			j.violate(RefusedIsNot, "transaction %016x… was only ever refused, and is in block %d", p.id, j.order.heightOf(number))
		}
		if p.attempts&wasUsed != 0 && p.attempts&(wasUnknown|wasTaken) == 0 {
			j.violate(UnknownSettles, "transaction %016x… was called used with no attempt in doubt, and is itself in block %d", p.id, j.order.heightOf(number))
		}
		if p.ticket == 0 {
			continue
		}
		if p.ticket <= last.ticket {
			j.violate(AcceptedIsPosted, "ticket %d is transaction %d of the posted order, after ticket %d at %d", p.ticket, number, last.ticket, last.number)
		}
		if last.ticket == 0 || number >= j.order.ends[j.order.heightOf(last.number)] {
			firstInBlock = append(firstInBlock, place{p.ticket, number})
		}
		last = place{p.ticket, number}
	}
	highest := uint64(0)
	for ticket, m := range j.talk.marks {
		highest = max(highest, ticket)
		// The first ticket known to lie past the mark's block must lie past its ticket too.
		at, _ := slices.BinarySearchFunc(firstInBlock, m.height+1, func(p place, height uint64) int { return cmp.Compare(j.order.heightOf(p.number), height) })
		if m.height > j.Blocks || ticket > uint64(j.order.ends[m.height]) || at < len(firstInBlock) && firstInBlock[at].ticket <= ticket {
			j.violate(PostedIsInBlock, "%v reported every ticket up to %d posted by block %d, and some were not", m.call, ticket, m.height)
		}
	}
	for ticket, tx := range j.talk.lost {
		if ticket <= highest {
			j.violate(PostedIsInBlock, "a mark covers ticket %d, and %s is in no block", ticket, tx)
		}
	}
	for tx, c := range j.talk.doubted {
		if !j.talk.void[tx] {
			j.violate(UnknownSettles, "%v left %v unknown, and nothing ever used its number", c, tx)
		}
	}
}
