# K10: validators lacked whole chunks after a halt
Status: fixed

**How it showed.** After a site had been cut off, two validators lacked the same seven chunks, and three blocks were nearly empty. The lead had changed as the halt began. Nothing was lost but time.

**Cause.** A chunk counts as sent once one validator has taken it, and goes again only when a block passes it over. The queue for a validator that is away drops it after two block times, as probably posted. In a halt it is not.
A new leader sends its whole backlog just while the nearer validators still answer. This was found by reading and shown in a test; the run on separate machines was not repeated.

**Fix.** While no block comes, the poster sends its backlog again every two block times. Chains whose blocks name their chunks already offer each once a block.

**Test.** `poster.TestAValidatorThatWasAwayInAHaltGetsWholeChunksBeforeTheNextBlock`.

**Cost.** In a halt, a validator that still answers gets up to two blocks of chunks again every four block times.
