package validator_test

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/sys/net/linktest"
)

// reboot stops a node, and empties its machine's memory.
func (w *world) reboot(i int) {
	w.Stop(i)
	name := signed.ValidatorsOf(w.Genesis, era.First(w.Genesis)).ChainName
	check(os.RemoveAll(comet.MarkPath(validatortest.Keys(len(w.Nodes))[i], name)))
}

// sevenLessTwo returns a ledger that goes on with nodes 0 to 4, none of which is in doubt.
func sevenLessTwo(t *testing.T) *world {
	w := newWorld(t, 7)
	w.StartAll()
	w.Stop(5)
	w.Stop(6)
	w.goesOn()
	return w
}

func (w *world) goesOn() {
	before := w.status(2).GetHeight()
	w.eventually("five make blocks", func() bool { return w.status(2).GetHeight() > before+4 })
}

func TestARestartWhileTwoOfSevenAreDownHaltsNothing(t *testing.T) { // LE260
	t.Parallel()
	w := sevenLessTwo(t)
	for _, i := range []int{0, 1, 0} {
		w.Restart(i)
		w.goesOn()
	}
}

// leaveBehind waits until those that are away count as absent: for 30 blocks, and some in which they were last heard.
func (w *world) leaveBehind() {
	before := w.status(2).GetHeight()
	w.asBlocksPass(2, "five make many blocks", func() bool { return w.status(2).GetHeight() > before+36 })
}

func TestARebootWhileTwoOfSevenAreDownHaltsNothing(t *testing.T) { // LE260
	t.Parallel()
	w := sevenLessTwo(t)
	for _, i := range []int{0, 1} {
		w.leaveBehind()
		w.reboot(i)
		w.Restart(i)
		w.goesOn()
	}
	w.StartAll()
	w.agree(0, 1, 5, 6)
}

// Otherwise node 0 could forget blocks that it made with them and two liars, and sign others with the two that are stopped here.
func TestTwoThatWereAbsentSignNothingUnknownToTheTwoThatTheyReplace(t *testing.T) { // LE260
	t.Parallel()
	w := newWorld(t, 7)
	var links []*linktest.Link
	for i, n := range w.Nodes {
		for p := range n.Config.Peers {
			if peerIsAway := p >= 5 || p == 4 && i < 5; peerIsAway != (i >= 5) {
				link := linktest.Start(t, n.Config.Peers[p].Address, func(to io.Writer, data []byte, _ bool) (int, error) { return to.Write(data) })
				n.Config.Peers[p].Address, links = link.Address, append(links, link)
			}
		}
	}
	w.StartAll()
	for _, link := range links {
		link.Refuse()
	}
	w.eventually("the two are cut off", func() bool { return w.status(5).GetValidatorsHeard() == 2 && w.status(6).GetValidatorsHeard() == 2 })
	w.leaveBehind()
	w.Stop(3)
	w.Stop(4)
	last := w.status(2).GetHeight() + 1 // it may have been signed
	for _, link := range links {
		link.Admit()
	}
	for _, i := range []int{5, 6} {
		w.eventually("it waits", func() bool {
			s := w.status(i)
			require.LessOrEqual(t, s.GetHeight(), last)
			return s.GetHeight()+1 >= last && !s.GetVoting() && strings.Contains(s.GetProblem(), "has been absent")
		})
	}
	w.Restart(3)
	w.goesOn()
}

func TestARebootJustAsTwoOfSevenGoDownHaltsNothing(t *testing.T) {
	t.Parallel()
	const symptom = "it waits for the two that are down"
	knownbug.Expect(t, knownbug.Bug{ID: "LE260", Symptom: symptom}, func(t *testing.T) {
		w := newWorld(t, 7)
		w.StartAll()
		w.reboot(0)
		w.Stop(5)
		w.Stop(6)
		w.Restart(0)
		w.eventually("the node votes or waits", func() bool {
			s := w.status(0)
			return s.GetVoting() || s.GetValidatorsHeard() == 5 && strings.Contains(s.GetProblem(), "start all 7")
		})
		require.True(t, w.status(0).GetVoting(), symptom)
	})
}

func TestAVerifierThatNamesFalseHeightsDoesNotHaltARestartedLedgerForGood(t *testing.T) { // LE262
	t.Parallel()
	c, verifier := guardedLedger(t)
	up := c.Client(0)
	must(up.Block(t.Context(), 4))
	c.StopAll()
	later := stopClocks(c)
	verifier.status.Store(&api.GetVerifierStatusResponse{ChainId: c.Genesis.ID().String(), Position: &api.Position{Height: 1 << 20}})
	verifier.climbs.Store(true)
	require.True(t, holdsAtStart(t, c))
	require.Eventually(t, func() bool {
		later(time.Minute)
		return up.Statuses(t.Context())[0].Status.GetVoting()
	}, validatortest.Patience, 250*time.Millisecond)
}
