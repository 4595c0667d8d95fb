# GM204: after a restore, a running `leave` let a false root become final

Status: fixed

**How it showed.** A model tester restored the ledger while `leave` had lent a bond. The command stayed for a window, ignored a lie about the next batch, and exited unpaid, with the bond locked.

**Cause.** Its client keeps to one signing id, so every call failed from then on. It took that for a failure to leave, and stopped backing in order to get its bond back.

**Fix.** After a restore it begins again with a new client, and its verifier goes on backing. It looks for a restore in every block, since some of its waits make no call that would notice one.

**Test.** `leave.TestARunBeginsAgainAfterARestore`. In the tester's case, on real processes, the liar is now beaten, the user is paid and the bond comes back.

**Cost.** Its result leaves out the withdrawals that it made before the restore, since their numbers may be another's.

**Second reading.** Nothing was found in the change. It was not run again.
