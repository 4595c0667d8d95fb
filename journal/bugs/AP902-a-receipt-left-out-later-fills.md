# AP902: a receipt left out later fills, a reload lost a cancel, and smaller faults of the app

Status: fixed

A model tester saw each in Chromium, on 324df42. Each has a test in `web/test/app`.

| showed | fix |
| --- | --- |
| A sale of 40, of which 15 traded at once and 20 later, read "Sold 15". | The receipt adds the order's later fills, over all pages of its events. Until it has them it says "at once". `quayside order show` was right. |
| A cancel that was tapped offline was lost by a reload within 12 s, while it waited for a nonce. | It is on the disk before it waits for anything, and any tab signs it later. Signing at once under a guessed nonce lost: a sequencer may hold that one for an expired order. |
| Replacing the spare key ended orders with no warning. | It warns if there are open orders, and a key that ends has ever signed. An order does not name its key. |
| A reload at "Check your copy" voided the printed paper. | The browser keeps the paper's public key, and asks for the same paper again. |
| A second tab's review missed an invoice that was being sent. | It looks at the phone's unposted payments too. |
| An estimate was a cent high. | A book does not show how many orders share a price, and each trade's fee is rounded up. The review says how much that can add. |
| A withdrawal's receipt had no date or fees, part payments showed "INV @7/2", and key rows broke inside words. | It has them, the ending is dropped, and the buttons wrap. |
