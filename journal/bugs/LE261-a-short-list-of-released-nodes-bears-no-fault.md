# LE261: a short list of released ledger nodes bears no fault

Status: fixed

**How it showed.** In a second reading of [CL112](CL112-a-liar-under-two-names.md). With three of five real nodes of 80eb7e1 listed and one of them down, `balance --address` failed, where earlier builds answered. Its error said that fewer than 2 agreed, though 2 did. It passed once the nodes were upgraded.

**Cause.** Unsigned answers count only from a quorum, or from the whole of a shorter list, since fewer may be one liar's names.

**Fix.** On a chain founded before edition 3, a list may lack as many nodes as the ledger may, if more agree than may lie. The client first waits a second, and refuses if a validator has signed another answer. The app does the same under earlier rules, with no such wait. The error no longer names a false count.

**Cost.** Each such read takes a second. On such a chain, a liar under two of three listed names is believed while the third is silent or not upgraded, as it was by 0.3.0.

**Not taken.** Any two unsigned answers, as before. A liar under two names of a whole list would then be believed whenever the ledger halts, since honest nodes give no balance then.

**Tests.** `ledgerclient.TestAShortListOfNodesThatSignNothingBearsAFault`, whose first three cases failed before, and `web/test/two-names.test.ts`.

Second reading: with one of five real nodes of 80eb7e1 down, and then with three upgraded and each killed in turn, the new command read a balance every time. The changed tests are as strict: the old cases run on an older chain, where more is believed. By reading, a chain of edition 3 loses only a list that is mostly of retired nodes which still run, with one down.
