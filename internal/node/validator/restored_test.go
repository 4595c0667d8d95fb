package validator_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// standIn is a verifier that says what the test gives it.
type standIn struct {
	apiconnect.UnimplementedVerifierServiceHandler
	status atomic.Pointer[api.GetVerifierStatusResponse]
	asked  atomic.Int64
	climbs atomic.Bool // each answer names a later block
	// signingID is that of the history in which it stands, once it has seen a restore.
	signingID atomic.Pointer[frame.ChainID]
	eras      atomic.Pointer[era.List]
}

// sees has it follow the history that an act began.
func (v *standIn) sees(a *era.Act) { v.signingID.Store(new(a.Opens(era.Era{}).SigningID)) }

func (v *standIn) GetVerifierStatus(context.Context, *api.GetVerifierStatusRequest) (*api.GetVerifierStatusResponse, error) {
	asked, status := v.asked.Add(1), proto.CloneOf(v.status.Load())
	if v.climbs.Load() {
		status.Position.Height += uint64(asked)
	}
	return status, nil
}

func (v *standIn) awaitQuestions(t *testing.T) {
	asked := v.asked.Load()
	require.Eventually(t, func() bool { return v.asked.Load() > asked+20 }, validatortest.Patience, 10*time.Millisecond)
}

func (v *standIn) serveRestores(w http.ResponseWriter, _ *http.Request) {
	var told ledgerclient.Restores
	if id := v.signingID.Load(); id != nil {
		told.SigningID = *id
	}
	if eras := v.eras.Load(); eras != nil {
		told.Eras = eras.Encode()
	}
	http.ServeContent(w, &http.Request{}, "", time.Time{}, bytes.NewReader(must(json.Marshal(told))))
}

// guardedLedger starts five nodes that list one verifier, which has replayed nothing.
func guardedLedger(t *testing.T) (*validatortest.Cluster, *standIn) {
	verifier, mux := new(standIn), http.NewServeMux()
	verifier.status.Store(new(api.GetVerifierStatusResponse))
	mux.Handle(apiconnect.NewVerifierServiceHandler(verifier))
	mux.HandleFunc(ledgerclient.RestoresPath, verifier.serveRestores)
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	keys := validatortest.Keys(5)
	c := validatortest.New(t, validatortest.Genesis(keys), keys, validatortest.Opening)
	signed := make([]atomic.Bool, len(keys))
	for i, n := range c.Nodes {
		n.Config.Verifiers = []string{server.URL}
		n.Hooks.Signed = func(int64, int32, int) { signed[i].Store(true) }
	}
	c.StartAll()
	for i := range signed { // until then, its disk looks like a backup
		require.Eventually(t, signed[i].Load, validatortest.Patience, 10*time.Millisecond)
	}
	return c, verifier
}

// asRestored leaves a node with what a backup holds.
func asRestored(t *testing.T, c *validatortest.Cluster, node int) {
	c.Stop(node)
	require.NoError(t, os.RemoveAll(filepath.Join(c.Data(node), "consensus")))
}

// awaitProblem waits until each of the nodes says that it has a problem, and all have the same block, which it returns.
func awaitProblem(t *testing.T, c *validatortest.Cluster, problem string, nodes ...int) (height uint64) {
	t.Helper()
	up := c.Client(nodes...)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		all := up.Statuses(context.Background())
		height = all[0].Status.GetHeight()
		for _, n := range all {
			require.Contains(t, n.Status.GetProblem(), problem)
			require.Equal(t, height, n.Status.Height)
		}
	}, validatortest.Patience, 10*time.Millisecond)
	return height
}

// restoreOne leaves the first node with a backup, and the others with empty disks.
func restoreOne(t *testing.T, c *validatortest.Cluster) {
	c.StopAll()
	asRestored(t, c, 0)
	for i := range c.Nodes[1:] {
		c.Wipe(i + 1)
	}
}

func restartAll(c *validatortest.Cluster) {
	for i := range c.Nodes {
		c.Restart(i)
	}
}

