# SE11: a node went on refusing a key whose refused number another node had accepted

Status: fixed

**How it showed.** In looking for the cause of K11. Number 5 is refused at one node and accepted at another. For up to 2 s, the first answered `OVERLOADED`
to every later number, however empty the backlog was. A client that chooses among three nodes could use only one of them.

**Cause.** A refusal covers the later numbers that are already on their way, and only the first refused number ended that.

**Fix.** Any refused number that comes again ends it, since the client has then heard.

**Test.** `TestANumberThatIsSentAgainIsNotRefusedForAnEarlierOne` in `intake`.

**Cost.** A client that sends a later number again before the first has its signature checked, and waits up to 1 s at the leader.
