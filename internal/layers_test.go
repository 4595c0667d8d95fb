// Package internal_test checks that the packages keep to the layers of docs/contributors/architecture.md.
package internal_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

const module = "github.com/tidewell/quayside/"

// The checker and its model of the exchange judge the product, so they share no code with it, nor any library.
const (
	checker = "promises"
	model   = "internal/lab/audit/model"
)

// layers go from the bottom up. A package may import its own layer and those below it.
var layers = [][]string{
	{"internal/core"},
	{"api", "internal/sys"},
	{"internal/ledgerclient"},
	{"internal/data"},
	{"internal/follow"},
	{"internal/node"},
	{"client", "internal/user"},
	{"internal/ops"},
	{"internal/lab", checker},
	{"web", "internal/cli"},
	{"cmd"},
}

// The core takes values and returns values, so these have no place in it.
var (
	impureImports = []string{"os", "net", "log", "crypto/rand", "math/rand", "math/rand/v2"}
	impureTime    = []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}
	// Random weights make a batch of signatures safe to check, and a random seed keeps
	// an attacker from aiming at a hash table. Neither changes a result.
	mayBeRandom = []string{"internal/core/sig", "internal/core/state"}
)

// Nodes change files only through package disk, so that a test can lose what they do not sync.
var (
	storingLayers = []string{"internal/data", "internal/follow", "internal/node"}
	fileChanges   = []string{"Create", "CreateTemp", "OpenFile", "WriteFile", "Truncate", "Rename", "Link", "Remove", "RemoveAll", "Mkdir", "MkdirAll"}
)

func within(dir string) func(string) bool {
	return func(top string) bool { return dir == top || strings.HasPrefix(dir, top+"/") }
}

func layerOf(dir string) int {
	return slices.IndexFunc(layers, func(tops []string) bool { return slices.ContainsFunc(tops, within(dir)) })
}

// breaches lists what one file of the package in dir does that its layer forbids.
func breaches(dir string, file *ast.File) (found []string) {
	layer := layerOf(dir)
	if layer < 0 {
		return []string{dir + " is in no layer"}
	}
	for _, spec := range file.Imports {
		imported, _ := strconv.Unquote(spec.Path.Value)
		own, isOwn := strings.CutPrefix(imported, module)
		allowed := strings.Contains(imported, "rand") && slices.Contains(mayBeRandom, dir)
		standard := !strings.Contains(strings.Split(imported, "/")[0], ".")
		shared := (dir == checker || dir == model) && !standard && own != model
		if shared || isOwn && layerOf(own) > layer || layer == 0 && !allowed && slices.ContainsFunc(impureImports, within(imported)) {
			found = append(found, dir+" imports "+strings.TrimPrefix(imported, module))
		}
	}
	if layer == 0 {
		found = append(found, calls(dir, file, "time", impureTime)...)
	}
	if slices.ContainsFunc(storingLayers, within(dir)) && !strings.HasSuffix(dir, "test") {
		found = append(found, calls(dir, file, "os", fileChanges)...)
	}
	return found
}

// calls lists the file's uses of these functions of a package.
func calls(dir string, file *ast.File, pkg string, functions []string) (found []string) {
	ast.Inspect(file, func(node ast.Node) bool {
		if use, ok := node.(*ast.SelectorExpr); ok && slices.Contains(functions, use.Sel.Name) {
			if from, ok := use.X.(*ast.Ident); ok && from.Name == pkg {
				found = append(found, dir+" calls "+pkg+"."+use.Sel.Name)
			}
		}
		return true
	})
	return found
}

func breachesIn(t *testing.T, tree fs.FS, tops ...string) (found []string) {
	t.Helper()
	for _, top := range tops {
		require.NoError(t, fs.WalkDir(tree, top, func(name string, _ fs.DirEntry, err error) error {
			isGenerator := within(name)("internal/core/vector/gen")
			if err != nil || isGenerator || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(tree, name)
			if err != nil {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
			if err != nil {
				return err
			}
			found = append(found, breaches(path.Dir(name), file)...)
			return nil
		}))
	}
	return found
}

func TestImportsPointDownAndTheCoreIsPure(t *testing.T) {
	require.Empty(t, breachesIn(t, os.DirFS(".."), "api", "client", "cmd", "internal", checker))
}

func TestBreachesAreFound(t *testing.T) {
	require.Equal(t, []string{
		"internal/core/a imports os/exec", "internal/core/a calls time.Now",
		"internal/lab/audit/model imports internal/core/sig",
		"internal/node/c calls os.Remove",
		"internal/stray is in no layer",
		"internal/sys/b imports internal/node/verifier",
		"promises imports api",
	}, breachesIn(t, fstest.MapFS{
		"internal/core/a/a.go": {Data: []byte(`package a; import ("os/exec"; "time"); var _ = time.Now()`)},
		"internal/node/c/c.go": {Data: []byte(`package c; import "os"; var _ = os.Remove("c")`)},
		"internal/stray/s.go":  {Data: []byte(`package stray`)},
		"internal/sys/b/b.go":  {Data: []byte(`package b; import ("os"; "` + module + `internal/node/verifier")`)},
		model + "/m.go":        {Data: []byte(`package model; import "` + module + `internal/core/sig"`)},
		checker + "/p.go":      {Data: []byte(`package main; import ("os"; "` + module + `api"; "` + module + model + `")`)},
	}, "internal", checker))
}
