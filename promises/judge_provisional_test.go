package main

import (
	"fmt"
	"slices"
	"testing"
)

func TestOnlyAJumpInTheLogItselfExcusesOneInTheFeed(t *testing.T) {
	for name, c := range map[string]struct {
		posted, shown []Num // sequence numbers
		loss, broken  bool
	}{
		"an old disk's number, and then a new one": {[]Num{0, 1, 2, 0, 3}, []Num{0, 3}, true, false},
		"the same, with no disk lost":              {[]Num{0, 1, 2, 0, 3}, []Num{0, 3}, false, true},
		"nothing was posted again":                 {[]Num{0, 1, 2, 3}, []Num{0, 3}, true, true},
		"a second copy is left out":                {[]Num{0, 1, 2, 0, 1, 3}, []Num{0, 3}, true, true},
		"a new number is left out":                 {[]Num{0, 1, 0, 2, 3}, []Num{0, 3}, true, true},
	} {
		feed := &Provisional{Reset: &Reset{LogID: 1, NextTicket: 1}}
		for i, sequence := range c.shown {
			feed.Transactions = append(feed.Transactions, Foreseen{Num(i + 1), provisionalAccount, sequence})
		}
		j := judgeOf(Event{Provisional: feed})
		if c.loss {
			j.gather(Event{At: 1, Loss: &Mark{}})
		}
		for i, sequence := range c.posted {
			tx := Tx{Number: Num(i), Height: 1, ID: fmt.Sprint(sequence), Route: sequenced, Key: provisionalAccount, Sequence: sequence}
			if slices.Contains(c.posted[:i], sequence) {
				tx.Effect = "EFFECT_WRONG_SEQUENCE"
			}
			j.posted = append(j.posted, tx)
		}
		j.judgeOrder()
		j.judgeProvisional(nil)
		if broken(j, "POST-7") != c.broken {
			t.Errorf("%s: POST-7 has %+v", name, j.Tallies["POST-7"])
		}
	}
}

func TestAFeedMustGoOnFromItsResetsTicket(t *testing.T) {
	holders := map[ticket]Signed{{1, 5}: {Key: provisionalAccount}, {1, 9}: {Key: provisionalAccount, Sequence: 1}}
	for from, want := range map[Num]bool{5: true, 6: false, 9: false, 10: true} {
		j := judgeOf(Event{Provisional: &Provisional{Reset: &Reset{LogID: 1, NextTicket: from}, Transactions: []Foreseen{{9, provisionalAccount, 1}}}})
		j.judgeProvisional(holders)
		if broken(j, "POST-7") != want {
			t.Errorf("from ticket %d: POST-7 has %+v", from, j.Tallies["POST-7"])
		}
	}
}
