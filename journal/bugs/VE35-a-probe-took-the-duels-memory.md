# VE35: a probe took the memory that its duels needed

Status: fixed

- **Showed:** with the largest state, the drill's verifier reached 32.4 GB of its 32 at the default caps, and 33.6 at `400k`. Near that limit the collector took 80% of the processor time.
- **Cause:** it made a probe if one and a half states were spare. It idled just on that line, and duels then needed 3 GB more.
- **Wrong guess:** that only a restart could cause it, while the final state had not yet been loaded. A run with no restart failed in the same way.
- **Fix:** a probe needs two states spare, or three while the final state is away. Otherwise duels borrow the final state.
- **Test:** `replay.TestNoProbeIsMadeThatWouldLeaveADuelTooLittleMemory`.
