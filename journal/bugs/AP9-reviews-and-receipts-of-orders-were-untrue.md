# AP9: the app's reviews and receipts of orders said what was not so

Status: fixed

- **Found by:** A model tester, on 80eb7e1.
- **Showed:** A review said that 50 credits would trade, and 150 did. A sale paid more than its "up to" fee. A market order cancelled the user's own offer, did nothing else, and named no cancel. A partly done order was repeated with no question. A cancel that was tapped offline was dropped. An order that a close had cancelled still read as open.
- **Cause:** The review read a default 50 levels, counted the user's own as offers, and took a sale's fee at its lowest price. `cut_short` counted as not having run. A cancel needed a sequencer's nonce before it could be saved. A receipt told only of its own block.
- **Fix:** The review reads as many levels as the order has lots, and prices it from others' offers. A sale's fee is given with its price. A cancel is saved under the nonce that the phone expects; if another program has used that, its receipt says "Not sent". A receipt follows its order.
- **Test:** `web/test/app/reviews.ts`. Each of its tests failed on the old app.
- **Cost:** A review takes one more round trip. A market order that can meet the user's own is bounded by its worst price alone.
