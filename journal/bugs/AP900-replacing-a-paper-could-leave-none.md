# AP900: replacing the spare key could leave no paper that worked

Status: fixed

- **Found by** a model tester, in Chromium, on 324df42.
- **Showed:** with credits and none of the first asset, the old paper was revoked and the new one was not added. Losing the phone then locked the account. A takeover that replaced the paper ended the same way.
- **Cause:** [AP7](AP7-lost-phones-and-old-papers-still-spent.md) made a change one transaction that revokes whether or not it can add, and gave the one free key to the phone.
- **Fix:** an old paper ends only after the chain shows the new one, or in a transaction that it signs itself, since the rules spare the signer if an addition fails. The paper is added before the phone's key. A phone that gets none borrows the new paper, in memory. Every other key still ends in the first transaction, and the second names the keys to keep again, so a key that the old paper adds between the two ends too.
- **Cost:** a phone that has its own key sends two transactions, and the old paper works a few blocks longer. With no money and the free key spent, it works until the account can pay, unless the user revokes it by hand under a warning.
- **Tests:** `web/test/app/papers.ts`. Three tests of AP7 asserted the old order, and now assert this one.

| not chosen | why |
| --- | --- |
| one transaction whenever the balance covers the fee | The money can go, or the key table fill, between signing and posting. The first test does that. |
| a revocation that depends on the addition | The rules have none. `revoke_other_keys` spares only the signer, and a lost paper cannot sign. |
| revoking the old paper by its number in the second step | It misses a key that a thief adds between the steps. |
| keeping the new paper on the disk of a phone with no key | The free key is then spent, so nobody could end a lost phone: [AP12](AP12-a-held-spare-key-needs-a-fee-to-replace.md). |

The commands and clients have no call that replaces a key: `key add` and `key revoke` are apart, and `setKeys` says what a failed addition leaves.
