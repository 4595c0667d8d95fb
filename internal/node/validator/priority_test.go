package validator_test

import (
	"bytes"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/sys/net/pass"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// withPass shows the pass that a key signed for some host.
type withPass struct{ host, pass string }

func (p withPass) Do(request *http.Request) (*http.Response, error) {
	request.Host = p.host
	request.Header.Set(pass.Header, p.pass)
	return httpClient.Do(request)
}

// submitAs sends node 0 transactions under rich's pass for host, and returns how many of them waited among the strangers'.
func (w *world) submitAs(host string, txs ...[]byte) (demoted int, refusals []*api.LedgerRefusal) {
	const metric = "quayside_ledger_demoted_total"
	node := apiconnect.NewLedgerServiceClient(withPass{host, pass.Sign(rich, w.state.ID(), host)}, serve.URL(w.Addresses[0]))
	before := w.metric(0, metric)
	response := must(node.Submit(w.t.Context(), &api.LedgerSubmitRequest{Transactions: txs}))
	return int(w.metric(0, metric) - before), response.Refusals
}

// dueMoves sets ten of rich's stakes against each other, and returns the first moves. They stay due.
func dueMoves(t *testing.T) (w *world, moves [][]byte) {
	w = newWorld(t, 1)
	w.Nodes[0].Hooks = validator.Hooks{Censor: func(tx *ledger.Tx) bool { return ledger.IsMove(tx.Raw) }}
	w.StartAll()
	batch := w.sealBatch(&chunker{id: w.state.ID()})
	var backings [][]byte
	for tag := range uint32(10) {
		backings = append(backings, w.back(tag, batch, merkle.Hash{2, byte(tag)}))
	}
	w.land(backings...)
	for d := range w.state.Game().Duels() {
		hashes := slices.Repeat([]merkle.Hash{d.Mover().Root}, w.Genesis.Game.Parts)
		moves = append(moves, w.sign(rich, &ledger.Play{Tx: &game.Move{Duel: d.ID, Hashes: hashes}}))
	}
	return w, moves
}

func forged(tx []byte) []byte {
	tx = bytes.Clone(tx)
	tx[len(tx)-40]++
	return tx
}

// A defender shows its pass to every validator, so a faulty one can show it to the others.
func TestAFaultyValidatorCannotSpendADefendersPlaceAheadOfStrangers(t *testing.T) { // assumption A6
	w, moves := dueMoves(t)
	backing := w.back(99, 1, merkle.Hash{3})
	for range 3 {
		w.submitAs("faulty.example", slices.Repeat([][]byte{forged(moves[0])}, len(moves))...)
		w.submitAs("faulty.example", slices.Repeat([][]byte{forged(moves[0])}, len(moves))...)
		w.submitAs("faulty.example", slices.Repeat([][]byte{forged(backing)}, 4)...)
		demoted, refusals := w.submitAs(w.Addresses[0], moves...)
		require.Zero(t, demoted)
		require.Empty(t, refusals)
	}
	demoted, refusals := w.submitAs(w.Addresses[0], backing)
	require.Zero(t, demoted)
	require.Empty(t, refusals)
}

func TestAStakerGoesFirstWithOneBadMoveAtMost(t *testing.T) {
	w, moves := dueMoves(t)
	stale := forged(w.sign(rich, &ledger.Play{Tx: &game.Move{Duel: 9999}}))
	demoted, refusals := w.submitAs("rich.example", slices.Repeat([][]byte{stale}, 200)...)
	require.Zero(t, demoted)
	require.Equal(t, "no_duel", refusals[199].Code, "a move that is not due costs no check of its signature")

	demoted, refusals = w.submitAs("rich.example", moves[0], forged(moves[1]), forged(moves[2]), moves[3])
	require.Equal(t, 2, demoted)
	require.Len(t, refusals, 2, "the rest only wait longer")
	require.Equal(t, []string{"bad_signature", "bad_signature"}, []string{refusals[0].Code, refusals[1].Code})

	_, refusals = w.submitAs("rich.example", moves[0], forged(moves[0]))
	require.Len(t, refusals, 1)
	require.EqualValues(t, 1, refusals[0].Index)
	demoted, _ = w.submitAs("rich.example", w.sign(rich, &ledger.Send{Amount: 1}))
	require.Equal(t, 1, demoted, "the game needs no send")
}
