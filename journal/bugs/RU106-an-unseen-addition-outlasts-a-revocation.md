# RU106: An addition that no node reports outlasts its key's revocation

Status: partly fixed

- **Found by** the developer, as what [RU101](RU101-a-revocation-missed-a-key-that-waited-to-be-added.md) leaves.
- **Showed:** an `add_key` is held up on its way, or in sequencers that are down. Its owner forces a revocation, which finds no such key. The addition lands afterwards, and the key works. A grant can outlast a limit in the same way.
- **Cause:** a forced transaction cannot void a sequenced one, and these never expired.
- **Fix:** in all three clients, additions and grants expire after twice `inbox_blocks`, by either route. `ForceCancel` and `key revoke --force` watch the key until then, and revoke it again.
  `key limit --force` watches too, and exits with 4 if its limits were replaced. No rule changed, so edition 2 has this too.
- **Cost:** those commands take two minutes, and a key that lands meanwhile works until the second revocation is posted. An addition or a grant that meets a longer outage must be sent again, and signing one needs a verifier.
- **Not covered:** what names its own last block, or none, as earlier releases do. The app names ten minutes, and adds its own keys again until they have landed.
- **Rejected,** on paper: a mark for each revoked public key grows the state, and cannot tell a late addition from a wanted one. A line in time for the account needs a date in every addition, and a height in the state, which the leader cannot foresee.
  An order's shorter life would lose a lowered limit to a short outage.
- **Tests:** `jobs.TestARevocationOutlastsAnAdditionThatNoNodeReports`, for both editions and for a grant, and "a new key and a grant expire" in TypeScript and Python.
- **Second reading:** on nodes of 80eb7e1 with paused sequencers, a key that landed during the watch was revoked. One that release 0.3.0's Python client had signed was added after the command had ended.
  The watch also caused [RU250](RU250-a-forced-limit-always-timed-out.md).
- **Second fix,** in edition 3: a forced `revoke_public_key` that finds no working entry bars the key's addition through the sequencers, whoever signed that and whenever. The mark is a fingerprint in spare bytes of the account's keyring, so the state does not grow.
  After a forced `revoke_grants`, a grant to that key needs a last block, so the watch outlasts it. Both answer `not_allowed`. `expired` would have told a client that nothing of the transaction took effect.
- **Its cost:** a barred key can be added only by force. A program of an earlier release can no longer grant to a key whose limits were forced.
- **Its tests:** `exchange.TestARevocationOutlastsAnEarlierAdditionThatHasNotExpired`, `TestAForcedLimitOutlastsAGrantThatNeverExpires` and `machine.TestGuestNativeAndModelAgreeOnWhatForcedRevocationsBar`.
- **Left:** edition 2, which is released. A grant with a far last block looks just like one that was signed later: `exchange.TestAForcedLimitOutlastsAGrantWithAFarLastBlock` is expected to fail.
  An account bars only two keys, and not one that worked when it was revoked, so a third key, or a second addition of a working one, has only the watch.

Second reading: on real processes the bar refused every addition, and every grant with no last block, and disputes over those frames ended rightly. Release 0.3.0's `key limit` could then not even lower the limit.
A refusal named the wrong cause, which is [RU541](RU541-a-barred-keys-refusal-named-no-remedy.md). A program that kept adding a key was never barred, since each revocation found it working:
`exchange.TestARevocationOutlastsASecondAdditionOfAKeyThatWorked` is expected to fail.

**The rule that would end it.** An account counts its forced revocations. An addition or a grant signs the count that it has seen, and through the sequencers it is refused once that has risen. A cap on a grant's life would not do,
since a held one could wait until its last block was near. With no rule, sequencers could only refuse far last blocks when they accept them, which stops the app and every program of an earlier release.

**Weighed for edition 4, and left out.** None of these was built. Clients serve editions 2 and 3 too, so the watch stays in them under any.

| option | why not |
| --- | --- |
| the account notes the clock of its last forced revocation, and a later addition or grant names a block that its signer has seen | It is sound, but a last block cannot serve as that date, so it takes a new field in three clients and a new cell for the account. The clock runs up to 10 blocks ahead of any that a signer can see, so honest ones are refused for that long. No released client could add a key to that account again. |
| once a key's limits are forced, it takes grants only by force | One line, and no client changes. But whoever forces a limit in an outage must then force every later one, or replace the key, to stop a grant that only a chosen last block lets live. A held addition of the same public key would still pass. |
| also bar a key that worked | An account has two bars, so revoking two working keys would lift the bar on one that is still held. |
