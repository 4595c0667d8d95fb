# TR2: a cancel-all over listed markets passed the ceiling on instructions

Status: fixed

- **How it showed.** The tests took each feature to its bound by itself. With each order alone in a listed market, and also a bid under a grant, with a fee and a last block, a unit of work took 1,355 instructions. The ceiling is 1,300.
  The frame took 11.1 of 16.7 million, so it was not void, but the argument for the step limit no longer held.
- **Cause.** One search found the account's next market, and a second the order in it. An order's 4 units pay for one.
- **Fix.** One walk finds both, in 1,180 a unit. No outcome or price changes.
- **Test.** `machine.TestHeaviestCancelAllOfOrdersWithEveryTermFitsTheStepLimit`.
- **Rejected.** A higher ceiling would spend the slack that covers cases nobody has thought of. A price for each market would change how many transactions clear an account.
