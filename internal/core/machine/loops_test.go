package machine

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// loopBounds names the function of each loop in the guest, once for each, under what bounds it. See bound_test.go.
var loopBounds = map[string]string{
	"the frame's bytes":                  "run Write uvarint printable decode",
	"its signatures":                     "check transcript addAggregate extras ReadExtras transactions checkFrame checkFrame runTail",
	"its operations, each of which pays": "body transaction transaction",
	"each turn pays, or follows from one that did": `match fillOrKill fillOrKill limitSlippage settle cancelEach cancelAll
		sweepFor sweepOrders sweepMarket revokePublicKey revokeOtherKeys empty`,
	"a walk, which is stretched": "find descend diverge keyFrom findLowestIn findHolding lookUp unlink nextBit nextBit oldKeyWasRevoked",
	"the size of a cell, or of another value": `Move Move Move Move Clear Clear Equal Equal after only highestDigit firstBranch newPurse
		searchRecent pushRecent fold loosen withoutPayee`,
	"the edits of one step, which the way through the code fixes": "get edit store",
	"a constant, which a Heaviest test reaches": `aliases forgetOld makeRoomForAliases hasSimilar takeAliases hasRecentTwin noteRecent
		clearPaid findToKeep seat unguard guardAgain otherOwners`,
	"the founding markets or the groups, once in a frame of the ledger's": "amend shareCommonRoom",
	"only a turn has it, so edition 4 does not":                           "checkTurn SpanOf SpanOf runTurn runTurn runTurn runTurn lastAtDesk want take putBack spendFrom",
}

// guestFunctions returns those of the guest's source by their bare names.
func guestFunctions(t *testing.T) map[string][]*ast.FuncDecl {
	guest, functions := build.Default, map[string][]*ast.FuncDecl{}
	guest.BuildTags = []string{"guest"}
	for _, dir := range []string{"guest", "guest/mem", "hostcall", "../frame", "../exchange/host", "../exchange/rules"} {
		for _, name := range must(guest.ImportDir(dir, 0)).GoFiles {
			file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(dir, name), nil, parser.SkipObjectResolution)
			require.NoError(t, err)
			for _, declaration := range file.Decls {
				if f, ok := declaration.(*ast.FuncDecl); ok && f.Body != nil {
					functions[f.Name.Name] = append(functions[f.Name.Name], f)
				}
			}
		}
	}
	return functions
}

// It follows calls by name alone, so it may find more than the guest has, and never less.
func TestEveryLoopOfTheGuestHasABound(t *testing.T) { // GM900
	functions, reached := guestFunctions(t), map[string]bool{}
	var loops, listed []string
	var visit func(name string)
	visit = func(name string) {
		if reached[name] {
			return
		}
		reached[name] = true
		for _, f := range functions[name] {
			ast.Inspect(f.Body, func(node ast.Node) bool {
				switch node := node.(type) {
				case *ast.ForStmt, *ast.RangeStmt:
					loops = append(loops, name)
				case *ast.Ident:
					visit(node.Name)
				}
				return true
			})
		}
	}
	visit("main")
	visit("run")
	for _, names := range loopBounds {
		listed = append(listed, strings.Fields(names)...)
	}
	slices.Sort(listed)
	slices.Sort(loops)
	require.Equal(t, strings.Join(listed, "\n"), strings.Join(loops, "\n"), "say in loopBounds what bounds each loop of the guest")
}
