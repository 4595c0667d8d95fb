package main

// Validators that lie. The checker's own readers ask only the honest ones, and nodes and commands ask all.

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"time"
)

var validatorLies = []string{"double-signing", "false-receipts", "wrong-answers", "hurried-blocks", "stolen-turns"}

func playCheats(r *Run) {
	if !r.offers("rogue", "--home") {
		r.note("this build has no validator that lies")
		return
	}
	r.prepare(Founding{Validators: 7, Verifiers: 2, BlockTime: 250 * time.Millisecond})
	all, rogues := r.Nodes, r.ledgers()[:2]
	for _, n := range rogues {
		n.Args[1] = "rogue"
	}
	r.launch()
	r.noteCuts()
	r.Nodes = slices.DeleteFunc(slices.Clone(all), func(n *Node) bool { return slices.Contains(rogues, n) })
	r.rogues = r.voterNames()[:len(rogues)]
	r.attack(Gang{Lie: "mixed", Count: 6, Styles: "prompt,slow,jam"})
	r.load(r.options.Rate / 3)
	time.Sleep(3 * time.Second)
	backUpLive(r.role("sequencer", "verifier")...)
	for _, lies := range append(slices.Collect(slices.Chunk(shuffled(r.rng, validatorLies), 1)), validatorLies) {
		if !r.whileCheating(rogues, lies) {
			break
		}
	}
	r.drain()
	r.awaitPayouts()
	r.readers.stop()
	r.Nodes = all
	r.audit()
}

// voterNames are the validators' names in logged votes, in the order of their folders.
func (r *Run) voterNames() (names []string) {
	var genesis struct{ Validators []string }
	must(json.Unmarshal([]byte(readFile(filepath.Join(r.Dir, "genesis.json"))), &genesis))
	for _, text := range genesis.Validators {
		key, err := hex.DecodeString(text)
		must(err)
		names = append(names, fmt.Sprintf("%.6X", sha256.Sum256(key)))
	}
	return names
}

func (r *Run) whileCheating(rogues []*Node, lies []string) (rejoined bool) {
	for _, lie := range lies {
		r.orderLie(http.MethodPut, lie, rogues)
	}
	began, first := time.Now(), r.ledger("GetCursors", "").Height
	time.Sleep(3 * time.Second)
	// With the rogues, a struck validator would be the third at fault. NODE-2 is for one.
	rejoined = r.strikeEach(Span{Kind: "cheats"}, r.oneOfEach()[1:], r.drawFaults(faultKinds))
	last := r.ledger("GetCursors", "").Height
	due := time.Since(began).Seconds() / r.blocks(1).Seconds()
	r.check("BASE-4", fmt.Sprint("the ledger goes on, and gains at most 2% and three blocks, under ", lies),
		first < last && float64(last-first) <= 1.02*due+3, fmt.Sprintf("from block %d to %d in the time of %.0f", first, last, due))
	for _, lie := range lies {
		if told := r.orderLie(http.MethodDelete, lie, rogues); told == 0 && len(lies) == 1 {
			abort("no validator told the lie %s", lie)
		}
	}
	return rejoined
}

// orderLie begins a lie or ends it. An end is answered with how often it was told.
func (r *Run) orderLie(method, lie string, rogues []*Node) (told Num) {
	for _, n := range rogues {
		request, _ := http.NewRequestWithContext(r.ctx, method, n.URL+"/lies/"+lie, nil)
		response, err := r.api.Do(request)
		must(err)
		text, _ := io.ReadAll(response.Body)
		response.Body.Close()
		var count Num
		if response.StatusCode != http.StatusOK {
			abort("%s %s at %s: %s", method, lie, n.Name, response.Status)
		} else if count.UnmarshalJSON(text) == nil {
			told += count
		}
	}
	return told
}
