package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// These patterns match the folders of packages.
var (
	// computing packages have no clock to race.
	computing = regexp.MustCompile(`^internal/(core/.*|lab/gamesim|lab/sim/.*)$`)
	// judging packages judge how much a loaded cluster serves, or how soon it recovers.
	judging = regexp.MustCompile(`^internal/lab/(audit|bench|chaos)$`)
	// loaded packages keep their clusters busy, or judge in which round a block passes.
	loaded = regexp.MustCompile(`^(e2e/operate|internal/node/validator)$`)
	// split packages are too long or too wide for one job, so each test has a process. Under the race detector all do.
	split = regexp.MustCompile(`^(e2e.*|internal/(node/(sequencer|verifier|validator|validator/comet)|follow/replay|lab/(audit|bench|chaos|gamesim)))$`)
	// raced packages have goroutines. Tests that start nodes as processes start them without the detector.
	raced = regexp.MustCompile(`^(client|internal/(sys|ledgerclient|follow|node)(/.*)?)$`)
	// The detector can slow these packages' clusters into an election or past a deadline, so the run without it judges their assertions.
	slowedByRace = regexp.MustCompile(`^internal/node/(sequencer|verifier)$`)

	fuzzTarget = regexp.MustCompile(`(?m)^func (Fuzz\w*)\(`)
)

// A plan turns what was asked for into jobs.
type plan struct {
	kinds    []string
	patterns []string // of packages; none means all, and under the race detector those that are raced
	only     *regexp.Regexp
	fuzzTime string
	cores    int
	folder   string // for the built tests

	root     string
	packages []pkg // builds finds them
}

type pkg struct {
	ImportPath, Dir           string
	TestGoFiles, XTestGoFiles []string

	name        string // its folder, from the root
	fuzzTargets []string
}

func (p *plan) wants(kind string) bool { return slices.Contains(p.kinds, kind) }

func (p *plan) steps(c class, names ...string) (jobs []*job) {
	for _, name := range names {
		if p.wants(step) && p.only.MatchString(name) {
			words := strings.Fields(name)
			jobs = append(jobs, &job{
				id: id{step, words[0], append(words, whole)[1]}, class: c, command: append([]string{"bash", ".ci/step"}, words...),
			})
		}
	}
	return jobs
}

// A round makes its jobs once the round before has ended.
type round func() ([]*job, error)

// rounds begin with generating, which rewrites files. Compiling writes enough to hold up a node's syncs, so no cluster runs beside it.
func (p *plan) rounds() []round {
	steps := func(names ...string) round {
		return func() ([]*job, error) { return p.steps(computes, names...), nil }
	}
	return []round{steps("tools", "generated", "linter"), p.builds, steps("flush"), p.tests, steps("known_bugs")}
}

// keep stands in for running a test binary. It moves it to the package's folder under $BUILT, and lists its tests there.
// So one go test vets and builds every package, just as if it were to run them.
const keep = `sh -c 'to="$BUILT/$(pwd -P)"; mkdir -p "$to" && mv "$0" "$to/test" && "$to/test" -test.list "^(Test|Fuzz|Example)" >"$to/names"'`

func (p *plan) builds() ([]*job, error) {
	if err := p.findPackages(); err != nil {
		return nil, err
	}
	jobs := p.steps(computes, "other_system", "other_modules", "python_lint")
	for _, kind := range []string{plain, race} {
		command := []string{"go", "test", "-count=1", "-exec", keep, "-race=" + strconv.FormatBool(kind == race)}
		chosen := p.packagesOf(kind)
		for _, k := range chosen {
			command = append(command, k.ImportPath)
		}
		if len(chosen) > 0 {
			jobs = append(jobs, &job{id: id{build, kind, whole}, class: computes, command: command, env: []string{"BUILT=" + filepath.Join(p.folder, kind)}})
		}
	}
	for _, k := range p.packagesOf(fuzz) {
		if len(k.fuzzTargets) > 0 {
			jobs = append(jobs, &job{
				id: id{build, fuzz, k.name}, class: computes,
				command: []string{"go", "test", "-c", "-fuzz=.", "-vet=off", "-ldflags=-w", "-o", p.built(fuzz, k, "test"), k.ImportPath},
			})
		}
	}
	return jobs, nil
}

func (p *plan) built(kind string, k pkg, file string) string {
	return filepath.Join(p.folder, kind, p.root, k.name, file)
}

func (p *plan) packagesOf(kind string) []pkg {
	return slices.DeleteFunc(slices.Clone(p.packages), func(k pkg) bool {
		return !p.wants(kind) || kind == race && len(p.patterns) == 0 && !raced.MatchString(k.name)
	})
}

