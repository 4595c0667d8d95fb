# AP7: a lost phone or a replaced paper key went on spending

Status: fixed

- **Found by:** A model tester, on 80eb7e1.
- **Showed:** In Chromium, in five ways. A lost phone that still held the spare key added its own after a takeover. A second phone's replacement left the first one's paper live. A paper worked for 10 minutes after a Revoke. A replacement with no money for its fee ended its warning, and left the old paper live. A hidden tab added the new spare twice.
- **Cause:** Each phone steered the keys in the background, over several transactions, by what it alone remembered and by whatever state its tab had last read. It revoked the old paper only after the new one was added, and one failure held up every later revocation.
- **Fix:** A change is one transaction, which revokes whether or not it can add. From edition 3 it names the keys that stay, and an account with no money gets one key free. Replacing the paper lists the other keys, as a takeover does. A takeover replaces a spare key that an earlier phone may hold, which is so unless that key last signed an addition. Every step is planned from a fresh read. A key that the user has not seen gets a question on every screen.
- **Test:** `web/test/app/lost-keys.ts`. Each of its tests failed on the old app.
- **Cost:** A takeover can need a new paper, and a second fee. With no money, the phone is the only key until the new paper can be added. Each phone asks once about each other key.
- **Not chosen:** a new paper at every takeover. It would sign the first phone's paper out whenever a second phone joins.
- **Second reading:** a phone whose takeover never got through still held the spare key, with no trace on the chain, and later paid. A takeover now keeps that key off the disk until its transaction is posted, and forgets it if that is dropped.
