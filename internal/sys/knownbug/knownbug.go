// Package knownbug runs the tests of bugs that are still open, without failing the suite.
//
// Such a test asserts the right behaviour, and so fails. It runs in a process of its
// own, which lets it use any helper that takes a *testing.T, and even crash.
package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const (
	// bodyVariable names the test whose body this process is to run.
	bodyVariable = "QUAYSIDE_KNOWN_BUG"
	// ReportVariable names a file that gets a line for each run, since go test hides the log of a test that passes.
	ReportVariable = "QUAYSIDE_KNOWN_BUGS_REPORT"
)

// Bug is an open bug, as docs/known-issues.md lists it.
type Bug struct {
	ID string
	// Symptom is a part of the output when the bug shows. A failure without it is another fault, and fails the test.
	Symptom string
	// Race says that a run may miss the bug. Otherwise a pass fails the test, so that the mark is taken off.
	Race bool
}

// Expect runs body, which is all of t's work, and expects it to fail by bug.
func Expect(t *testing.T, bug Bug, body func(t *testing.T)) {
	t.Helper()
	if os.Getenv(bodyVariable) == t.Name() {
		body(t)
		return
	}
	child := exec.Command(os.Args[0], "-test.run="+only(t.Name()), "-test.v", "-test.timeout=20m")
	child.Env = append(os.Environ(), bodyVariable+"="+t.Name())
	output, failure := child.CombinedOutput()
	verdict, err := bug.judge(string(output), failure)
	if err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	line := fmt.Sprintf("known bug %s %s in %s\n", bug.ID, verdict, t.Name())
	t.Logf("%s%s", line, output)
	if err := report(line); err != nil {
		t.Fatal(err)
	}
}

// only returns the pattern that selects just the named test.
func only(name string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
}

func (b Bug) judge(output string, failure error) (verdict string, err error) {
	switch {
	case b.ID == "" || b.Symptom == "":
		return "", fmt.Errorf("known bug %q needs an id and a symptom", b.ID)
	case failure != nil && strings.Contains(output, b.Symptom):
		return "showed", nil
	case failure != nil:
		return "", fmt.Errorf("the test of known bug %s failed without saying %q: %w", b.ID, b.Symptom, failure)
	case b.Race:
		return "was missed", nil
	default:
		return "", fmt.Errorf("known bug %s did not show: if it is fixed, make this an ordinary test", b.ID)
	}
}

func report(line string) error {
	path := os.Getenv(ReportVariable)
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteString(line)
	return err
}
