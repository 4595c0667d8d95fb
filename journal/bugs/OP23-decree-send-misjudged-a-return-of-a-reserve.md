# OP23: `decree send` misjudged a decree that only returns a reserve

Status: fixed

**How it showed.** Found by a tester of the operator's tools. Such a draft had lapsed, and was called "in force already", with exit code 0, though nothing was returned.
A cancel of one, sent in its pause, worked and was called "too late".

**Cause.** The command took an amendment to have switched if its block had passed and its terms were in force. That is always so when the terms do not change.

**Fix.** A cancel that the command has just sent is looked up in the blocks. The ledger's state does not say which decree had a number, so where a return
cannot be judged, the command says so, gives the reserve, and exits with 1. The reserve cannot decide it: its owner may add to it, and a later decree may return it.

**Test.** `govern.TestALapsedReturnOfAReserveIsNotCalledInForce` and `govern.TestAReturnThatIsCancelledInItsPauseIsCalledCancelled`.

**Cost.** Sending a return again after its switch exits with 1, even if it did take effect. The draft of a cancel names the return, which the votes do not cover.

Second reading: on real processes, returns and cancels were sent lapsed, early, in the pause, late and twice. No answer contradicted the balances. The changed test is as strict as before.
A neighbouring case was wrong, 2 times of 2: a lapsed cancel is called "in force already", with exit code 0, once the game has changed a second time.
So a cancel that is sent again after the block of its change now says that the ledger cannot tell, and exits with 1
(`govern.TestALapsedCancelIsNotCalledInForceOnceTheGameHasChangedAgain`).

Second reading, of that: on real processes, the case that showed it now exits with 1. A first send of a cancel exits with 0, before the pause or in it, and so does a second one before the change's block.
A cancel that did work, sent again while another change is pending, exits with 1 but is called too late or lapsed. By reading, that is older than this fix.
By reading, and not run, a lapsed cancel of an upgrade is still called in force once the rules have been upgraded a second time.

A cancel that is sent again while another change is pending now says that the ledger cannot tell, too. It had advised drafting it again, which would have cancelled that one (`govern.TestACancelThatIsSentAgainDoesNotAdviseCancellingAnotherChange`).
With a second upgrade to make, a lapsed cancel of the first was called in force, as a test showed (`govern.TestALateCancelIsNotCalledEnacted`).
It now says that the ledger cannot tell, once later rules are in force or another upgrade is pending.

Second reading: nothing found in that last change, by reading only. Its test only gained a case.
