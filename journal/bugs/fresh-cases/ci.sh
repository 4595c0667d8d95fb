# Runs CI's own race_in_clusters on a module whose two packages misbehave.
stage=$(sed -n '/^race_in_clusters()/,/^}/p' .ci/run); cd "$(mktemp -d)"; eval "$stage"; clusters=1 logs=$PWD
printf 'module m\ngo 1.27\n' >go.mod; mkdir -p internal/node/{sequencer,verifier}
t() { printf 'package p\nimport ("os";"testing";"time";"runtime")\nvar _, _, _ = os.Exit, time.Now, runtime.GC\nfunc TestX(t *testing.T) { %s }\n' "$2" >internal/node/$1/x_test.go; }
t sequencer ''
while IFS='|' read -r name body; do t verifier "$body"; (set -e; race_in_clusters) >/dev/null 2>&1; echo "$name: exit $?"; done <<'L'
sound|
a goroutine panics|go func() { panic("x") }(); time.Sleep(time.Second)
it exits with 1|os.Exit(1)
it prints PASS and is killed|println("PASS"); p, _ := os.FindProcess(os.Getpid()); p.Kill(); time.Sleep(time.Second)
a panic behind an unfinished line|print("x"); panic("y")
it does not compile|nothing()
L
rm -rf "$PWD"
