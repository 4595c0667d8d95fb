package main

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

// narrowQueue runs one timed job at a time.
func narrowQueue(t *testing.T, table costs) *queue {
	machine, err := newGauge()
	require.NoError(t, err)
	return &queue{limits: limits{0.1, 1e6}, costs: table, gauge: machine, folder: t.TempDir(), out: &strings.Builder{}, began: time.Now()}
}

func script(kind, name, text string) *job {
	return &job{id: id{kind, "group", name}, class: timed, command: []string{"sh", "-c", text}}
}

func TestTheLongestRunsFirstAndAFailureStopsNothing(t *testing.T) {
	short, long, middle := script(plain, "short", "true"), script(plain, "long", "false"), script(plain, "middle", "true")
	q := narrowQueue(t, costs{short.id: {wall: 1}, long.id: {wall: 9}})
	require.NoError(t, q.run(t.Context(), []*job{short, middle, long}))
	require.Equal(t, []*job{long, middle, short}, q.ended)
	require.Equal(t, []*job{long}, q.failed())
}

func TestAnInterruptedQueueDoesNotPass(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	require.ErrorIs(t, narrowQueue(t, nil).run(ctx, []*job{script(plain, "a", "true")}), context.Canceled)
}

func TestOnlyAssertionsAreExcusedUnderTheDetector(t *testing.T) {
	for _, c := range []struct {
		text             string
		racesOnly, fails bool
	}{
		{"echo PASS", false, false},
		{"echo FAIL; exit 1", false, true},
		{"echo FAIL; exit 1", true, false},
		{"echo WARNING: DATA RACE; echo FAIL; exit 1", true, true},
		{"echo WARNING: DATA RACE; echo PASS", false, true},
		{"echo panic: test timed out; echo FAIL; exit 2", true, true},
		{"echo fatal error: deadlock; echo FAIL; exit 2", true, true},
		{"echo '--- FAIL: TestX'; kill -9 $$", true, true},
	} {
		j := script(race, "TestX", c.text)
		j.racesOnly = c.racesOnly
		require.NoError(t, narrowQueue(t, nil).run(t.Context(), []*job{j}))
		require.Equal(t, c.fails, j.err != nil, "%+v", c)
	}
}

func TestAJobsChildrenCountTowardsItsCost(t *testing.T) {
	const hoarder = `sh -c 'kept=$(head -c 30000000 /dev/zero | tr "\0" x); touch ready$$; while [ ! -e go ]; do sleep 0.1; done; echo ${#kept}'`
	q, j := narrowQueue(t, nil), script(plain, "a", hoarder+" & "+hoarder+" & "+hoarder+" & wait")
	j.dir = t.TempDir()
	wait, err := j.start(t.Context(), q.folder)
	require.NoError(t, err)
	for ready := []string{}; len(ready) < 3; time.Sleep(50 * time.Millisecond) {
		ready, _ = filepath.Glob(filepath.Join(j.dir, "ready*"))
	}
	sampling := q.gauge.sample([]*job{j})
	require.NoError(t, os.WriteFile(filepath.Join(j.dir, "go"), nil, 0o644))
	ended, err := wait()
	require.NoError(t, err)
	require.NoError(t, sampling)
	require.Greater(t, j.used.megabytes, 85.0)
	require.Positive(t, j.used.processor)
	require.GreaterOrEqual(t, ended.processor, j.used.processor)
}

// inModule makes a module whose package e2e is split, and whose package cheap is not.
func inModule(t *testing.T, more fstest.MapFS) {
	const header = "package p\nimport (\"fmt\"; \"os\"; \"testing\")\nvar _, _ = fmt.Sprint, os.Args\n"
	files := fstest.MapFS{
		"go.mod":          {Data: []byte("module example.com/m\ngo 1.24\n")},
		costsFile:         {Data: []byte("plain gone TestGone 5 5 5\n")},
		"untested/p.go":   {Data: []byte("package p\n")},
		"cheap/p_test.go": {Data: []byte(header + "func TestA(t *testing.T) {}\nfunc TestB(t *testing.T) {}\n")},
		"e2e/p_test.go": {Data: []byte(header + `
			func TestInItsFolder(t *testing.T) { if _, err := os.Stat("p_test.go"); err != nil { t.Fatal(err) } }
			func TestInItsFolderFails(t *testing.T) { for i := range 99 { t.Error("complaint", i) } }
			func FuzzSeeds(f *testing.F) { f.Add(1); f.Fuzz(func(t *testing.T, i int) { t.Fail() }) }
			func Example() {
				fmt.Println(1)
				// Output: 1
			}`)},
	}
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, files))
	require.NoError(t, os.CopyFS(dir, more))
	t.Chdir(dir)
}

var verdictLine = regexp.MustCompile(`(?m)^ *\d+ s  (ok|FAIL) +(\S+ \S+ \S+):`)

func runPlain(only string, patterns ...string) (verdicts []string, log string, err error) {
	var out strings.Builder
	err = check(plan{kinds: []string{plain}, patterns: patterns, only: regexp.MustCompile(only), cores: 2}, 0, &out)
	for _, match := range verdictLine.FindAllStringSubmatch(out.String(), -1) {
		verdicts = append(verdicts, match[1]+" "+match[2])
	}
	return verdicts, out.String(), err
}

func TestEveryTestRunsOnceAndTheLogTeachesTheTable(t *testing.T) {
	inModule(t, nil)
	verdicts, log, err := runPlain("")
	require.EqualError(t, err, "2 of 6 jobs failed", log)
	require.ElementsMatch(t, []string{
		"ok build plain -", "ok plain cheap -", "ok plain e2e TestInItsFolder", "ok plain e2e Example",
		"FAIL plain e2e TestInItsFolderFails", "FAIL plain e2e FuzzSeeds",
	}, verdicts)
	_, last, _ := strings.Cut(log, "==== The output of plain e2e TestInItsFolderFails")
	require.Equal(t, 99, strings.Count(last, "complaint"))

	require.NoError(t, os.WriteFile("log", []byte(log), 0o644))
	require.NoError(t, learn(costsFile, "log"))
	table, err := readCosts(costsFile)
	require.NoError(t, err)
	require.Len(t, table, 5, "the four that passed, and the old row")
	require.Positive(t, table[id{plain, "cheap", whole}].megabytes)
}

func TestASubsetRunsAloneAndAnEmptyOneFails(t *testing.T) {
	inModule(t, nil)
	verdicts, log, err := runPlain("B|Fails", "./cheap")
	require.NoError(t, err, log)
	require.Equal(t, []string{"ok build plain -", "ok plain cheap TestB"}, verdicts)

	_, _, err = runPlain("Misspelt", "./cheap")
	require.EqualError(t, err, "no test or step matches")
}

func TestAPackageThatFailsVetFailsAndTheOthersRun(t *testing.T) {
	inModule(t, fstest.MapFS{"bad/p_test.go": {Data: []byte("package p\nimport \"testing\"\nfunc TestA(t *testing.T) { t.Logf(\"%d\") }\n")}})
	verdicts, _, err := runPlain("", "./bad", "./cheap")
	require.Error(t, err)
	require.ElementsMatch(t, []string{"FAIL build plain -", "FAIL plain bad -", "ok plain cheap -"}, verdicts)
}
