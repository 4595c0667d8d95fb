# Blocks that name their data

## The problem

CometBFT took about 20 ms for each MB of a block, even on loopback: 0.76 s for 38 MB and 3.8 s for 85 MB with seven validators. The proposer sent six copies
in a burst, and each validator wrote the bytes twice, to the consensus log and to the block's file. The leader sent every chunk to all seven. So the wait
grew with the rate, and no faster link would have helped. A million operations a second need 85 MB every 2 s.

[docs/contributors/data.md](../docs/contributors/data.md) has the design that was built, and the argument for it. This entry has the choices, and what went wrong on the way.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What does a vote need? | A quorum's receipts | The bytes: two faulty validators could then report a chunk that only three honest ones have, vote against it, and cost honest proposers their turns |
| How do the pure rules get the frames? | `Apply(txs, data...)` fills them into the decoded reference, which from there on is an ordinary chunk | A second kind of body. Every reader of effects would have changed; this way only a few lines did |
| May a block still hold whole chunks? | Yes, up to `tx_bytes` | Forbidding them gains nothing, since a proposer can already waste its own round, and simulations would have needed receipts |
| Who sends to whom? | Each sequencer guesses its share from round trips, and validators take a chunk from the first that offers | Agreed shares need the sequencers to exchange distances and to detect each other's death. Validators that pull need the sequencers' addresses, in every old home |
| Where are the bytes stored? | One file for each chunk, written once and never moved | Copying them into the block's file doubles the writes. One log would save a sync, but rivals and expired chunks would leave holes |
| How long does a proposer wait for all receipts? | Half a block, and only for validators that reported in the last 500 ms | A whole block, for all that were heard in 3 s: each death would have delayed data by a block |
| Room for each posting key? | One room, and a reserve for chunks that follow on from the ledger's last | An operator who rotates in every block would have had 30 rooms |

## What it measured

Seven validators as processes, three feeders and the readers on one 8-core Zen 5 virtual machine with one disk. The figures are in docs/contributors/data.md.
The mean time to decide was 0.053 s for 2 MB and 0.074 s for 100 MB. No byte was fetched from a peer, and 1.00 was written for each posted.

At 85 MB a profile of the first 12 s put a third of the time in `write`, 30% in the copy out of HTTP/2's buffers and 11% in SHA-256. We take the first two to be mostly
first touches of memory, in the page cache and the growing heap, and did not check. A validator used half a core, so we left it.

With 200 readers of 4 MB blocks, all in one process with the feeders, no round was lost and every reader had each block within 0.5 s of the first. The slowest chunk took 3.2 s,
we think while the readers started. They only download and check, so this says nothing of 200 verifiers' replay.

`chaos` with the three new faults, a killed leader, a crash loop, full, old and damaged disks and a kill of all nodes held every promise that it exercised. Ten rivals were posted.
Its first run failed on the count of log ids, which did not know that a posted rival gives the log a new one. The fault now counts the rivals that were posted, and each explains one.

At 160,000 a second with all twelve processes on those 8 cores, `bench cluster --faults` found no violation and blocks kept their 2 s, but p99 to `posted` was 5.4 s.
p99 to `accepted` was 3.8 s, so most of that was before the data path. What waited did not grow while a validator died and returned.

## What went wrong

- **Asking before sending.** At first every upload followed an offer. A test in which sequencers hear no answers then never posted, and it was right to complain:
  the round trip bought nothing for a sequencer's own share. Those chunks now go at once.
- **Helpers sent twice.** Once uploads went unasked, both survivors of a dead sequencer adopted its validators and uploaded across sites: 46 uploads for 35. A helper now always asks.
- **The reserve could be filled with junk.** "Follows on from the last chunk" compared only hashes. Before the first chunk that hash is zero, and chunk 101 could name it. It now compares numbers too.
- **The documented backup lost the data.** Chunks began in `data/chunks`, and the procedure copies `data/blocks`. The test of the operator's guide failed at the restore of a whole cluster.
  Changing the guide would have left every existing script silently wrong, so the chunks moved under `data/blocks`.
- **Serving had to start before consensus.** A node replays its consensus log as it starts, which can decide a block, which waits for chunks. Two such nodes would have waited for each other with their ports shut.
- **Short blocks cost most of a core.** At 200 ms the leader cut 20 chunks a block, and each cost every validator two syncs and 13 signature checks: 0.6 to 1.0 core in `chaos`.
  A receipt is now checked only by the proposer and in the block, and chunks are cut at most every 50 ms. Checking a reference's receipts as a batch gained little: 240 to 190 µs.
