# ER762: a stale `cluster/` brought back a stolen posting key

Status: fixed

**How it showed.** A model found it as a tester, by following the guide's restore with a copy of `cluster/` from before a rotation. The backup and the verifier named the new key.
The act installed the old one without a word, and the guide's next step overwrote the new key on the sequencers.

**Cause.** `--posting-key` overruled the verifiers, and the guide always passes it.

**Fix.** With `--yes`, the flag must name the key of the blocks that are kept, or one that a surviving verifier saw later. An owner at a terminal can still name any.
The act's summary says when the blocks or a verifier name another key.

**A wrong guess.** We first refused the kept blocks' own key too, where a verifier had seen it replaced. But an owner must name just that key if its successor was lost with the blocks, or was a thief's.

**Cost.** A script cannot bring in a new posting key by a restore that a verifier outlived.

**Cannot be known.** That case looks the same as a copy of `cluster/` that is as old as the backup. And with no verifier past the cut, a key that the blocks do not name may be a later one or an earlier one. The summary shows both keys.

**Test.** `act.TestAScriptCannotNameAPostingKeyThatTheBlocksAndTheVerifiersDeny` failed before.

Second reading: the guide's restore and its rollback passed after a rotation that the backup lacked, the restore also with a restarted verifier.
By reading, a script is now refused if the only verifiers that answer are past the cut and short of the rotation. A terminal gets past that.
