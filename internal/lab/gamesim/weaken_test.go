package gamesim

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A weakening is an edit to one line of production code. It is compiled in by
// the go command's -overlay flag, so the code itself has no switch for it.
type weakening struct {
	name, file, old, weak string
	caught                string // a pattern of the invariants that must then fail
}

var weakenings = []weakening{
	{"R1: a stake needs no funds", "game/stake.go", "s.transfer(Lock, owner, k.Amount)", "s.held += k.Amount", "GAME-7"},
	{"R5: the first split may end anywhere", "game/duel.go", "d.Depth == 0 && end != d.Mover().Root", "false", "GAME-8"},
	{"R5: a split may agree with its rival", "game/duel.go", "if end == d.Cuts[tx.Pick+1] {", "if false {", "GAME-8"},
	{"R5: the step's verdict is reversed", "game/duel.go", "v.post == d.Cuts[tx.Pick+1]", "v.post != d.Cuts[tx.Pick+1]", "GAME-3|GAME-7"},
	{"R6: anyone may move", "game/duel.go", "case signer != d.Mover().Owner:", "case false:", "GAME-8"},
	{"R6: a move names no depth", "game/duel.go", "case tx.Depth != d.Depth:", "case false:", "GAME-[23]|R11"},
	{"R7: clocks never run out", "game/duel.go", "if s.now() >= d.Deadline(s.params) {", "if false {", "GAME-[46]"},
	{"R7: each move has a whole clock", "game/duel.go", "d.Sides[d.Depth%2].Used += waited", "", "GAME-[46]"},
	{"R9: a removal costs nothing", "game/decide.go", "if !k.Forfeited {", "if false {", "GAME-7|R9"},
	{"R9: losing on time forfeits", "game/duel.go", "s.lose(d, d.stakes[d.Depth%2], ByClock)", "s.lose(d, d.stakes[d.Depth%2], ByClock); s.forfeit(d.stakes[d.Depth%2])", "GAME-7"},
	{"R9: a stake in play can be released", "game/stake.go", "case len(k.backings) > 0:", "case false:", "GAME-8"},
	{"strategy: always pick the first part", "player/answer.go", "for ends[move.Pick] == d.Cuts[move.Pick+1] {", "for false {", "GAME-3"},
	{"R3: each backing opens the window again", "game/fork.go", "b.Opened = f.opened", "_ = f", "GAME-5|R3"},
	{"R2: a backing never expires", "game/rules.go", "tx.Until < s.now()", "false", "R2|GAME-1"},
	{"R2: a late entry is live", "game/fork.go", "Late: !s.takes(f)}", "Late: false}", "R3"},
	{"R3: chains that part meet again", "game/rules.go", "\t_, f, _ := s.follow(k, e.Batch)\n\treturn f", "\treturn s.batch(e.Batch).forks[e.Parent]", "R[34]|GAME"},
	{"R3: a crowd holds no window open", "game/chain.go", "s.landed >= s.params.Tables.Backings", "false", "R3|R8|GAME-1"},
	{"R3: one calm block closes a window", "game/chain.go", "s.crowdedAt+s.params.Tables.Calm", "s.crowdedAt+1", "R3|R8|GAME-1"},
	{"R3: a late backer inherits the window", "game/restart.go", "first.at > f.opened+early", "false && early > 0", "R3"},
	{"R4: every room is large", "game/rooms.go", "if s.fitTogether(all) {", "if true {", "GAME-6"},
	{"R4: no room is large", "game/rooms.go", "firsts[0].load = t.largeRoom()", "", "GAME-5"},
	{"R4: a stake may have any number of duels", "game/rooms.go", "s.params.Tables.Duels)\n", "1<<20)\n", "GAME-6"},
	{"R4: a newcomer waits for the next round", "game/rooms.go", " || f.last == s.now()", "", "GAME-5"},
	{"R4: there is only one round", "game/rooms.go", "len(f.duels) == 0 || ", "", "R4"},
	{"R8: the oldest stake wins when the window closes", "game/rules.go", "f.liveRoots == 1 && s.closed(f)", "f.liveRoots > 0 && s.closed(f)", "GAME-4|R8"},
	{"R8: a lone root is final after an ordinary window", "game/rules.go", "f.liveRoots == 1 && s.closed(f)", "f.liveRoots == 1 && s.now() >= f.opened+s.params.Window", "GAME-[14]|R8"},
	{"R9: a forfeit rewards the winner at once", "game/reward.go", "s.paysAtOnce == nil || !s.paysAtOnce()", "false", "R9"},
	{"R9: nothing is burned", "game/reward.go", "half := (k.Amount - k.Debt) / 2", "half := k.Amount", "R9"},
	{"R9: throwing a duel is free", "game/stake.go", "return k.Debt + k.Amount/10", "return 0", "R9"},
	{"R9: a bond can queue twice", "game/stake.go", "case s.mayHaveQueued(k):", "case false:", "R9|GAME-1"},
	{"R11: backings go by the age of their stake", "game/pool.go", "cmp.Compare(a.rank.BackedAt, b.rank.BackedAt), ", "", "GAME-1"},
	{"R11: a pool keeps a stake's first backing", "game/pool.go", "if !e.improves(old) {", "if true {", "GAME-1"},
	{"R11: the newest move goes first", "game/pool.go", "byTurn(a.duel, b.duel)", "byTurn(b.duel, a.duel)", "GAME-2"},
	{"R11: a block takes any number of moves", "game/draft.go", "d.load+load > most", "false", "R11"},
}