- **Six fetches at a time were a hole in A2.** A faulty peer that took just under the hedge over each of 300 small chunks would have held a validator up for 25 s. Fetches are now bounded by bytes.
- **Peers would have kept an abandoned chunk alive for ever,** each fetching it again from one whose receipt was a block younger. They now fetch only on a receipt under ten blocks old.

## What it costs

- A2 now needs each validator's link to carry a full block in a block time. Before, a proposer cut its data to its own link.
- One faulty validator that reports and gives no receipts adds half a block to the wait of each chunk.
- A validator holds up to five blocks of waiting chunks and 256 MiB of posted ones in memory.
- At a light load validators first used a third more processor time than before. [That is mended](light-load.md).
- An upload has HTTP/2's window of 1 MiB, so a helper 80 ms away can send a validator about 12 MB/s. Above that, fetching from peers must make up the rest. This was not measured.
- Little could be deleted. A chain that has not moved still needs the proposer's sizing of its blocks and the outbox's memory of chunks, and the game's 6 MiB still need the late relay.

## The rival

In [data-path/leader-posts-to-all.patch](data-path/leader-posts-to-all.patch) the leader uploads to all seven. It sends 9 bytes for each posted where the shares make it 4 or 5,
and four of seven copies or more cross between sites where the shares make it none. It saves the time in which followers learn of a commit.

We ran both over three sites at 40,000 a second, on [these machines](light-load.md#three-sites). The leader's site matters more than the path, so only rows with the same one compare.

| path | leader at | p99 to `accepted` | p50, p99 to `posted` | the leader sends | the other sequencers | cores of the leader |
| --- | --- | --- | --- | --- | --- | --- |
| shares | B | 338 ms | 1.55, 2.56 s | 74 Mbit/s | 62 and 48 | 0.86 |
| leader to all | B | 338 ms | 1.56, 2.57 s | 128 | 20 and 20 | 0.89 |
| leader to all | C | 257 ms | 1.44, 2.43 s | 129 | 21 and 21 | 0.70 |

**The rival is no quicker.** What it saves on the notice of a commit, it spends on crossing to the other sites. It sends five of its seven copies between sites, 68 Mbit/s, where the shares should send none.
In that run their leader sent about one copy more than its share. We think that it was helping at the start, before distances were known; in two later runs it sent 67 and 57 Mbit/s.
With a small site cut off the two failed alike, [for a reason outside the data path](light-load.md#three-sites). We kept the shares.

## Short blocks under overload

On a busy machine, `chaos` with 400 ms blocks of 512 signatures served under the 90% of capacity that it demands. A log of each block's chunks showed two causes.

- **Too many chunks.** A full chunk was 1/32 of a block, here 16 signatures, so a block had about 40. A small block now has as few as 8 parts, which packs a little worse.
- **Too shallow a backlog.** Freed room must be seen, filled, committed, uploaded and receipted, and two short blocks were not time enough. Commit 805937a gave blocks of up to 400 ms two more
  of backlog, and those up to 800 ms one. We took it out again: with it, `TestAlertsOfNeglect` waited ten minutes in vain for a halted ledger's alerts.

Percent of capacity served, in every run. Other work shared the cores, so the runs are noisy. A block can pass 100 with the inbox's unused share.

| | 8 cores | 2 cores | 2 cores, 2 busy loops | 2 cores, 4 busy loops |
| --- | --- | --- | --- | --- |
| release b792e2f | | | | 82.1 |
| before | 105.0 | 87.4, 78.8 | 69.1 | 67.6 |
| **fewer chunks**, chosen | 100.8 | 99.8, 91.1 | 83.9, 92.7 | 77.4 |
| fewer chunks, no wait for the last receipt | | | 86.6 | |
| fewer chunks, deeper backlog | | 100.9 | 100.6 | 97.6 |
| both, uploading 4 blocks ahead instead of 3 | | | 100.8 | 99.9 |
| both, uploading 5 ahead | | | 100.8 | 96.3 |

Uploading further ahead gained nothing clear, and would press on a validator's room of four blocks, so it stays at 3.
