package act_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/ops/act"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/network"
)

// site is five validators, and the file of an act.
type site struct {
	*validatortest.Cluster
	t     *testing.T
	homes []string
	file  string
}

// stopped returns a ledger that has made some blocks.
func stopped(t *testing.T) *site {
	t.Parallel()
	keys := validatortest.Keys(5)
	s := &site{Cluster: validatortest.New(t, validatortest.Genesis(keys), keys, validatortest.Opening), t: t, file: filepath.Join(t.TempDir(), "act.json")}
	for _, n := range s.Nodes {
		require.NoError(t, network.WriteTOML(filepath.Join(n.Home, home.ConfigFile), n.Config))
		s.homes = append(s.homes, n.Home)
	}
	s.runOn()
	return s
}

// runOn has the ledger make ten blocks more.
func (s *site) runOn() {
	s.StartAll()
	s.awaitBlocks(10)
	s.StopAll()
}

func (s *site) awaitBlocks(count uint64) {
	up := s.Client()
	up.Statuses(s.t.Context())
	ctx, cancel := context.WithTimeout(s.t.Context(), validatortest.Patience)
	defer cancel()
	_, err := up.Block(ctx, up.Tip().Height+count)
	require.NoError(s.t, err)
}

func (s *site) height(i int) uint64 {
	node := s.Open(i)
	defer node.Close()
	return node.State().Height()
}

// furthest returns the nodes, those with most blocks first.
func (s *site) furthest() []int {
	order := []int{0, 1, 2, 3, 4}
	slices.SortStableFunc(order, func(a, b int) int { return int(s.height(b)) - int(s.height(a)) })
	return order
}

func (s *site) sign(i int, o act.Options) (act.Outcome, error) {
	return act.One(s.t.Context(), s.homes[i], s.file, o)
}

func (s *site) mustSign(i int, o act.Options) act.Outcome {
	outcome, err := s.sign(i, o)
	require.NoError(s.t, err)
	return outcome
}

func (s *site) backUp(i int) string {
	archive := filepath.Join(s.t.TempDir(), "ledger.tar")
	output, err := exec.Command("tar", "-C", s.Data(i), "-cf", archive, "./blocks", "./checkpoint").CombinedOutput()
	require.NoError(s.t, err, "%s", output)
	return archive
}

// forge writes a draft of node i's, which that node has not signed.
func (s *site) forge(i int, kind era.Kind, change func(*validator.Draft)) {
	node := s.Open(i)
	defer node.Close()
	draft, err := node.Draft(kind)
	require.NoError(s.t, err)
	change(draft)
	text, err := json.Marshal(draft)
	require.NoError(s.t, err)
	require.NoError(s.t, os.WriteFile(s.file, text, 0o600))
}

// answering types these lines.
func answering(lines ...string) func(string) (string, error) {
	return func(question string) (line string, _ error) {
		if len(lines) == 0 {
			return "", errors.New("no answer to: " + question)
		}
		line, lines = lines[0], lines[1:]
		return line, nil
	}
}

var lossy = act.Options{Lossy: true}

func TestASignerTrustsNothingOfTheDrafter(t *testing.T) {
	s := stopped(t)
	s.Wipe(4)
	old := s.backUp(0)
	s.runOn()
	s.Wipe(4)
	_, err := validator.Unpack(s.homes[4], must(os.Open(old)))
	require.NoError(t, err)
	drafter, signer := s.furthest()[0], s.furthest()[1]
	stranger := genesis.Address(keyfile.Public(validatortest.Key("stranger")))

	for cause, change := range map[string]func(*validator.Draft){
		"--add " + stranger.Short():         func(d *validator.Draft) { d.Act().Validators[4] = stranger },
		"--remove":                          func(d *validator.Draft) { d.Act().Validators = d.Act().Validators[:4] },
		"--posting-key " + stranger.Short(): func(d *validator.Draft) { d.Act().Operator = stranger },
		"past this machine's clock":         func(d *validator.Draft) { d.Act().Number += uint64(25 * time.Hour.Milliseconds()) },
		"does not prove":                    func(d *validator.Draft) { d.Act().Cut.Height += 100 },
		"signed its block":                  func(d *validator.Draft) { d.Act().Cut.Block[0]++ },
		"is for chain":                      func(d *validator.Draft) { d.Act().Chain[0]++ },
		"holds no act":                      func(d *validator.Draft) { d.Acts = nil },
	} {
		s.forge(drafter, era.Restore, change)
		_, err := s.sign(signer, lossy)
		require.ErrorContains(t, err, cause)
	}
	s.forge(4, era.Restore, func(*validator.Draft) {})
	_, err = s.sign(signer, lossy)
	require.ErrorContains(t, err, "draft on this validator instead", "its cut is below the signer's last block")
	s.forge(drafter, era.Resume, func(*validator.Draft) {})
	_, err = s.sign(4, act.Options{})
	require.ErrorIs(t, err, validator.ErrMayLose)
	s.forge(drafter, era.Restore, func(*validator.Draft) {})
	_, err = s.sign(signer, act.Options{})
	require.ErrorContains(t, err, "add --lossy")
	s.runOn() // no refusal has bound anybody
}

