# LG6: a block of legal size cost gigabytes before it was checked
Status: fixed

**How it showed.** 28 MiB of empty transactions or signatures stalled the ledger for 17 s as a proposal. As an unsigned record it took a reader up to 5 GB to refuse.

**Cause.** Both were decoded and hashed before anything was counted or verified.

**Fix.** A reader checks the commit, and that it covers these very bytes, before it decodes the block. A commit has a largest size. The gate counts a proposal's entries before it decodes them.

**Tests.** `TestAnUnsignedRecordCostsLittle`, `TestAFalseBlockCostsOneRound`.

**Cost.** None.

Second reading: read only. Nothing found.
