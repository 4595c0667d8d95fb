# PR5: cancels do not go first after a short outage

Status: open

**How it shows.** No hold follows an outage of under 10 s or 5 blocks, so stale quotes can be taken ahead of their cancels.
A model found it by reading: item 23 of [the contradictions](../one-list.md#the-contradictions).

**Cause.** `outage.stranded` takes only a gap longer than its patience for an outage. With less, a change of leader could stop trade for 10 s.

**Test.** `leader.TestAShortOutageIsHeldToo` is expected to fail. It was not staged on real processes, and no fix was tried.
