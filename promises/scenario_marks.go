package main

// Validators restart while two of seven are down, by "Starting with an empty or old disk" in docs/operators/ledger-node.md.

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

func playMarks(r *Run) {
	r.begin(Founding{Validators: 7, Verifiers: 2, BlockTime: 250 * time.Millisecond})
	r.load(r.options.Rate / 3)
	r.advance(10)
	for _, fault := range shuffled(r.rng, []string{"none", "old disk", "old disk, started twice", "old disk, no mark", "empty disk", "no mark"}) {
		all := shuffled(r.rng, r.ledgers())
		down, up := all[:2], all[2:]
		backUpLive(up[0])
		each(down, (*Node).kill)
		r.advance(5) // which only the five hold, and the copy has not signed
		if fault == "none" {
			r.restartBesideTwoDown(up)
		} else {
			r.doubtBesideTwoDown(up[0], fault)
		}
		each(down, (*Node).start)
		if !r.rejoined("NODE-1", "two of seven were down, and a third had: "+fault, r.Nodes...) {
			break
		}
		r.advance(5)
	}
	r.drain()
	r.audit()
}

func (r *Run) restartBesideTwoDown(up []*Node) {
	for i, kind := range []string{"kill", "term", "crash loop", "kill", "kill"} {
		r.strike(kind, time.Second, up[i])
		if !r.rejoined("MARK-1", "a "+kind+" of a third validator", up...) {
			return
		}
		r.advance(4)
	}
}

// doubtBesideTwoDown expects the ledger to wait, since the node cannot know what its key has signed.
func (r *Run) doubtBesideTwoDown(n *Node, fault string) {
	n.kill()
	switch fault {
	case "empty disk":
		n.wipe()
	case "no mark":
	default:
		n.restore()
	}
	if fault == "no mark" || fault == "old disk, no mark" {
		must(os.Remove(r.markOf(n))) // as a reboot does
	}
	time.Sleep(2 * time.Second) // for a block that it has signed already
	before := r.highestBlock()
	n.start()
	if fault == "old disk, started twice" {
		time.Sleep(4 * time.Second)
		r.strike("term", 0, n)
	}
	time.Sleep(8 * time.Second)
	after := r.highestBlock()
	r.check("MARK-2", "with two of seven down, the ledger waits for a third that has: "+fault, before > 0 && after <= before+1, fmt.Sprint("it went from block ", before, " to ", after))
}

func (r *Run) highestBlock() (height Num) {
	for _, n := range slices.DeleteFunc(r.ledgers(), func(n *Node) bool { return !n.running() }) {
		height = max(height, zeroIfNil(r.askLedger(n, "GetStatus", "")).Height)
	}
	return height
}

// markOf works out which of the machine's marks is this node's, so that other clusters keep theirs.
func (r *Run) markOf(n *Node) string {
	block, _ := pem.Decode([]byte(readFile(filepath.Join(n.Home, "node.key"))))
	key, err := x509.ParsePKCS8PrivateKey(zeroIfNil(block).Bytes)
	must(err)
	mac := hmac.New(sha256.New, append([]byte(r.chain.ChainID), key.(ed25519.PrivateKey)...))
	mac.Write([]byte("name"))
	return fmt.Sprintf("/dev/shm/quayside-signed-%x", mac.Sum(nil)[:16])
}
