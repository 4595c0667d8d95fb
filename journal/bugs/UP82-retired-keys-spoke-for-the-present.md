# UP82: retired keys misled readers that had the handovers

Status: fixed, within a stated limit

**How it showed.** On a chain with four changes of validators, the founding keys started a second ledger from the genesis, on which an account had 777,777 USD.
A watcher with `handovers.bin` that listed those nodes said "In step with the ledger", and served that balance as fresh. `proof check` passed it with the same file, as signed minutes after its signers had handed over.

**Cause.** The handovers only barred a set from heights past its era. Its own heights it can sign again, with any content and any date.

**Fix.**

- A handover proves that its first block exists. So no earlier block is taken for the tip, or for the last final root, and such a watcher never gets ready.
- A proof that is dated after the next era began is refused.
- A proof whose signers have mostly retired says so, in words, in `signers_retired` and in `Proved.Retired`.

**The limit.** A forgery that is dated before the change looks like a true proof of that time. Refusing both would void every saved proof, and telling them apart needs each header from there to the handover.
A misled watcher still prints verdicts on the false batches while it says that it is not ready.

**Second reading.** A client with the handovers still took balances, cursors and the tip from such a ledger: `balance --ledger` printed the 777,777 USD, and `send` said that it had sent. Those reads now refuse a block from before the newest era too.
[UP84](UP84-retired-keys-forge-their-own-time.md) has what became of the limit.

**Tests.** `ledgerclient.TestRetiredValidatorsCannotPassOffEarlierBlocksAsTheTip` and `client.TestAProofNeedsItsHandoversAndKnownOnesExposeARetiredSet`.