var relayWeakenings = []weakening{
	{"R3: restarts never run out", "game/restart.go", "if s.RestartsLeft() == 0 {\n\t\treturn false", "if s.RestartsLeft() == 0 {\n\t\treturn true", "R3"},
	{"R3: the next batch inherits the count", "game/decide.go", "s.restarts = 0", "", "R3"},
	{"R4: later batches keep their rooms", "game/rooms.go", "if s.RestartsLeft() == 0 {", "if false {", "R4"},
}

var longWeakenings = []weakening{
	{"R14: padding changes the hash", "game/period.go", "post = pre\n", "post = merkle.Hash{}\n", "GAME-[37]"},
	{"R14: every step is of the last batch", "game/period.go", "env.Step(batch, step", "env.Step(d.Batch, step", "GAME-[37]"},
	{"R15: a clock has no allowance", "game/duel.go", "p.Clock + mover.Allowance - mover.Used", "p.Clock - mover.Used", "R15|GAME-2"},
	{"R15: a late backer has a full allowance", "game/long.go", "p.Long.Early-min(age, p.Long.Early)", "p.Long.Early", "R15"},
	{"R16: a round has no end", "game/rounds.go", "\ts.endRounds()\n", "", "GAME-6"},
	{"R16: stalling is free", "game/rounds.go", "s.params.Clock+side.Allowance-side.Used", "side.Allowance", "R16"},
	{"R16: each stalled duel is paid for", "game/rounds.go", "s.params.Clock+side.Allowance-side.Used", "max(s.params.Clock+b.allowance, side.Used)-side.Used", "GAME-10|R16"},
	{"R16: a charge is not hashed", "game/rounds.go", "s.batch(d.Batch).forgetDigest()", "", "differs after saving"},
	{"R16: only the next period plays", "game/rounds.go", "if s.RestartsLeft() == 0 {", "if true {", "R16"},
	{"R16: all periods play to the end", "game/rounds.go", "if s.RestartsLeft() == 0 {", "if false {", "R4"},
	{"R16: a newcomer ends the round", "game/rounds.go", "!d.dropped && ", "!d.dropped && d.fork.last != s.now() && ", "GAME-11"},
	{"R17: all weigh the same", "game/long.go", "return (u + allowance%u) << (allowance / u)", "return u", "GAME-11"},
	{"R17: a heavy root is cut in half", "game/rows.go", "if 2*heaviest <= total {", "if true {", "R4"},
	{"R17: everyone meets", "game/rounds.go", "\tif few {", "\tif true {", "GAME-6"},
	{"R17: a few are dealt in rows too", "game/rounds.go", "\tif few {", "\tif false {", "R17"},
}

// The simulator can fail: with any one rule weakened, its random attacks do.
func TestEachWeakenedRuleIsCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the simulator once for each rule")
	}
	for test, list := range map[string][]weakening{"TestRandom": weakenings, "TestRandomRelay": relayWeakenings, "TestRandomLong": longWeakenings} {
		for _, w := range list {
			t.Run(test+"/"+w.name, func(t *testing.T) {
				t.Parallel()
				output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", w.overlay(t), "-vet=off", "-count=1", "-cpu=2",
					"-run", "^"+test+"$", ".").CombinedOutput()
				caught := regexp.MustCompile(`seed \d+.*(` + w.caught + `).*`).Find(output)
				if err == nil || caught == nil {
					t.Fatalf("not caught as %s:\n%.1500s", w.caught, output)
				}
				t.Logf("%s: %s", w.name, caught)
			})
		}
	}
}

func (w weakening) overlay(t *testing.T) string {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("../../core/dispute", w.file))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if n := strings.Count(string(source), w.old); n != 1 {
		t.Fatalf("%s has %q %d times; update the weakening", w.file, w.old, n)
	}
	weak, overlay := filepath.Join(t.TempDir(), "weak.go"), filepath.Join(t.TempDir(), "overlay.json")
	listing, err := json.Marshal(map[string]any{"Replace": map[string]string{path: weak}})
	if err != nil {
		t.Fatal(err)
	}
	for name, content := range map[string]string{weak: strings.Replace(string(source), w.old, w.weak, 1), overlay: string(listing)} {
		if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return overlay
}
