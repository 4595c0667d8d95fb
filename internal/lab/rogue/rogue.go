// Package rogue is a validator that lies when it is told to, on a devnet.
//
// It is the real node with its two ports wrapped, so that until then it is as good as any other.
// The rogues of a chain are the first validators of its genesis, as many as may be faulty.
// They need not talk to act together, since each works out the same lie from what it sees.
//
//	PUT /lies/double-signing     begins that lie
//	DELETE /lies/double-signing  ends it, and answers with how often it was told
package rogue

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// Lie is a way to be dishonest.
type Lie string

// The lies.
const (
	// DoubleSigning proposes one block to some validators and another to the rest, and votes both ways on every block.
	DoubleSigning Lie = "double-signing"
	// FalseReceipts signs for chunks that it has not read, forges some of those signatures, and gives nobody the bytes.
	FalseReceipts Lie = "false-receipts"
	// WrongAnswers serves wrong blocks, chunks and files, or stalls over them. It changes its answers, and drops what is submitted.
	WrongAnswers Lie = "wrong-answers"
	// HurriedBlocks proposes without the pause between blocks, and dates its votes an hour ahead.
	HurriedBlocks Lie = "hurried-blocks"
	// StolenTurns sends junk for honest proposers' blocks, and votes against those before they are proposed.
	StolenTurns Lie = "stolen-turns"
)

// Lies lists them all.
func Lies() []Lie {
	return []Lie{DoubleSigning, FalseReceipts, WrongAnswers, HurriedBlocks, StolenTurns}
}

// Path is where a lie is begun and ended.
func (l Lie) Path() string { return "/lies/" + string(l) }

// Count returns how many of a chain's validators are rogues.
func Count(g *genesis.Genesis) int { return len(g.Validators) - g.Quorum() }

// habit is the state of one lie.
type habit struct {
	on   atomic.Bool
	told atomic.Int64
}

type rogue struct {
	genesis *genesis.Genesis
	chain   frame.ChainID
	key     ed25519.PrivateKey
	place   uint8
	lies    map[Lie]*habit
}

// Run is [validator.Run] for a rogue.
func Run(ctx context.Context, homeDir string, cfg validator.Config, log *slog.Logger) error {
	g, err := home.LoadGenesis(filepath.Join(homeDir, genesis.FileName))
	if err != nil {
		return err
	}
	if !g.Devnet {
		return errors.New("a rogue runs only on a devnet")
	}
	key, err := keyfile.Read(filepath.Join(homeDir, home.KeyFile))
	if err != nil {
		return err
	}
	place := slices.Index(g.Validators[:Count(g)], keyfile.Public(key))
	if place < 0 {
		return fmt.Errorf("only the first %d of this chain's validators can be rogues, and %s is not one", Count(g), homeDir)
	}
	r := &rogue{genesis: g, chain: g.ID(), key: key, place: uint8(place), lies: map[Lie]*habit{}}
	for _, lie := range Lies() {
		r.lies[lie] = new(habit)
	}
	receipts := &receipts{rogue: r}
	return validator.RunWithHooks(ctx, homeDir, cfg, validator.Hooks{
		Hasty: r.lies[HurriedBlocks].on.Load,
		Links: func(reactors *comet.Reactors) {
			receipts.Reactor = reactors.Side
			reactors.Consensus, reactors.Side = newVoter(r, reactors.Consensus), receipts
		},
		Serve: func(honest http.Handler) http.Handler { return r.orders(receipts.serve(r.answers(honest))) },
	}, log)
}

// tells reports whether a lie is on, and counts it as told.
func (r *rogue) tells(lie Lie) bool {
	h := r.lies[lie]
	if !h.on.Load() {
		return false
	}
	h.told.Add(1)
	return true
}

// orders adds the requests that begin and end each lie.
func (r *rogue) orders(rest http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", rest)
	for lie, h := range r.lies {
		mux.HandleFunc("PUT "+lie.Path(), func(http.ResponseWriter, *http.Request) { h.on.Store(true) })
		mux.HandleFunc("DELETE "+lie.Path(), func(w http.ResponseWriter, _ *http.Request) {
			h.on.Store(false)
			fmt.Fprint(w, h.told.Swap(0))
		})
	}
	return mux
}
