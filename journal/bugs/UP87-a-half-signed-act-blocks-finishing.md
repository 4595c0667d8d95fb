# UP87: a half-signed act keeps its signers from finishing a block

Status: open

**How it showed.** The checker's scenario `lost-key` broke RESTORE-4 at 15a65b8. Of four validators, two signed an act. The third had precommitted to block 91, so it refused and asked for `act --finish 91`. All four took that command, and no block came. Earlier runs had not met that order of signers.

**Cause.** A key that has signed an act never signs in the old era again, since the act may be completed without its knowledge. `--finish` does not look at that, and the refusal's advice assumes that nobody has signed yet.

| option | why not |
| --- | --- |
| `--finish` releases the signer | the act could still gather a quorum, and drop the block that its signers had since decided |
| every signer says that it can sign before any does | The best so far, and what the command does when all homes are on one machine. Across machines it needs a second pass. Not built |

**Test.** `validator.TestABlockIsFinishedThoughAnActWasHalfSigned`. The way out by `--lossy` is from reading, and has not been run from this state.