func TestARestoredLedgerMakesOneBlockAfterAnActAndTheNextAfterAChallenger(t *testing.T) {
	t.Parallel()
	c, verifier := guardedLedger(t)
	restoreOne(t, c)
	restartAll(c)
	cut := awaitProblem(t, c, ledgerclient.FromBackup, 0)
	verifier.status.Store(&api.GetVerifierStatusResponse{ChainId: c.Genesis.ID().String(), Challenger: &api.Challenger{Staked: 1}, Position: &api.Position{Height: cut}})
	up := c.Client()
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(up.Statuses(t.Context()), func(n ledgerclient.NodeStatus) bool {
			return n.Status.GetHeight() < cut || n.Status.ValidatorsHeard < 5
		})
	}, validatortest.Patience, 10*time.Millisecond)
	c.Restart(0) // the mark outlasts that, and no challenger lifts it
	require.Equal(t, cut, awaitProblem(t, c, ledgerclient.FromBackup, 0))

	c.Wipe(1) // a signer needs no block of its own
	act := c.Act(era.Restore, nil)
	verifier.status.Store(&api.GetVerifierStatusResponse{ChainId: c.Genesis.ID().String(), Challenger: &api.Challenger{Staked: 1}, Position: &api.Position{Height: cut + 1}})
	started := time.Now()
	restartAll(c) // that verifier stands at a lost block of the same height as the act's
	tip := awaitProblem(t, c, ledgerclient.AfterRestore)
	require.GreaterOrEqual(t, time.Since(started), ledgerclient.LossNotice(c.Genesis.BlockTime()), "running sequencers had no time to find the loss") // SQ116
	require.Equal(t, cut+1, tip)
	restartAll(c)
	require.Equal(t, tip, awaitProblem(t, c, ledgerclient.AfterRestore))

	before := verifier.asked.Load()
	require.Eventually(t, func() bool { return verifier.asked.Load() > before+20 }, validatortest.Patience, 10*time.Millisecond)
	require.Equal(t, tip, awaitProblem(t, c, ledgerclient.AfterRestore))

	verifier.status.Store(new(api.GetVerifierStatusResponse))
	verifier.sees(act)
	chain, challenger := c.Genesis.ID().String(), new(api.Challenger)
	for name, status := range map[string]*api.GetVerifierStatusResponse{
		"is replaying":          {ChainId: chain, Challenger: challenger, Position: &api.Position{Height: tip - 1}},
		"has kept a lost block": {ChainId: chain, Challenger: challenger, Position: &api.Position{Height: tip + 1}},
		"only watches":          {ChainId: chain, Position: &api.Position{Height: tip}},
		"is of another chain":   {Challenger: challenger, Position: &api.Position{Height: tip}},
	} {
		verifier.status.Store(status)
		asked := verifier.asked.Load()
		require.Eventually(t, func() bool { return verifier.asked.Load() > asked+2 }, validatortest.Patience, 10*time.Millisecond, "the verifier %s", name)
		for _, n := range up.Statuses(t.Context()) {
			require.False(t, n.Status.GetVoting(), "the verifier %s", name)
		}
	}
	require.Equal(t, tip, awaitProblem(t, c, ledgerclient.AfterRestore))

	verifier.status.Store(&api.GetVerifierStatusResponse{ChainId: chain, Challenger: challenger, Position: &api.Position{Height: tip}})
	c.StartAll()
	ctx, cancel := context.WithTimeout(t.Context(), validatortest.Patience)
	defer cancel()
	_, err := up.Block(ctx, tip+1)
	require.NoError(t, err)
}

func TestBackupsThatWerePutInBesideTheRecordsOfVotesAskForAnAct(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.StartAll()
	w.StopAll()
	backup := t.TempDir()
	check(os.CopyFS(backup, os.DirFS(filepath.Join(w.Data(0), "blocks"))))
	w.StartAll()
	for i := range w.Nodes {
		signed := w.status(i).GetHeight() + 5
		w.eventually("a node has voted for later blocks", func() bool {
			return must(comet.ReadRecord(filepath.Join(w.Data(i), "consensus"), era.First(w.Genesis))).Signed > signed
		})
	}
	w.StopAll()
	for i := range w.Nodes {
		check(errors.Join(os.RemoveAll(filepath.Join(w.Data(i), "blocks")), os.Remove(filepath.Join(w.Data(i), "checkpoint"))))
		check(os.CopyFS(filepath.Join(w.Data(i), "blocks"), os.DirFS(backup)))
	}
	restartAll(w.Cluster)
	awaitProblem(t, w.Cluster, ledgerclient.FromBackup)
}

