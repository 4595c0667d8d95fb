# VE59: a lender's invented dispute passed the check

Status: fixed

- **How it showed.** A lender stored a second story of a batch, with a false root, in an earlier block. The borrower finished its check, and went on listing that dispute.
- **Cause.** The check read only the newest copy of a story, and never the short record that lists are made from.
- **Fix.** It compares every copy of both records. A block with the story of an undecided batch stays on trust until the replay has seen the decision.
- **Test.** `history.TestALendersLieIsFoundAndAllThatItLentIsForgotten` and `history.TestAStoryOfABatchThatIsDecidedLaterKeepsItsBlockOnTrust`.
