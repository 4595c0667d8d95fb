# CL20: a paid file was paid again once its references were in capitals

Status: partly fixed

- **Found by** a tester of the clients.
- **Showed:** `Rechnung März 2027` was paid, and then `RECHNUNG MÄRZ 2027` too, by `pay` and by `transfer`, with exit 0.
- **Cause:** such a reference is posted as a hash. The commands guessed three spellings, none with two capitals, and could not compare the statement's text.
- **Fix:** they stop if the same payee got the same amount under a hash, and the new reference is hashed and all in capitals, or is words with no capital.
- **Of the same kind,** from the same tester: `INV20270142` after `INV-2027-0142`, since the grouping of digits counted; any retyping once 50,000 lines had passed; and a file that had lost its column of references, where history was short.
  Now the grouping does not count, the journal keeps the gist of each reference, and a row with no reference is asked about when the statement is partial.
- **Tests:** in `payrun`, `TestAHashedReferenceInOneCaseMayHaveBeenPaid`, `TestDigitsThatAreGroupedAnotherWayAreAskedAbout` and `TestTheJournalKnowsARetypedReferenceHoweverOldOrHashed`; `jobs.TestAShortHistoryDoesNotShowThatARowWithNoReferenceIsUnpaid`.
- **Cost:** a regular payment under such references needs `--rest`, or for `transfer` another way of writing them. `1-12` and `11-2` now look alike. The journal grows by about 18 bytes a row.
- **What is left:** with no journal, a respelling is a new reference if the first is hashed, not yet posted, or not on the statement that verifiers keep. The chain can be asked only about exact references. `TestAHashedReferenceInAnotherMixOfCapitalsIsNotPaidAgain` shows it, and is expected to fail.
- **Rejected:** hashing the text in lower case, since ids that differ only in case would then pass for paid. Asking about every equal payment under a hash would stop all regular payments in most languages.
  Asking about every row when history is short would ask always, since a busy chain writes 250 GB of it a day.
- **Second reading:** on real processes, a row that was retyped in place was asked about, hashed or 51,000 lines old, and so were rows in journals of release b792e2f. A short history stopped a row with no reference.
  Two cases paid twice. One is a hashed or old reference that is retyped in an added row, while the paid row stays: the journal's gists count only for rows that are gone.
  The other is `transfer --force`, while the same key's other spelling is accepted and not yet posted.
- **After a second reading:** a retyped row that was added beside its paid one was paid again, since only rows that had left the file were compared. It is now asked about (`TestARetypedRowBesideItsPaidOneIsAskedAbout`).
  `--force` still cannot see a spelling that the sequencers hold. Waiting for them would let the operator block a forced payment.
- **Second reading, of that:** on real processes, an added row was asked about, above or below its paid one, hashed or 51,000 lines old.
  `--rest` paid it once, and a row with another number was paid with no question. The changed test only gained cases.
