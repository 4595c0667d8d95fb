# Young keys are paid for in work

A verifier checks one block's signatures while it runs the block before. A frame that names a key made in that block cannot be checked until it has run.
With such a key in every frame, the slowest block at the first release's caps went from 1.2 s to 1.9.

| option | cost |
| --- | --- |
| keys wait one block more | every new user waits 2 s more |
| run first, and undo if a signature fails | forged frames make the undoing the slow case |
| a block may have 65,536 signatures in such frames | a count in the state that depends on where frames are cut, skipped frames past it, and a new refusal |
| **such a frame pays 12 units for each signature** | an honest frame with a young key takes about three times the work |

A signature takes about 0.9 µs of seven cores with AVX2, and 1.7 with no vectors. Twelve units of hostile work take 2 µs or more. So waiting for the
signatures is never a better use of the cap than running work, and no new limit is needed. A frame that does not pay is skipped, and its signature is not checked late.

The sequencer needs no foresight. A key that is young in some later block is also beyond the usable keys of any posted state that it has seen, and work declared
in vain does no harm. It gives those transactions frames of their own, so that one new user does not make 256 signatures pay.

## The rule alone was not enough

Reading the verifier showed two more ways to make checks and execution take turns, neither of which needed a young key to be unpaid.

- A block was checked when it was prepared, and again only when it was about to run. Prepared two ahead, it lacked keys that were two blocks old.
  Now waiting blocks get another pass whenever keys appear.
- That last check queued behind those of every prepared block. One paid frame would have waited for them all. Now the earliest block gets the cores.

Edition 0 cannot charge, so it keeps the first gap until it is upgraded.
