# AP4: a takeover left a newer key working, and a paid request read as unpaid

Status: fixed

| showed | cause | fix |
| --- | --- | --- |
| In Chromium, one phone listed the account's keys, a second added its own, and the first then took over. The second could still spend, and nothing warned of it. | The phone saved the keys to revoke as it had listed them. | It also saves those to keep, and revokes any other until the chain shows its own changes done. |
| By reading: an invoice number pasted with an invisible character between spaces was asked for with two spaces and paid with one, so its request never read **Paid**. | Spaces were joined and accents composed before invisible characters went, and the payer's phone reads the number again. | The order is that of `quayside pay`. |

**Option that lost.** Listing the keys again at the tap. An old key can add another until its revocation is posted, which may be after the app has been closed and opened.

**Cost.** Two phones that take over at the same moment can revoke each other. The spare key still works.

**Tests.** `web/test/app/keys.ts` and `web/test/invoice.test.ts`.

**Tried, and found sound.** Fourteen odd invoice numbers from request to statement, a confirmation and a download while offline, a reload while the nonce is fetched, two tabs confirming at once, and an unsent payment on a phone that is then revoked.
