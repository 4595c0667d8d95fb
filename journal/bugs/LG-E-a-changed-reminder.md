# LG-E: a changed reminder halted the ledger
Status: fixed

**How it showed.** A validator lost its disk. A faulty peer reminded it of its last vote, under another validator's index. It repeated a vote that nobody would count, and signed no other.

**Cause.** A vote's signature leaves out its index, address and extension.

**Fix.** The roll call checks those before the signer sees a reminder.

**Test.** `TestAChangedReminderIsIgnored`.

**Cost.** None.

Second reading: read only. Nothing found.
