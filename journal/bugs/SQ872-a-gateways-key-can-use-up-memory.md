# SQ872: a stolen gateway key can use up a sequencer's memory

Status: open

**Cause.** Nothing bounds a key's links, and each has limits of its own. These figures are from the limits in the code, and were not run.

| what | at most |
| --- | --- |
| a link to a notary, with a batch that never ends | 4 MiB |
| a link to the leader: 256 jobs that are being judged, and 256 that wait | 0.7 GB and more |
| the same link: 131,072 answers that are never read, each for 4,096 questions | over 10 GB |

**Why it is open.** A limit on links is a few lines, but by the last row one link is enough, and several gateways may share a key. It needs a budget of bytes for each key,
held from a job's first byte until its answer is written, and given back when a link or a term ends. That is on the path of every transaction, and was not measured.

**Test.** `sequencer.TestAGatewaysKeyCannotHoldAnyNumberOfLinks` shows only the links.