func TestARestoreThatUndidAChangeOfValidatorsSaysWhyNoChallengerComes(t *testing.T) { // ER85
	t.Parallel()
	c, verifier := guardedLedger(t)
	cut, keys := c.Act(era.Restore, nil).Cut.Height, validatortest.Keys(5)
	seen := era.NewList(c.Genesis)
	for i := range 2 {
		keys[i] = newKey(i)
		now := seen.Newest()
		change := era.Act{Kind: era.Change, Chain: now.Chain, Number: now.Number + 1, Parent: now.ID, Validators: eratest.SetOf(keys...)}
		seen = must(seen.Extend(eratest.Handover([]era.Act{eratest.Voted(change, keys...)}, cut+10+uint64(i), keys...)))
	}
	verifier.eras.Store(&seen)
	restartAll(c)
	require.Equal(t, cut+1, awaitProblem(t, c, ledgerclient.Disputed))
}

func TestOnlyAWholeRestoreWaitsForAChallenger(t *testing.T) {
	t.Parallel()
	c, _ := guardedLedger(t)
	c.StopAll()
	c.StartAll()
	asRestored(t, c, 0)
	c.StartAll()
	c.StopAll()
	asRestored(t, c, 0) // the others vote no sooner than it does, but have kept their records
	c.StartAll()
}

func TestAChallengerWithNoMoneyEndsTheWaitOnlyIfNoOtherIsListed(t *testing.T) {
	t.Parallel()
	c, verifier := guardedLedger(t)
	verifier.sees(c.Act(era.Restore, nil))
	listed := c.Nodes[0].Config.Verifiers
	c.Nodes[0].Config.Verifiers = append([]string{must(serve.FreeAddress())}, listed...)
	c.Nodes[1].Config.Verifiers = c.Nodes[0].Config.Verifiers // two keep the ledger still
	restartAll(c)
	awaitProblem(t, c, ledgerclient.AfterRestore)
	up := c.Client()
	// poor keeps the stand-in at the ledger's last block, which a node may yet find in its log.
	poor := func() []ledgerclient.NodeStatus {
		nodes := up.Statuses(t.Context())
		verifier.status.Store(&api.GetVerifierStatusResponse{
			ChainId: c.Genesis.ID().String(), Challenger: new(api.Challenger), Position: &api.Position{Height: nodes[0].Status.GetTip()},
		})
		return nodes
	}
	asked := verifier.asked.Load()
	require.Eventually(t, func() bool { poor(); return verifier.asked.Load() > asked+10 }, validatortest.Patience, 10*time.Millisecond)
	require.False(t, poor()[0].Status.GetVoting())

	c.Nodes[0].Config.Verifiers = listed
	c.Restart(0)
	require.Eventually(t, func() bool { return poor()[0].Status.GetVoting() }, validatortest.Patience, 10*time.Millisecond)
}

// restoreImages stops the ledger, lets it go on, and then puts every node's whole disk back, with the nodes stopped.
func restoreImages(t *testing.T, c *validatortest.Cluster) {
	c.StopAll()
	images := t.TempDir()
	image := func(node int) string { return filepath.Join(images, strconv.Itoa(node)) }
	for i := range c.Nodes {
		require.NoError(t, os.CopyFS(image(i), os.DirFS(c.Data(i))))
	}
	c.StartAll()
	c.StopAll()
	for i := range c.Nodes {
		c.Wipe(i)
		require.NoError(t, os.CopyFS(c.Data(i), os.DirFS(image(i))))
	}
}

// holdsAtStart starts every node, and reports whether the first waits for a challenger or votes.
func holdsAtStart(t *testing.T, c *validatortest.Cluster) bool {
	restartAll(c)
	up := c.Client()
	var first *api.LedgerGetStatusResponse
	require.Eventually(t, func() bool {
		first = up.Statuses(t.Context())[0].Status
		return first.GetVoting() || strings.HasSuffix(first.GetProblem(), ledgerclient.AwaitsChallenger)
	}, validatortest.Patience, 10*time.Millisecond)
	return !first.Voting
}