func TestAnOwnerTypesTheCutAndEachKeyThatChanges(t *testing.T) {
	s := stopped(t)
	fresh, lost := validatortest.Key("fresh"), s.Genesis.Validators[4]
	s.Rekey(4, fresh)
	order, replace := s.furthest(), map[genesis.Address]genesis.Address{lost: keyfile.Public(fresh)}
	cut := fmt.Sprint(s.mustSign(order[0], act.Options{Lossy: true, Replace: replace}).Act.Cut.Height)

	var said strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&said, format, args...) }
	_, err := s.sign(order[1], act.Options{Say: say, Ask: answering(lost.String(), lost.String())})
	require.ErrorIs(t, err, act.ErrNotAgreed)
	require.Contains(t, said.String(), "keeps the blocks up to "+cut)
	require.NotContains(t, said.String(), replace[lost].String(), "the key could be copied from the screen")
	for _, i := range order[1:4] {
		outcome := s.mustSign(i, act.Options{Ask: answering(lost.String(), replace[lost].String(), cut, "yes")})
		require.ErrorIs(t, outcome.Lacks, era.ErrVotes)
	}
	require.NoError(t, s.mustSign(4, act.Options{Lossy: true, Replace: replace}).Lacks)
	s.runOn()
}

func TestAKeySignsOneActForANumberAndNoneTwice(t *testing.T) {
	for name, votes := range map[string]int{"the drafter, which offers": 0, "the next, which votes": 1} {
		t.Run(name, func(t *testing.T) {
			s := stopped(t)
			order := s.furthest()[:votes+1]
			var first *era.Act
			for _, i := range order {
				first = s.mustSign(i, lossy).Act
			}
			signer := order[votes]
			again := s.mustSign(signer, lossy)
			require.Len(t, again.Act.Votes, votes, "the same one again")
			require.Equal(t, len(order), again.Signatures)
			signed := must(os.ReadFile(s.file))
			for _, lower := range []uint64{0, 1} {
				s.forge(signer, era.Restore, func(d *validator.Draft) { d.Act().Number = first.Number - lower })
				_, err := s.sign(signer, lossy)
				require.ErrorContains(t, err, "signs no other up to that number")
			}
			require.NoError(t, os.WriteFile(s.file, signed, 0o600))
			s.Wipe(signer)
			_, err := s.sign(signer, lossy)
			require.ErrorContains(t, err, "before its data was replaced")
		})
	}
}

func TestOneBackupThatIsRestoredTwiceGivesOutNoNumberTwice(t *testing.T) { restoreTwice(t, false) }

func TestASecondRestoreThatNobodyRemembersGivesOutNoNumberTwice(t *testing.T) { // OP60
	restoreTwice(t, true)
}

func restoreTwice(t *testing.T, newMachines bool) {
	s := stopped(t)
	backup := s.backUp(0)
	restore := func() (era.Cut, uint64, time.Duration) {
		for i := range s.Nodes {
			if s.Wipe(i); newMachines {
				require.NoError(t, os.RemoveAll(filepath.Join(s.homes[i], home.HandoversFile)))
			}
		}
		a, err := act.All(t.Context(), s.homes, act.Options{Backup: backup})
		require.NoError(t, err)
		s.runOn()
		node := s.Open(s.furthest()[0])
		defer node.Close()
		return a.Cut, node.State().FirstAccount(), time.Duration(node.State().Height()-a.Cut.Height-1) * s.Genesis.BlockTime()
	}
	cut, first, ran := restore()
	sameCut, second, _ := restore()
	require.Equal(t, cut, sameCut)
	require.Greater(t, second, first, "numbers come round")
	require.GreaterOrEqual(t, second, first+2*uint64(ran/time.Second))
}

func TestAllLosesNothingUnlessItIsToldThatItMay(t *testing.T) {
	s := stopped(t)
	a, err := act.All(t.Context(), s.homes, act.Options{})
	require.NoError(t, err)
	require.Equal(t, era.Resume, a.Kind)
	s.runOn()
	s.Wipe(0)
	s.Wipe(1)
	_, err = act.All(t.Context(), s.homes, act.Options{})
	require.ErrorIs(t, err, validator.ErrMayLose)
	_, err = act.All(t.Context(), s.homes[2:], lossy)
	require.ErrorContains(t, err, "too few homes")
	s.runOn()
}

func TestARunningLedgerNeedsNoActAndABackupReplacesNoLaterBlock(t *testing.T) {
	s := stopped(t)
	backup := s.backUp(0)
	s.runOn()
	_, err := s.sign(0, act.Options{Backup: backup})
	require.ErrorContains(t, err, "leave the backup out")

	s.StartAll()
	_, err = s.sign(0, lossy)
	require.ErrorContains(t, err, "stop the node first")
	s.Wipe(0)
	s.awaitBlocks(2) // nodes are ready before their first block, and count as stalled a moment later
	whole := must(os.ReadFile(backup))
	_, err = s.sign(0, act.Options{Backup: "-", Input: strings.NewReader(string(whole[:len(whole)/2+100]))})
	require.ErrorContains(t, err, "not put in place")
	require.Zero(t, s.height(0))
	_, err = s.sign(0, act.Options{Backup: backup})
	require.ErrorIs(t, err, act.ErrRunning)
	require.NoFileExists(t, s.file)
	require.Positive(t, s.height(0))
	s.StartAll()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
