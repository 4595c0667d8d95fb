# Flake (j): `chaos` panicked on a dead sequencer's last chunk
Status: fixed

**How it showed.** One run of CI ended with "slice bounds out of range" in the censor of `chaos`.

**Cause.** The censor starts once the sequencers are gone, and took every later chunk for its own. One that they had uploaded was posted after it had read the ledger's cursors.

**Fix.** If the ledger's last chunk is not the censor's, it signs its own again from there. Such a chunk does not count towards those that it must post.

**Cost.** None.