// anHourLater moves the clocks of stopped nodes on, and returns a function that moves them further.
func anHourLater(c *validatortest.Cluster) (further func(time.Duration)) {
	var lead atomic.Int64
	lead.Store(int64(time.Hour))
	for _, n := range c.Nodes {
		n.Hooks.Now = func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
	}
	return func(by time.Duration) { lead.Add(int64(by)) }
}

func TestALedgerThatIsRestoredFromOldImagesWaitsForAChallenger(t *testing.T) {
	t.Parallel()
	c, verifier := guardedLedger(t)
	must(c.Client().Block(t.Context(), 24))
	restoreImages(t, c)
	later := anHourLater(c)
	require.True(t, holdsAtStart(t, c), "with its verifier away")

	up := c.Client()
	standAt := func(height uint64) {
		verifier.status.Store(&api.GetVerifierStatusResponse{ChainId: c.Genesis.ID().String(), Challenger: new(api.Challenger), Position: &api.Position{Height: height}})
	}
	holds := func(height uint64, span time.Duration) {
		standAt(height)
		verifier.awaitQuestions(t)
		later(span)
		verifier.awaitQuestions(t)
		require.False(t, up.Statuses(t.Context())[0].Status.GetVoting())
	}
	holds(1<<20, 6*time.Minute) // it has kept the lost blocks, but shows no header
	holds(22, 0)                // it then loses its disk, and replays for an hour
	for height := range uint64(20) {
		holds(height, 3*time.Minute)
	}
	require.Eventually(t, func() bool {
		first := up.Statuses(t.Context())[0].Status
		standAt(first.GetTip())
		return first.GetVoting()
	}, validatortest.Patience, 10*time.Millisecond)
}

func TestALongOutageEndsWithoutTheVerifiers(t *testing.T) {
	t.Parallel()
	c, _ := guardedLedger(t)
	c.StopAll()
	later := anHourLater(c)
	require.True(t, holdsAtStart(t, c))
	up := c.Client()
	require.Eventually(t, func() bool { later(time.Hour); return up.Statuses(t.Context())[0].Status.GetVoting() }, validatortest.Patience, 10*time.Millisecond)
}

// A verifier may have read a block from one validator just before the outage. Only a vote can bring the others that block.
func TestALongOutageEndsThoughAVerifierIsOneBlockAhead(t *testing.T) {
	t.Parallel()
	c, verifier := guardedLedger(t)
	c.StopAll()
	later := anHourLater(c)
	require.True(t, holdsAtStart(t, c))
	up, before := c.Client(), verifier.asked.Load()
	require.Eventually(t, func() bool {
		first := up.Statuses(t.Context())[0].Status
		verifier.status.Store(&api.GetVerifierStatusResponse{ChainId: c.Genesis.ID().String(), Position: &api.Position{Height: first.GetTip() + 1}})
		if verifier.asked.Load() > before+20 { // so that no node is let go by an answer from before this one
			later(time.Hour)
		}
		return first.GetVoting()
	}, validatortest.Patience, 10*time.Millisecond)
}

// stopClocks has the clocks of stopped nodes move only when the function that it returns is called.
func stopClocks(c *validatortest.Cluster) (later func(time.Duration)) {
	var passed atomic.Int64
	start := time.Now()
	for _, n := range c.Nodes {
		n.Hooks.Now = func() time.Time { return start.Add(time.Duration(passed.Load())) }
	}
	return func(by time.Duration) { passed.Add(int64(by)) }
}

func TestRecentImagesThatNoReaderHasOutlivedWaitForAChallenger(t *testing.T) { // OP24
	t.Parallel()
	c, verifier := guardedLedger(t)
	up := c.Client(0)
	must(up.Block(t.Context(), 5))
	restoreImages(t, c)
	later := stopClocks(c)
	require.True(t, holdsAtStart(t, c), "it goes on while its only challenger is away")

	standAt := func(height uint64) {
		verifier.status.Store(&api.GetVerifierStatusResponse{ChainId: c.Genesis.ID().String(), Challenger: new(api.Challenger), Position: &api.Position{Height: height}})
	}
	standAt(0)
	verifier.awaitQuestions(t)
	later(9 * time.Minute)
	verifier.awaitQuestions(t)
	require.False(t, up.Statuses(t.Context())[0].Status.GetVoting(), "it goes on while its only challenger has replayed nothing")
	require.Eventually(t, func() bool {
		first := up.Statuses(t.Context())[0].Status
		standAt(first.GetTip())
		return first.GetVoting()
	}, validatortest.Patience, 10*time.Millisecond)
}

