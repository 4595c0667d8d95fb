# LE201: A validator's advert aimed readers at any address

Status: partly fixed

**How it showed.** By a model's reading of [UP85](UP85-a-challenger-listed-only-retired-nodes.md). After a change of validators, a faulty one could have every node call its own loopback, its private network or a link-local address.

**Cause.** Only the form of an address was checked.

**Fix.** A reader resolves an unlisted host itself, and connects to the address that it has judged. That may be no further in than more of its listed nodes are than may lie. A check of the advert alone would miss names.

**Tests.** `ledgerclient.TestAnAdvertLeadsNoFurtherInThanTheListedNodes`, `TestAReaderOfPublicNodesCallsNothingOnItsOwnMachine`.

**Cost.** A reader whose listed nodes are public, or whose names no longer resolve, must list a private newcomer itself.

**What is left.** Any public host, and any private one for a reader of a private cluster: `TestAnAdvertAimsNoReaderAtAnotherServerOfItsNetwork` is expected to fail. Only a call can show whose an address is. Paths are fixed, and no redirect is followed.

**Weighed on paper.** Taking an address only from a third of the validators moves the first call to them, and fails a reader that can reach just one node. A signed probe before any other request is still a call, and released nodes sign none.

Second reading, of the code alone: nothing new was found.
