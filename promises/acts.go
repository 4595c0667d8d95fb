package main

// Acts, as the validators' owners make them by docs/operators/operating.md.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

// Act is what the checker needs of a signed act's file.
type Act struct {
	Cut  Num `json:"cut"`
	Skip Num `json:"skip,omitzero"` // the next account's number, after one that loses blocks
	// Revoked has the keys that it revokes again, each with the key that must be left.
	Revoked []struct{ Key, Keeper Num } `json:"revokedAgain,omitzero"`
	// Before is the ledger's height before anything that was lost had been signed. It is below the cut if validators
	// went back and then made blocks before they halted.
	Before Num `json:"before,omitzero"`

	file         string
	began, ended time.Time // its signing
}

var mustFinish = regexp.MustCompile(`--finish (\d+)`)

// lastNumber is from the pattern's last match, or 0.
func lastNumber(pattern *regexp.Regexp, text string) (n Num) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		must(n.UnmarshalJSON([]byte(match[1])))
	}
	return n
}

// tryAct runs the one command on each stopped validator, the drafter first, and stops at a refusal.
func (r *Run) tryAct(signers []*Node, flags ...string) (act Act, refusal *Command) {
	file := filepath.Join(r.dir, fmt.Sprintf("act%d.json", r.rec.now().Milliseconds()))
	began := time.Now()
	for _, n := range signers {
		done := r.command(append([]string{"act", file, "--home", n.Home, "--yes"}, flags...)...)
		if done.Exit != 0 {
			return Act{}, done
		}
		act = result[Act](done)
	}
	act = Act{Cut: act.Cut, file: readFile(file), began: began, ended: time.Now()}
	var draft struct {
		Acts []struct{ Revoked []struct{ Key, Keeper Num } }
	}
	must(json.Unmarshal([]byte(act.file), &draft))
	act.Revoked = draft.Acts[len(draft.Acts)-1].Revoked
	return act, nil
}

func (r *Run) act(promise string, signers []*Node, flags ...string) Act {
	act, refusal := r.tryAct(signers, flags...)
	if !r.check(promise, "one command on each validator signs the act", refusal == nil, refusal) {
		abort("no act was signed")
	}
	return act
}

// skipOf works out a restore's first account number, by "Account numbers" in docs/contributors/ledger-rules.md. Only the votes in its block count.
func (r *Run) skipOf(act Act) Num {
	var genesis struct{ Created time.Time }
	var draft struct {
		Acts []struct {
			Validators []string
			Votes      []struct{ Signature string }
		}
	}
	must(json.Unmarshal([]byte(readFile(filepath.Join(r.Dir, "genesis.json"))), &genesis))
	must(json.Unmarshal([]byte(act.file), &draft))
	signed := draft.Acts[len(draft.Acts)-1]
	for _, n := range r.ledgers() {
		var told struct{ Handovers [][]byte }
		r.api.call(n, "LedgerService/ListHandovers", 2*time.Second, struct{}{}, &told)
		var dates []int64
		handovers := bytes.Join(told.Handovers, nil)
		for _, vote := range signed.Votes {
			signature, _ := hex.DecodeString(vote.Signature)
			if at := bytes.Index(handovers, signature); at >= 0 {
				dates = datesAround(handovers, at, signed.Validators)
			}
		}
		if liars := (len(signed.Validators) - 1) / 3; len(dates) > liars {
			slices.Sort(dates)
			date := dates[len(dates)-1-liars]
			r.check("RESTORE-2", "an act is dated when it was signed", act.began.UnixMilli() <= date && date <= act.ended.UnixMilli(), time.UnixMilli(date))
			return Num(250_000_001 + (date-genesis.Created.UnixMilli())/400)
		}
	}
	abort("no ledger node has the handover of the restore")
	return 0
}

// datesAround reads the dates of a list of votes, given where one's signature is.
// The act's file lacks the drafter's vote, which its node casts when it starts.
func datesAround(data []byte, signature int, validators []string) (dates []int64) {
	const countSize, keySize, dateSize, voteSize = 4, 32, 8, 32 + 8 + 64
	end := signature - keySize - dateSize
	for end+voteSize <= len(data) && slices.Contains(validators, hex.EncodeToString(data[end:][:keySize])) {
		end += voteSize
	}
	for at := end - voteSize; at >= countSize; at -= voteSize {
		dates = append(dates, int64(binary.LittleEndian.Uint64(data[at+keySize:])))
		if int(binary.LittleEndian.Uint32(data[at-countSize:])) == len(dates) {
			return dates
		}
	}
	return nil
}

// stopFurthestFirst stops some validators, and returns them with the one that has most blocks first.
func (r *Run) stopFurthestFirst(nodes []*Node) []*Node {
	nodes, heights := slices.Clone(nodes), map[*Node]Num{}
	for i, n := range nodes {
		if i == 2 { // the first two have halted the ledger, and the others may yet learn its last block
			time.Sleep(300 * time.Millisecond)
		}
		heights[n] = zeroIfNil(r.askLedger(n, "GetStatus", "")).Height
		n.term()
	}
	slices.Reverse(nodes)
	slices.SortStableFunc(nodes, func(a, b *Node) int { return cmp.Compare(heights[b], heights[a]) })
	return nodes
}

// actLosingNothing first has the validators decide a block that some have voted for, if the command asks for that.
func (r *Run) actLosingNothing(promise string, running, newcomers []*Node, flags ...string) Act {
	signers := r.stopFurthestFirst(running)
	act, refusal := r.tryAct(slices.Concat(signers, newcomers), flags...)
	if refusal == nil {
		return act
	}
	block := lastNumber(mustFinish, refusal.Result)
	if !r.check(promise, "an act that is refused says how to lose nothing", block > 0, refusal) {
		abort("no act was signed")
	}
	r.finishBlock(promise, signers, block)
	return r.act(promise, slices.Concat(r.stopFurthestFirst(signers), newcomers), flags...)
}

// finishBlock starts stopped validators, to decide that block and no more.
func (r *Run) finishBlock(promise string, signers []*Node, block Num) {
	for _, n := range signers {
		r.need("act", "--finish", fmt.Sprint(block), "--home", n.Home)
	}
	each(signers, (*Node).start)
	finished := until(rejoinLimit, func() bool {
		return !slices.ContainsFunc(signers, func(n *Node) bool { return zeroIfNil(r.askLedger(n, "GetStatus", "")).Height < block })
	})
	r.check(promise, "the validators finish the block that they had voted for", finished, signers[0].lastWords())
}

// halted reports whether the ledger comes to a stop, and stays there.
func (r *Run) halted() bool {
	const quiet = 4 * time.Second
	highest, since := Num(0), time.Now()
	return until(4*quiet, func() bool {
		for _, n := range r.ledgers() {
			height := zeroIfNil(r.askLedger(n, "GetStatus", "")).Height
			if height > highest {
				highest, since = height, time.Now()
			}
		}
		return time.Since(since) > quiet
	})
}
