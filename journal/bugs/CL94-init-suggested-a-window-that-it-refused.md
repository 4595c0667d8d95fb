# CL94: `init` suggested a window that it refused

Status: fixed

**How it showed.** The help of `--window` gave `36h` as an example, and `init --window 36h` was refused. The refusal of `1h` advised 5,890 blocks or more, and `6h` to `5d` were refused too.

**Cause.** Neither text allowed for the check that a challenger's slowest move fits its clock. At `36h` that move takes 42 minutes, and 19 are allowed. So the refusal is right.

| option | why not |
| --- | --- |
| lower `game.tables.stakes` until the window fits | at `36h` that makes the bond four times as large, which a founder should choose, and nothing fits at `12h` |
| **suggest only windows that work, and say which need other terms** | |

**Fix.** The examples are `20m` and `7d`. The help names the range that is refused, and the manual has the stakes for each window in it.

**Test.** `cli.TestInitTakesEveryWindowThatItSuggests` founds a chain with each window that the help and the two errors name.
