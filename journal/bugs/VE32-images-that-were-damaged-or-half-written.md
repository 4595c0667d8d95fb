# VE32: a damaged image stopped a duel, and half-written ones stayed

Status: fixed

**How it showed.** On real processes, a light chain's only image was cut short in a duel. The engine stopped, and the node fetched and replayed its window again, though its final state was whole. It still won. Also, a kill during an image's writing left the part on disk until a later image was final, which under a long window takes a week.

**Fix.** A probe that no image can serve copies the final state. A start deletes half-written files.

A final state that was lent had nothing to copy: the failed load had overwritten it, and the engine stopped in mid-duel. It now never loads the only image if it can cross journals instead. Another image is due before that costs three loads.

**Tests.** `replay.TestADuelGoesOnWhenTheOnlyImageIsDamaged`, `replay.TestAFinalStateThatIsLentOutlivesTheOnlyImage` and `replay.TestARestartDeletesWhatAKillLeftHalfWritten`.
