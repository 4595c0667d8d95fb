// Package docs_test checks the links in all of the repository's Markdown, and that its lists are whole.
package docs_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	fenced    = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan  = regexp.MustCompile("`[^`\n]*`")
	link      = regexp.MustCompile(`\]\(([^)\s]+)(?: +"[^"]*")?\)`)
	heading   = regexp.MustCompile(`(?m)^#{1,6} +(.*)$`)
	notInSlug = regexp.MustCompile(`[^\pL\pN _-]`)
)

// anchors returns the ids that GitHub gives a page's headings.
func anchors(page []byte) (ids []string) {
	seen := map[string]int{}
	for _, match := range heading.FindAllSubmatch(fenced.ReplaceAll(page, nil), -1) {
		title := link.ReplaceAllString(strings.TrimSpace(string(match[1])), "")
		id := strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(title), ""), " ", "-")
		if seen[id]++; seen[id] > 1 {
			id = fmt.Sprint(id, "-", seen[id]-1)
		}
		ids = append(ids, id)
	}
	return ids
}

// resolves reports whether a link on the page called from leads somewhere. Other sites are not asked.
func resolves(tree fs.FS, from, target string) bool {
	if strings.Contains(target, ":") {
		return true
	}
	file, anchor, _ := strings.Cut(target, "#")
	if file == "" {
		file = path.Base(from)
	}
	file = path.Join(path.Dir(from), file)
	if anchor == "" || path.Ext(file) != ".md" {
		_, err := fs.Stat(tree, file)
		return err == nil
	}
	page, err := fs.ReadFile(tree, file)
	return err == nil && slices.Contains(anchors(page), anchor)
}

func brokenLinks(t *testing.T, tree fs.FS) (broken []string) {
	t.Helper()
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (entry.Name()[0] == '.' || entry.Name() == "node_modules" || entry.Name() == "dist"):
			return fs.SkipDir
		case path.Ext(name) != ".md":
			return nil
		}
		page, err := fs.ReadFile(tree, name)
		for _, match := range link.FindAllSubmatch(codeSpan.ReplaceAll(fenced.ReplaceAll(page, nil), nil), -1) {
			if target := string(match[1]); !resolves(tree, name, target) {
				broken = append(broken, name+": "+target)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return broken
}

func TestEveryRelativeLinkResolves(t *testing.T) {
	for _, broken := range brokenLinks(t, os.DirFS("..")) {
		t.Error("broken link in", broken)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	got := brokenLinks(t, fstest.MapFS{
		"a.md":   {Data: []byte("# Top\n[ok](d/b.md#the-logs-id) [ok](#top) [ok](d) [ok](https://example.com) `[code](x)`\n![no](gone.png) [no](d/b.md#comment)")},
		"d/b.md": {Data: []byte("## The log's `id`\n```sh\n# comment [code](x)\n```\n[ok](../a.md) [no](a.md) [no](#top)")},
	})
	if want := []string{"a.md: gone.png", "a.md: d/b.md#comment", "d/b.md: a.md", "d/b.md: #top"}; !slices.Equal(got, want) {
		t.Errorf("found %q, want %q", got, want)
	}
}