func (p *plan) findPackages() error {
	here, err := os.Getwd()
	if err != nil {
		return err
	}
	if p.root, err = filepath.EvalSymlinks(here); err != nil {
		return err
	}
	patterns := p.patterns
	if len(patterns) == 0 {
		patterns = []string{"./..."}
	}
	listed, err := goSays(append([]string{"list", "-json=ImportPath,Dir,TestGoFiles,XTestGoFiles"}, patterns...)...)
	if err != nil {
		return err
	}
	for decoder := json.NewDecoder(bytes.NewReader(listed)); decoder.More(); {
		var k pkg
		if err := decoder.Decode(&k); err != nil {
			return err
		}
		if k.name, err = filepath.Rel(here, k.Dir); err != nil {
			return err
		}
		for _, file := range slices.Concat(k.TestGoFiles, k.XTestGoFiles) {
			source, err := os.ReadFile(filepath.Join(k.Dir, file))
			if err != nil {
				return err
			}
			for _, match := range fuzzTarget.FindAllSubmatch(source, -1) {
				if p.only.Match(match[1]) {
					k.fuzzTargets = append(k.fuzzTargets, string(match[1]))
				}
			}
		}
		p.packages = append(p.packages, k)
	}
	return nil
}

func goSays(args ...string) ([]byte, error) {
	cmd := exec.Command("go", args...)
	cmd.Stderr = os.Stderr
	said, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("go %s: %w", args[0], err)
	}
	return bytes.TrimSpace(said), nil
}

func (p *plan) tests() ([]*job, error) {
	jobs, err := p.checks()
	if err != nil {
		return nil, err
	}
	for _, kind := range []string{plain, race} {
		for _, k := range p.packagesOf(kind) {
			for _, name := range p.names(kind, k) {
				jobs = append(jobs, p.test(kind, k, name))
			}
		}
	}
	cache, err := goSays("env", "GOCACHE")
	for _, k := range p.packagesOf(fuzz) {
		for _, name := range k.fuzzTargets {
			// Go's fuzzer fails an input that takes 10 s, so it races a clock too.
			jobs = append(jobs, &job{id: id{fuzz, k.name, name}, class: busy, dir: k.Dir, command: []string{
				p.built(fuzz, k, "test"), "-test.paniconexit0", "-test.run=^$", "-test.fuzz=^" + name + "$", "-test.fuzztime=" + p.fuzzTime,
				"-test.fuzzminimizetime=10x", "-test.parallel=2", "-test.fuzzcachedir=" + filepath.Join(string(cache), "fuzz", k.ImportPath),
			}})
		}
	}
	return jobs, err
}

// checks are the steps that run among the tests.
func (p *plan) checks() ([]*job, error) {
	if !p.wants(step) {
		return nil, nil
	}
	jobs := slices.Concat(p.steps(computes, "lint", "typescript_lint", "kernels"), p.steps(judges, "checker"), p.steps(timed, "python_tests"))
	text, err := os.ReadFile("package.json")
	if err != nil {
		return nil, err
	}
	var npm struct{ Workspaces []string }
	err = json.Unmarshal(text, &npm)
	for _, workspace := range npm.Workspaces {
		jobs = append(jobs, p.steps(busy, "typescript "+workspace)...)
	}
	return jobs, err
}

// names returns the tests of a package that each get a job, or whole.
func (p *plan) names(kind string, k pkg) []string {
	if len(k.TestGoFiles)+len(k.XTestGoFiles) == 0 {
		return nil
	}
	listed, err := os.ReadFile(p.built(kind, k, "names"))
	// If the package was not built, its job fails and so names it.
	if err != nil || kind == plain && p.only.String() == "" && !split.MatchString(k.name) {
		return []string{whole}
	}
	return slices.DeleteFunc(strings.Fields(string(listed)), func(name string) bool { return !p.only.MatchString(name) })
}

func (p *plan) test(kind string, k pkg, name string) *job {
	j := &job{id: id{kind, k.name, name}, class: timed, dir: k.Dir, command: []string{p.built(kind, k, "test"), "-test.paniconexit0"}}
	if name != whole {
		j.command = append(j.command, "-test.run=^"+name+"$")
	}
	switch {
	case computing.MatchString(k.name):
		j.class = computes
	case judging.MatchString(k.name):
		j.class = judges
	case loaded.MatchString(k.name):
		j.class = busy
	}
	if j.class != computes {
		j.command = append(j.command, fmt.Sprint("-test.parallel=", min(4, p.cores)))
	}
	if k.name == "internal/lab/gamesim" {
		j.command = append(j.command, "-large")
	}
	if kind == race {
		j.command, j.env = append(j.command, "-test.v", "-test.timeout=30m"), []string{"GOMAXPROCS=4"}
		j.racesOnly = slowedByRace.MatchString(k.name)
		return j
	}
	j.command = append(j.command, "-test.timeout=60m")
	// Dozens of processes that each collect garbage on every core would take the machine from one another in bursts.
	if j.class == timed || j.class == busy {
		j.env = []string{fmt.Sprint("GOMAXPROCS=", min(8, p.cores))}
	}
	return j
}
