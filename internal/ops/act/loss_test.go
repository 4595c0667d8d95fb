package act_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/ops/act"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// survivor returns the address of a verifier that has outlived the ledger's last blocks.
func (s *site) survivor(told ledgerclient.Loss) []string {
	told.Chain, told.Height = s.Genesis.ID(), told.Height+1_000_000
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(told) }))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	s.t.Cleanup(server.Close)
	return []string{server.Listener.Addr().String()}
}

func TestARollbackBringsBackNoPostingKeyThatWasReplaced(t *testing.T) { // ER107
	s := stopped(t)
	next := genesis.Address(keyfile.Public(must(keyfile.Generate(filepath.Join(t.TempDir(), "next.key")))))
	o := act.Options{Lossy: true, Challengers: s.survivor(ledgerclient.Loss{PostingKey: next})}
	_, err := act.All(t.Context(), s.homes, o)
	require.ErrorContains(t, err, "--posting-key")
	o.PostingKey = next
	require.Equal(t, next, must(act.All(t.Context(), s.homes, o)).Operator)
}

func TestAScriptCannotNameAPostingKeyThatTheBlocksAndTheVerifiersDeny(t *testing.T) { // ER762
	s := stopped(t)
	stale := genesis.Address(keyfile.Public(must(keyfile.Generate(filepath.Join(t.TempDir(), "stale.key")))))
	o := act.Options{Lossy: true, PostingKey: stale, Challengers: s.survivor(ledgerclient.Loss{PostingKey: s.Genesis.Operator})}
	_, err := act.All(t.Context(), s.homes, o)
	require.ErrorContains(t, err, "the posting key was "+s.Genesis.Operator.Short())
	o.Ask = func(string) (string, error) { return "yes", nil }
	require.Equal(t, stale, must(act.All(t.Context(), s.homes, o)).Operator, "an owner who is asked can")
}

func TestANewKeyOnAnEmptyDiskDraftsNothingAndJudgesNoPostingKey(t *testing.T) { // ER110
	s := stopped(t)
	s.Wipe(0)
	path := filepath.Join(t.TempDir(), home.KeyFile)
	fresh := genesis.Address(keyfile.Public(must(keyfile.Generate(path))))
	require.NoError(t, os.Rename(path, filepath.Join(s.homes[0], home.KeyFile)))
	o := act.Options{Replace: map[genesis.Address]genesis.Address{s.Genesis.Validators[0]: fresh}}
	_, err := s.sign(0, o)
	require.ErrorContains(t, err, "cannot draft")

	s.forge(1, era.Resume, func(d *validator.Draft) { d.Act().Validators[0], d.Act().Operator = fresh, fresh }) // as after a rotation
	s.mustSign(0, o)
}

func TestASlowClockGivesOutNoNumberThatAVerifierHasSeen(t *testing.T) { // ER202
	s := stopped(t)
	const number = 400 * time.Millisecond
	truth := time.Now().Add(time.Hour)
	told := ledgerclient.Loss{PostingKey: s.Genesis.Operator, NextAccount: exchange.MaxAccounts + uint64(truth.Sub(s.Genesis.Created)/number)}
	o := act.Options{Lossy: true, Challengers: s.survivor(told)}
	_, err := act.All(t.Context(), s.homes, o)
	require.ErrorContains(t, err, "Set the clock")
	o.Hooks.Now = func() time.Time { return truth }
	must(act.All(t.Context(), s.homes, o))
}

func TestADrafterWhoseClockWasAheadDraftsAgainOnceItIsSet(t *testing.T) { // ER764
	s := stopped(t)
	order, ahead := s.furthest(), act.Options{Lossy: true}
	ahead.Hooks.Now = func() time.Time { return time.Now().AddDate(0, 1, 0) }
	require.Empty(t, s.mustSign(order[0], ahead).Act.Votes, "that vote could open an era, a month from now")
	require.NoError(t, os.Remove(s.file))
	var signed act.Outcome
	for _, i := range order[:4] { // so the drafter's vote is needed
		signed = s.mustSign(i, lossy)
	}
	require.NoError(t, signed.Lacks)
	require.WithinDuration(t, time.Now(), time.UnixMilli(int64(signed.Act.Number)), time.Hour)
	s.runOn()
}

func TestAKeyThatHasVotedForAnActSignsNoLowerOneWhateverItsClock(t *testing.T) {
	s := stopped(t)
	order, ahead := s.furthest(), act.Options{Lossy: true}
	ahead.Hooks.Now = func() time.Time { return time.Now().AddDate(0, 1, 0) }
	s.mustSign(order[0], ahead)
	s.mustSign(order[1], ahead)
	require.NoError(t, os.Remove(s.file))
	s.mustSign(order[0], lossy)
	_, err := s.sign(order[1], lossy)
	require.ErrorContains(t, err, "signs no other up to that number")
}

func TestAVerifierThatMissedARestoreDecidesNoRevocation(t *testing.T) { // ER204
	s := stopped(t)
	first := must(act.All(t.Context(), s.homes, act.Options{Lossy: true}))
	s.runOn()
	stale := ledgerclient.Loss{SigningID: first.Chain, Height: 1, PostingKey: first.Operator, Revoked: []era.Revocation{{Key: 5}}}
	current := ledgerclient.Loss{SigningID: first.Chain.Restored(first.Number, first.Hash()), PostingKey: first.Operator, Revoked: []era.Revocation{{Key: 4}}}
	o := act.Options{Lossy: true, Challengers: append(s.survivor(stale), s.survivor(current)...)}
	require.Equal(t, current.Revoked, must(act.All(t.Context(), s.homes, o)).Revoked)
}

func TestARestoreNamesTheBlocksThatARestartedVerifierMayNotHaveRun(t *testing.T) { // ER116
	s := stopped(t)
	var said string
	o := act.Options{Lossy: true, Challengers: s.survivor(ledgerclient.Loss{PostingKey: s.Genesis.Operator, Seen: 1_000_005})}
	o.Say = func(format string, args ...any) { said += fmt.Sprintf(format, args...) }
	must(act.All(t.Context(), s.homes, o))
	require.Contains(t, said, "had run blocks 1000001 to 1000005")
}
