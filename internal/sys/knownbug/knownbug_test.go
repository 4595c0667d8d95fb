package knownbug

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFailingBodyRunsAndIsReportedByID(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report")
	t.Setenv(ReportVariable, path)
	t.Run("a sum (of two)", func(t *testing.T) {
		Expect(t, Bug{ID: "X1", Symptom: "the sum is 5"}, func(t *testing.T) { t.Fatal("the sum is", 2+3) })
	})
	written, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "known bug X1 showed in "+t.Name()+"/a_sum_(of_two)\n", string(written))
}

func TestOnlyTheNamedFailureOrAMissedRacePasses(t *testing.T) {
	failed := errors.New("exit status 1")
	bug, race := Bug{ID: "X1", Symptom: "paid twice"}, Bug{ID: "X2", Symptom: "paid twice", Race: true}

	verdict, err := race.judge("PASS", nil)
	require.NoError(t, err)
	require.Equal(t, "was missed", verdict)

	_, err = bug.judge("PASS", nil)
	require.ErrorContains(t, err, "did not show")
	_, err = race.judge("no free port", failed)
	require.ErrorContains(t, err, "failed without saying")
	_, err = Bug{ID: "X3"}.judge("anything", failed)
	require.ErrorContains(t, err, "needs an id and a symptom")
}
