# ST65: CI passed a panic under the race detector

Status: fixed

- **Showed:** by reading. The stage looked only for the detector's warning, so a panic or a compile error passed.
- **Fix:** each test binary must reach its own verdict, with no panic. CI also runs the checker's tests and its scenario `faults`, the game's large attacks, and four times as many runs of each fuzz target. Ten times took over four minutes.
- **Left:** the vector kernels are tested only on a processor that has them. `govulncheck` is not in CI, which cannot reach its database.
