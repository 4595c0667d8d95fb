# LE5: a node that was listed twice vouched for its own checkpoint, whose stated length crashed the reader
Status: fixed

**How it showed.** A tester of recent fixes listed a liar twice, which stated a checkpoint of 2^60 bytes. `quayside decree` panicked in 2 runs of 12.

**Cause.** [LE4's fix](LE4-a-node-listed-twice-agreed-with-itself.md) reached only the light client. [LE2's](LE2-a-slow-download-never-ended.md) let a size that enough nodes offer be of any length, and the reader allocated it at once.

**Fix.** The full client counts each address once too. A stated length gets 16 MiB, and then twice what has come.

**Test.** `ledgerclient.TestALiarsStatedLengthIsNotAllocatedHoweverItIsListed`.

**Cost.** A download of over 16 MiB is copied as it grows, and briefly takes up to twice its size. A liar that is listed under two names still counts twice.

Second reading: with five real nodes, and a mock in front of one that stated 2^60 bytes, `quayside decree caps` succeeded in 12 runs of 12 with the liar listed twice, and in 12 with it listed once.
No large checkpoint was fetched from a real node.
