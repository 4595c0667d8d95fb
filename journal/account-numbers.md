# Account numbers after a restore

**The problem.** People go on paying to the number of an account that a restore has lost. A restore skipped by the room for keys, past every earlier skip that somebody remembered.
So numbers came round if nobody remembered ([OP60](bugs/OP60-a-second-restore-gave-out-the-same-numbers.md)), or if a lost decree had raised the room ([ER86](bugs/ER86-a-lost-decree-had-raised-the-room.md)). In a test a stranger was paid 900 USD.

With no memory, two restores of one backup differ only in their dates and their random bytes.

| option, on paper | why not, or why |
| --- | --- |
| A payment names its payee's key too. | The payer has only a number, from an invoice. A client that looked the key up would find the stranger's. |
| A tag from the act in a 64-bit number's high digits. | It needs no pace. But a random tag that clashes once in a million makes 15 digits, which spreadsheets show and save in scientific notation. Every event and read would have to translate. |
| A random start within 32 bits. | Two histories of 3 million accounts overlap about once in 700. |
| The date, within 250 million numbers. | Over 50 years that is 0.16 a second, and an unrestored chain would need the pace too. |
| **The date, in the 4.04 billion numbers above 250 million.** | Built. One for each 400 ms lasts 51.3 years, and a chain that is never restored is not touched. |

**Why it had been rejected.** The first design took the skip to be a whole room, which gives 100 slots. A pace makes the slot as small as the time between two restores. And 250 million bounds how many accounts can exist; their numbers had 32 bits all along.

## Whose clock

| option | why not, or why |
| --- | --- |
| The act's number, which is the drafter's clock. | Signers must allow hours for a draft to go round, and within those a faulty drafter picks the date. |
| The second block's consensus time. | The ledger's rules read no time, and every caller would have to pass it. |
| **A date in each vote, less the latest that liars could have given.** | Built. It lies between two honest clocks, and honest validators sign after the lost history has stopped. |

So the drafter names no skip, and `--next-account`, the consent to it, `restores.bin` and the stop before the second block are gone.

## The pace

Two accounts a second against the clock's 2.5 lets blocks come a quarter too fast. Consensus allows 2%.

**Wrong guess:** that one limit in the rules would do. They can only refund a deposit, which takes a window, and anyone could have kept the allowance at zero. So the ledger paces deposits itself, and refuses before it takes money.
Its pool admits only what the next block can take. Otherwise high bids that are never charged would keep forced exits out, as in [LG7](bugs/LG7-unpaid-bids-kept-an-exit-out.md).

There is no allowance at the start, since any would be a time within which a second restore clashes. So deposits to a key that wait at the cut go back.
The first test of many restores failed: the count of numbers that a backup may have used included a block not yet made, which looked like a clock gone back.

## Keys

Pacing keys would let a stranger delay the replacing of a stolen one. They need no skip: a number signs nothing without its private key, and only its own account can name it. That deleted the gaps from the rules, the gateway, the key index and the verifier's key table.

**Wrong guess:** that nothing keeps a key's number. A tester pointed to the commands' cache, from which `key revoke --force` would have revoked another key of the same account. A noted number of a key that does not sign now counts only under the signing id that it was noted under.

## Cost

- After a restore, 10,000 lost accounts take 83 minutes to open again if both ways are used, and a stranger who pays the fees can compete for them. After 13 days the allowance passes the default room.
- If more validators than may lie have wrong clocks, numbers can come round again. `act --all` has only one clock. The command shows it.
