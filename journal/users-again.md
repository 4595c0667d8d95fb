# The known faults, tried again as a user

A reader who wrote none of the fixes repeated the steps with the built command, on clusters of ten processes with 100 ms blocks.
Most scripts ran twice: on release b792e2f, and on the new code. A dash means that the release was not tried.

## The known cases

| steps | the release | now |
| --- | --- | --- |
| `--to 00042`, `--account 0100`, `--to 0x2a` | accounts 34, 64, 42 | 42, 100, refused |
| pay a small file, 100,000 rows, then parts of both from another folder | the small one paid twice | each row once |
| two keys pay one file at once | 14.00 for 7.00 | 7.00 |
| next month's file saved over this month's | "3 of 3 are paid", two were not | asks; `--new` pays |
| equal amounts under other references | refused | paid |
| pay, restore every ledger disk, pay | "2 of 2 are paid", neither was | paid once |
| change a paid row's account | paid too | asks |
| stray quotes; a row of totals; a row of 0 | rows lost; refused; refused | refused by row; paid; paid |
| a verifier of another chain | its balances shown | refused, naming both chains |
| two first deposits at once | two accounts | one |
| TypeScript withdraws to an unusable address | - | refused |
| results cannot be written; Ctrl-C in `withdraw --wait` | exit 1; 130 | 4; 4 |
| one wrong digit in an address | 6 accepted | none |
| an `account` column in the balances | ignored | refused, with the gap named |
| an order held by frozen sequencers, and a forced cancel-all | the order rests | it does not |
| an upgrade with a resting order | - | a buy gets `reopening`, and the cancel works |
| a trading key's thief | - | not tried; the docs and `--help` no longer call the key safe |
| show and release a stake; send the challenger money | - | works; one bond stays locked |
| `leave` with no sequencer, on a ledger that all nodes have pruned | - | names the missing fee, then pays out, from one verifier's snapshot |
| withdraw credits with no USD | no word of the fee | a part names the fee, and the whole leaves |
| empty one verifier, then the other | half the reads wrong, and an invoice paid again | refilled; all reads right |
| restore all sequencers under a waiting transfer | the command sent it again, so this did not show the fault | the same |
| the explorer's search for an unknown id | - | "Not posted yet", and it keeps looking |
| all sequencers lose their disks, on a ledger that all nodes have pruned | - | they start, and remember references |
| damaged history | the verifier exits | mended |
| a second sequencer on one home | it leads | refused |
| a watcher starts with the ledger down | - | it waits, and goes on |

Not repeated by hand: history at 40,000 a second for hours, the challenger that once lost, and the faults that need a modified node or disk
(Raft's snapshots, clocks, pace, fsync). Those rest on their own tests.

## Fresh cases

| kind | case | result |
| --- | --- | --- |
| money | kill `pay` four times, and delete its journal each time; a sequencer of another chain | right |
| money | a reference typed or saved again: `INV-ab-1` as `inv-AB-1`, `000000000042` as `42`, a leading apostrophe | **paid twice**, where the release refused. Fixed |
| money | on edition 0, two files that share only their last row, with one key | **paid twice** in a test. Fixed; three races by hand then paid it once |
| money | a decree for edition 0 | **taken**. Fixed |
| locked | release a stake that is still held; leave with a trading key; deposit to no account | each says why, and nothing is lost |
| locked | `leave` on a pruned ledger with no verifier | it said only "catching up". It now names the cause and `--snapshot` |
| history | empty both verifiers in turn on a pruned ledger; ask for numbers past the end | exit 11 with the `--from` to give, and `pay` still knows; "not found" with a block |
| nodes | cut every file of a sequencer and of a verifier to 9 bytes | both come back |
| nodes | a sequencer starts just after its peers, and then one node fails | **a needless new log id**. Fixed: see [log-id.md](log-id.md) |
| strangers | 300 connections that break HTTP/2 | **300 lines in the log**. Now a counter |
| strangers | the `flood` fault with all nodes on 8 cores | **posting stopped for 10 s**. Fixed, below |

**References.** `pay` asks the chain about a few spellings of each reference, which cannot cover mixed case. Making the chain fold them would merge
references that differ on purpose. So it also compares the statement's last 50,000 lines, and asks when payee and amount are equal and the references
differ only in case, punctuation or zeros. Older payments, and references that are posted as a hash, get only the few spellings.
`transfer --reference` and the clients do not fold at all.

## A flood that took time instead of memory

The budget bounded memory, and the flood had been measured on 32 cores. On 8, it starved consensus: a dropped connection cost the stranger nothing to make again.
The first guess was the uploads. Slowing those helped, and a profile then showed most of the time in unread downloads, 999 to a connection, and in collecting their garbage.
The node now remembers what an address has wasted ([the rules](../docs/operators/client-limits.md#waste)). Each row is one run, on an 8-core Zen 5 virtual machine that also ran the flood.

| code | A: longest with nothing posted | A: requests given up, in all five rounds | B: operations a second; given up; longest with nothing posted | cores of one flooded validator, on 32 |
| --- | --- | --- | --- | --- |
| before | 10.6 s, failed | 165,323 | 34,841; 54,244; 9.9 s, failed | |
| wasted uploads are read slowly | 5.9 s | 104,799 | | 4.4 |
| dropped calls count too | 3.0 s | 80,823 | 38,554; 0; 0 s | 2.3 |
| further calls wait their turn | 0 s | 70,201 | | 1.2 |

A is `chaos --seed 9102 --rate 5000 --faults flood,kill-sequencers,old-disk:leader+empty-disk:verifier,damage:verifier,kill:leader`.
B is `chaos --seed 9103 --rate 40000 --accounts 100000 --block-time 1s --window 150 --faults flood`. The audit found no broken promise in any run.

## The fault tests that were changed

Most are as strict as those they replace, or must differ because a node now mends what it used to stop on. These were looser:

- `load` counted new log ids, and no longer failed on one. Nothing needed that, so the check is back.
- Runs that upgrade from an earlier release do not bound the ids. An old node cannot say that it is sure, so each election may change the id. Tickets are still judged as one series.
- The test of emptied validators forgets each node's last two signatures, even if they were sent.
- The gang of liars must lose half a bond for each liar, where it had to lose six rich stakes. The audit's check of stakes covers the sum.

## Left

- If every ledger node has pruned and every verifier is lost, nobody can rebuild the state. No node prunes by default. A verifier in that position says only that it is catching up.
- An address in lower case has no checksum, so that old scripts work.
- On edition 0, runs are kept apart by what the sequencers have accepted. Two that race while most sequencers lose their disks could still overlap.
