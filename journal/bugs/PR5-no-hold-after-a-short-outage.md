# PR5: cancels do not go first after a short outage

Status: open

**How it shows.** No hold follows an outage of under 10 s or 5 blocks, so stale quotes can be taken ahead of their cancels.
A model found it by reading: item 23 of [the contradictions](../one-list.md#the-contradictions).

**Cause.** `outage.stranded` takes only a gap longer than its patience for an outage. With less, a change of leader could stop trade for 10 s.

**A shorter patience** was weighed on paper. The log's time is that of the last block, and is written once a second at most. So an ordinary
change of leader already shows a gap of up to 3.5 s at 2 s blocks, and one late block adds to that. Below about 6 s, either would stop trade.
Holding only after an outage that a node has itself seen, such as 3.2 s with no gateway, would narrow the bug and not end it.

**Test.** `leader.TestAShortOutageIsHeldToo` is expected to fail. It was not staged on real processes, and no fix was built.

What [a wrong clock](SQ760-a-wrong-clock-hid-an-outage.md) can still hide counts as part of this bug.

**A dead man's switch by default** was weighed on paper. Its least life is 4 blocks, so it ends no quote in most of such an outage. And it is the
account's, so a client that set it unasked would end other programs' orders, and every order that is meant to outlive its program.
