# Flat cells, journals off the thread, and what was built in their place

## The problem

After [the new scout](lean-thread.md), the rules' thread took 800 to 880 ns for an ordinary transaction, against a target of 400. In a cluster
on Zen 3 it was the limit, at 1.1 to 1.5 µs. A prototype had taken 420 on Zen 5, with flat cells and journals from a further copy.

## The limit

These machines have no counters of cycles or misses. So [a tracer](flat-cells/counting.patch) stepped through one frame of the exchange mix,
among 3 million accounts, and counted instructions.

| instructions for a transaction | before | with one table, a scout on indexes and folds in assembly | the leader's, with the profile |
| --- | --- | --- | --- |
| all | 5,408 | 4,011, with [a scout that lost](#what-lost) | 3,244 |
| edits and folds | 1,070 | 570 | 185 |
| calls | 102 | about 80 | about 50 |

Of the last column the scout is about 1,000, and the way from a transaction to its operation 620. A transaction also has about 6 cold cells,
by our count, and writes 9 cold lines of journal and record. At 14 ns each and 4 instructions a cycle, 3 GHz would allow about 270 ns for a
leader, if the two overlapped wholly. They do not: a prefetch that misses the TLB holds the thread up, and it runs under 2 instructions a cycle.

## What each change gained

The harness runs saved frames that are already decoded, and gives the thread's processor time, in ns for a transaction, with events and
journals. Every variant gave the same journals. The Xeon was an Emerald Rapids that others kept at a load of 20 to 75. So its variants ran at
once on one core, and compare only within a row.

| change | Xeon: without, with |
| --- | --- |
| One table of 2²⁴ chunks, a scout that keeps indexes, and folds in assembly that pass the cache | 970, 826 |
| of which the stores that pass the cache | 803, 700 |
| Fetch the record before writing it | 844, 682 |
| That, with direct calls to edit and keys fetched by the window | 826, 794; and 735, 704 without [the early start](#what-lost) |
| All of those, for transfers; for a follower, with no events or journals | 326, 244; 687, 606 |
| A profile-guided build, for a leader | 826, 780 |
| Packing with AVX-512, which is off the thread | 427, 321 |
| and counting each pass's digits in the one before | 321, 294 |

The rows do not multiply out, since one binary's runs differed by a third from minute to minute.

Three runs in turn, on a Zen 3 virtual machine with nothing else of ours. The variants ran side by side on their own cores. The host withheld
0.1, 22 and 23 processor seconds of 180, and the later runs were slower for all.

| ns for a transaction, by run | 991b114e, with the old scout | before | after | with the profile |
| --- | --- | --- | --- | --- |
| the exchange mix | 893; 1,012; 1,409 | 795; 1,398; 1,441 | 638; 1,069; 1,058 | 606; 988; 978 |
| its hot skew | 770; 1,102; 1,310 | 832; 1,336; 1,339 | 636; 1,012; 985 | |
| transfers | 231; 253; 455 | 272; 503; 488 | 220; 400; 394 | |
| the exchange mix, for a follower | 717; 787; 1,158 | 625; 1,213; 1,265 | 530; 967; 995 | |

The first column ran between the others, with fewer neighbours, and the host's load rose meanwhile. So it shows only roughly that the new scout
had cost transfers something: 18% in the first run and 7% in the third. They are now faster than with either. On Zen 3 neither the stores that pass the cache (660; 1,023; 1,049 without) nor fetching the record
(640; 1,092; 1,025) gained anything.

Then 34705dbb against all of it, with the profile, in turn on another such machine. The host withheld 0.1 to 2.4 processor seconds of about 270.
The attacks ran beside the replay, with decoys, events and a million accounts.

| by run | before | after |
| --- | --- | --- |
| `depths`, ns for a unit of gas | 543; 505; 469 | 418; 357; 399 |
| `crosses` | 411; 328; 336 | 268; 284; 259 |
| `lanes` | 363; 340; 307 | 252; 241; 220 |
| `snipes` | 328; 273; 263 | 234; 212; 183 |
| `bench replay --mix exchange` on 16 cores, thousands a second | 806; 884; 929 | 1,147; 1,130; 1,252 |
| its processor µs for a transaction, without AVX-512 | 11.8; 10.0; 9.3 | 9.8; 9.8; 9.3 |
| its peak memory, MB | 3,092; 2,957; 2,986 | 3,034; 3,142; 3,143 |

On the Xeon, at once on one core and with 3 million accounts, the four attacks went from 426, 300, 259 and 277 to 373, 232, 199 and 208.

**Both targets were missed.** The thread's best figure is 606 ns, or 530 for a follower. All of replay, whose target was 4 µs, hardly moved.

## What lost

| idea | without and with | why not |
| --- | --- | --- |
| Flat cells | not built | A guarded flat cell takes 5 instructions, and the table 7. One state would take half the address space, and a sequencer has two. Their page faults have no price, and the race detector would not see them. |
| Journals from a further copy | not built | The thread would still copy each new value out. It would save one copy within the cache, for 8 GB. |
| Events made on another core | not built | The cost was stores that missed, and a ring that another core reads misses too. |
| [Start each search of the next window as an operation runs](flat-cells/start-as-they-run.patch) | Xeon 705, 746; Zen 3 616, 690; 1,072, 1,118; 1,143, 1,137 | The misses did not overlap with the work, and it takes a call for each operation. |
| [Fold only the words that changed](flat-cells/changed-words.patch), with AVX2 | the thread 685, 668; packing 376, 488 | Entries of many lengths cost the packer more than they save. |
| Windows of 64 and 128 operations | 707; 716, 711 | |
| Windows of 16 and 10, under `depths` | a mean of 418; 415, 414 | |
| Fetch into the second-level cache only | 717, 736 | |
| Scout only the balance that a cancelled order holds | `harrows` 408, 407; `lanes` 203, 204 | It needs more rounds. |
| Stagger the regions in the table | 632, 645 | |
| Scout no prices; no wallets; no makers; no tries at all | 700, 728; 632, 622; 634, 668; 729, 804 | Each part about pays for itself, and attacks need them. |

## Wrong guesses

- We thought that the thread's loads were the only misses. A store that misses stalls some later push or spill, so the profile showed it in
  unrelated functions.
- A call through a parameter lets Go inline its caller, but stays an indirect call. Every edit went through one.
- The scout fetched a frame's 256 keys and keyrings at its start, and they missed again by their turn.
- The first table was mapped for each writer. A dispute makes one for every wave that it runs again, so now a store has one.

## Turns

The executor for [turns](turns.md) is deleted. A wide chain's gas now falls on one thread, so at first a challenger refused one whose safe limit
is over what has been drilled. That was [worse than being slow](bugs/GM901-a-width-kept-challengers-out.md), and now it only warns.

The test of that found that the advice could not be followed. `decree caps --caps 400k` was refused on a chain of the old `1m`, since one
amendment can at most halve the room for a chunk. Named caps now go as far as one can, so it takes three.

## What stands in the way

No part is large. Waiting for prefetches is a sixth of the thread, or a third under `harrows`, and the scout's own work a quarter.

- **A second thread could scout,** and leave the first a list of cells. That would save up to the quarter. But it reads cells while they are
  written, draws the hottest lines away from the writer, and takes a core that a leader's machine lacks. Not built.
- **A keyring is a cold cell for every transaction.** Without it the mix took 557 ns against 583. That needs a bit in the key's cell, and so an edition.
- **The rest of replay** is signatures and the survey. The survey is about 30 hashes for a transaction, which follow from having a root for every
  64 frames. Its other half is spread over a dozen functions, of which none is over 3% of replay. We left it.