func TestImagesWhoseReadersNeverReturnSignNoLostBlockAgain(t *testing.T) {
	t.Parallel()
	const symptom = "it signed another block in place of a lost one"
	knownbug.Expect(t, knownbug.Bug{ID: "OP24", Symptom: symptom}, func(t *testing.T) {
		w := newWorld(t, 1)
		w.StartAll()
		lost := must(era.First(w.Genesis).Header(w.rollBack(func() { w.advance(5) }).SignedHeader))
		w.Nodes[0].Config.Verifiers = []string{must(serve.FreeAddress())}
		later := stopClocks(w.Cluster)
		w.Restart(0)
		for began := time.Now(); w.status(0).GetHeight() < lost.Height; time.Sleep(10 * time.Millisecond) {
			if later(time.Minute); time.Since(began) > validatortest.Patience {
				return
			}
		}
		require.Equal(t, lost.Hash, must(w.Client().BlockHash(t.Context(), lost.Height)), symptom)
	})
}

func TestAVerifierThatGetsNoFurtherHaltsTheLedgerNoLongerThanOneThatIsDown(t *testing.T) { // ER115
	t.Parallel()
	c, verifier := guardedLedger(t)
	must(c.Client().Block(t.Context(), 4))
	c.StopAll()
	later := anHourLater(c)
	verifier.status.Store(&api.GetVerifierStatusResponse{ChainId: c.Genesis.ID().String(), Challenger: new(api.Challenger), Position: &api.Position{Height: 1}})
	require.True(t, holdsAtStart(t, c))
	up := c.Client()
	require.Eventually(t, func() bool {
		later(time.Hour)
		return up.Statuses(t.Context())[0].Status.GetVoting()
	}, validatortest.Patience, 100*time.Millisecond)
}

func TestAVerifierThatCrashesInALoopDoesNotHaltTheLedgerForGood(t *testing.T) { // LE200
	t.Parallel()
	c, verifier := guardedLedger(t)
	up := c.Client(0)
	must(up.Block(t.Context(), 6))
	c.StopAll()
	later := stopClocks(c)
	require.True(t, holdsAtStart(t, c))
	var turns int
	require.Eventually(t, func() bool {
		turns++
		verifier.status.Store(&api.GetVerifierStatusResponse{ChainId: c.Genesis.ID().String(), Position: &api.Position{Height: uint64(turns%2 + 1)}})
		later(time.Minute)
		return up.Statuses(t.Context())[0].Status.GetVoting()
	}, validatortest.Patience, 250*time.Millisecond)
}

func TestEmptyNodesFoundAnOldChainOnlyIfTheirOwnersSaySo(t *testing.T) { // ER114
	t.Parallel()
	w := newWorld(t, 2)
	anHourLater(w.Cluster)(24 * time.Hour)
	restartAll(w.Cluster)
	require.Zero(t, awaitProblem(t, w.Cluster, ledgerclient.OldGenesis))
	for i := range w.Nodes {
		w.eventually("the nodes hear each other", func() bool { return w.status(i).GetValidatorsHeard() == 2 })
		require.False(t, w.status(i).GetVoting() || w.hasSigned(i)())
		check(os.WriteFile(filepath.Join(w.Data(i), "first-start"), nil, 0o600))
	}
	w.StopAll()
	w.StartAll()
	w.advance(3)
	w.agree(0, 1)
	require.NoFileExists(t, filepath.Join(w.Data(0), "first-start"))
	w.Wipe(0) // it needs nobody's word to fetch a chain that has begun
	w.Restart(0)
	w.eventually("the empty node votes", func() bool { return w.status(0).GetVoting() })
}

func TestEmptyNodesWithNoWitnessFoundNoChainTwice(t *testing.T) { // ER114
	t.Parallel()
	w := newWorld(t, 1)
	w.StartAll()
	w.advance(3)
	w.Wipe(0)
	check(os.Mkdir(w.Data(0), 0o700))
	w.Restart(0)
	require.Zero(t, awaitProblem(t, w.Cluster, ledgerclient.OldGenesis))
	require.False(t, w.status(0).GetVoting() || w.hasSigned(0)())
}
