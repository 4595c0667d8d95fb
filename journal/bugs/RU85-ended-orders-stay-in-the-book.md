# RU85: ended orders stay in the book until they are swept

Status: open

**How it shows.** A revocation answers `more`. The orders that it has ended still show in `ListOrders` and the book, unmarked. Over 511 of them at the best price leave a taker `cut_short`. None of them trades.

**Why it stays.** A revocation [ends any number of orders at once](MK60-a-revoked-keys-orders-traded.md), but removing each takes work, and an operation's work is bounded. Reads show the book as it is stored.

**Test.** `exchange.TestEndedOrdersAreNotListed` and `TestATakerGetsPastEndedOrders` are expected to fail.
