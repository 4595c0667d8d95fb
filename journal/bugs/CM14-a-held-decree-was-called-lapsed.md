# CM14: a decree that a hold had delayed was not called enacted

Status: fixed

- **Showed:** `decree send` is safe to repeat. During a hold, it said of the amendment under way that its terms were neither in force nor pending. By reading, it also advised drafting again an upgrade that had been put off, which would have restarted two windows of notice.
- **Cause:** a hold keeps its amendment apart, and moves the block of any other decree. The command knew of neither.
- **Fix:** it looks in the hold, and accepts a later block as far as a hold can have moved it.
- **Cost:** a lapsed draft is called enacted if a rival with the same terms, or the same image, is due within 68 blocks.
- **Test:** `govern.TestDecreesThatAHoldDelaysAreStillCalledEnacted`.
