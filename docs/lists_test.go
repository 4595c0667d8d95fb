package docs_test

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// inGoFiles returns what the pattern's group matches in the Go code, each with a file that has it.
func inGoFiles(t *testing.T, pattern string) map[string]string {
	t.Helper()
	found := inFiles(t, pattern, ".go", "client", "cmd", "e2e", "examples", "internal", "promises")
	require.NotEmpty(t, found, "nothing matches %s", pattern)
	return found
}

func inFiles(t *testing.T, pattern, extension string, folders ...string) map[string]string {
	t.Helper()
	tree, wanted, found := os.DirFS(".."), regexp.MustCompile(pattern), map[string]string{}
	for _, top := range folders {
		require.NoError(t, fs.WalkDir(tree, top, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(name) != extension {
				return err
			}
			source, err := fs.ReadFile(tree, name)
			for _, match := range wanted.FindAllSubmatch(source, -1) {
				found[string(match[1])] = name
			}
			return err
		}))
	}
	return found
}

func TestTheKnownIssuesAndTheirTestsHaveTheSameIDs(t *testing.T) {
	page, err := os.ReadFile("known-issues.md")
	require.NoError(t, err)
	tested := inGoFiles(t, `knownbug\.Bug\{\s*ID:\s*"([^"]+)"`)
	maps.Copy(tested, inFiles(t, `expectKnownBug\(\s*"([^"]+)"`, ".ts", "web/test", "sdk/typescript/test"))
	maps.Copy(tested, inFiles(t, `reason="known bug ([\w-]+)`, ".py", "sdk/python/tests"))
	for _, row := range regexp.MustCompile(`(?m)^\| ([A-Z][\w-]*) \|`).FindAllSubmatch(page, -1) {
		id := string(row[1])
		if tested[id] == "" {
			t.Errorf("known-issues.md lists %s, which no knownbug.Expect tests", id)
		}
		delete(tested, id)
	}
	for id, file := range tested {
		t.Errorf("%s expects the bug %s, which known-issues.md does not list", file, id)
	}
}

func TestTheJournalIndexesEveryEntry(t *testing.T) {
	tree := os.DirFS("..")
	for _, dir := range []string{"journal", "journal/bugs"} {
		index, err := fs.ReadFile(tree, dir+"/README.md")
		require.NoError(t, err)
		entries, err := fs.Glob(tree, dir+"/*.md")
		require.NoError(t, err)
		for _, entry := range entries {
			name := path.Base(entry)
			if name != "README.md" && !strings.Contains(string(index), "]("+name) {
				t.Errorf("%s/README.md does not list %s", dir, name)
			}
		}
	}
}

func TestEveryPageThatTheCodeNamesExists(t *testing.T) {
	for page, file := range inGoFiles(t, `((?:docs|journal)/[\w./-]+\.md(?:#[\w-]+)?)`) {
		if !resolves(os.DirFS(".."), "README.md", page) {
			t.Errorf("%s names %s, which does not exist", file, page)
		}
	}
}
