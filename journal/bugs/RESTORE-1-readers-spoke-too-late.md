# RESTORE-1: a rolled-back ledger ran for 39 blocks beside readers that knew better
Status: fixed

**How it showed.** In [a check of the promises](../promise-checks/405db29.md), every validator went back to an image, and started together with sequencers that had outlived it. The ledger made 39 blocks, and posted 47 lost transactions again.

**Causes.**

- A reader showed its header only while no block came. Its first try met closed ports, and then it was busy replaying.
- A reader that a snapshot took past its header replaced that header unshown.
- Validators signed within 0.1 s of their start, and even an idle reader spoke only once a second. With such a reader running, four validators made 104 signatures.
- A sequencer posted whatever its log held beyond its view. While the log is being read again, that includes chunks that were posted long ago.

**Fix.**

- A reader shows the header that it started with, busy or not, until more validators have answered than may lie. While none answers it tries every 0.1 s.
- A validator that starts with blocks signs nothing for `era.Hearing`, unless an honest peer is voting. A running reader goes idle at least a second sooner. The first version had no such slack, and its test lost by 12 ms.
- A sequencer posts nothing until a validator has been shown its header, and its view is within one block of it.

**What was wrong with the first idea.** That was to wait while `reached < seen.Height`. But `reached` is saved with the header, so it is never lower. And waiting for the header's own block could halt the ledger:
after an outage the validators may be one block short, and need that block's chunks from the sequencers.

**Tests.** `validator.TestAReaderThatOutlivesARollbackStopsTheLedger`, whose new case wants no signature at all; `follow.TestTheHeaderOfAnEarlierLifeIsShownThoughBlocksCome`; `sequencer.TestNothingIsPostedToALedgerThatLacksBlocksWhichWereSeen`.

**Second reading.** A validator judges an old header from its archive. If that hung, no validator counted as shown, and a restarted sequencer posted nothing. If it failed, the refusal counted as a verdict,
and the header was never shown again. Posting now waits only for a validator that is up, and the header is shown until enough have judged it:
`follow.TestPostingDoesNotWaitForAnArchiveThatHangsOverTheHeader` and `TestAHeaderThatValidatorsCouldNotJudgeIsShownAgain`.

**Third reading.** A round of showing waited 2 s for a node that was silent, as a machine is while its image is put back, and the next began up to 1 s later. Validators wait only 1.5 s with blocks of 250 ms or less, and 3 s with blocks of 1 s.
So with short blocks, one silent node could let the others sign before a running reader spoke. That is by reading: no run showed it. A round now begins each second, whatever the last still waits for:
`follow.TestASilentNodeDoesNotKeepAHeaderFromTheOthers`.

**Cost.** A ledger whose validators all restart makes its next block 5 s later. One validator's restart is no slower. A reader that is down or cut off still speaks only when it is back, which is [OP24](OP24-a-whole-restore-left-roots-undefended.md).
