# EX900: the explorer gave a date that was not coming, and its search hid accounts

Status: fixed

A model tester saw each in Chromium, on 324df42. The tests are in `web/test/explorer.test.ts` and `trouble.test.ts`.

| showed | fix |
| --- | --- |
| With no challenger, a withdrawal said "In 1 min at the soonest" for ever, and then counted down to a liar's root. | `blocks_to_final` is a date only while the valid root has a live backer. Withdrawals, transactions, batches and the overview otherwise say what they wait for. |
| A later batch called stakes "locked" that had been fined and released. | A batch's record leaves out the money of a stake that lost over another, so the table links to that one. |
| A search with a match never refreshed. One by key stopped at 100 entries, so a stranger could hide the owner. | It keeps looking. It reads 2,000 entries, lists each account once with the opener first, and offers to read on. |
| A search by id landed on the number, which a restore can give to another. | It keeps the id. |
| Statements and orders had one page, held amounts were cut off at 360 px, and an id with `;` or `)` was refused. | They are paged, the balances wrap, and copied punctuation is dropped. |
| A fresh withdrawal linked to a batch that was not found. | The next batch's page says that it is not sealed yet. |
| A dispute never said what the winner got, a statement showed `trading_fee`, and pages polled for ever after a false root. | It gives the half that the rules pay, in words, and they stop. |

The verifier records neither a loser's debt nor the payment of a reward, so the winner's share is given as a bound. It pages a statement only
forwards, so an older page reads from the end until it has its lines, up to 50,000.
