# A ledger node's old blocks

## The problem

A stress test of a1dfb71 scaled one aged chain to a year at 40,000 a second: 55 TB in 230 million files on each validator, and a backup that stopped one for 100 minutes.
At 40 a second, blocks took 8.6 times the stated disk, since each of a block's 13 chunks is a file. The only way out was pruning, which gives up the replay from genesis.
CometBFT adds nothing to this: its block store is ours, and in memory, and its log is of one height.

## The store

| option | verdict |
| --- | --- |
| the AWS SDK | Not built. Its usual loader looks for keys at a metadata address, and has default hosts. |
| minio-go | Chosen. It takes one host and fixed keys. A file goes in one request, so a crash leaves no parts. |
| names by height, overwritten | Two nodes, or one chain before and after a restore, would replace each other's files. |
| the content's hash in the name | Chosen. Nothing is replaced but by itself, which is also how a file is mended. It costs a second pass over the source, but no room on a full disk. |

A hung folder cannot be interrupted, so each call runs on a goroutine that can be left behind, 64 at most. The store's errors are flattened to text, since the node stops for any `os.PathError`.

## Which volume is the right one

| option | verdict |
| --- | --- |
| the listing alone, with signatures checked | Wrong after a fork, or a second founding by empty disks: one era has then signed two blocks for a height. |
| a catalog fetched from a peer | It must be trusted, and names files of the peer's archive. |
| read each volume's first and last block | About six requests for each of 63,000 volumes: two hours at 20 ms, by arithmetic. |
| both hashes in the name, and a local catalog | Chosen. A year takes 158 listings. The catalog is only a cache, so nothing need protect it. |

An entry has its own range, since a restore can cut a volume in two. The first block after a change of validators names no parent, so there the signatures decide alone.

Nodes do not share volumes that they write. Each keeps its own commit of a block, so their bytes differ anyway. Taking a peer's volume would save five copies in seven, but needs staggered writers, and a count of copies that mending restores. `keep_blocks` already gives that choice.

## What stays

An idle ledger's empty blocks hold nothing undecided, and moving them was tempting: they are 63 GB a year. But a verifier that starts from the last final state reads every block since, so a new challenger would depend on the archive. They stay until a batch is final, so [an idle ledger now makes one](bugs/AR3-an-idle-chain-archived-nothing.md).

`keep_blocks` stays too. The default archive is on the node's own disk, so dropping pruning would fill the disks of those who had set it. [V2](bugs/V2-alarm-switched-off.md) therefore stays open, as it would for chains that are pruned already.

Light load now costs 13.8 KB a block in the archive, against 73 KB in `data/`. Of that, 8.4 KB are references, which the manual had left out. Packing undecided blocks as well would save 18 GB under a 7-day window, and was not built.

## Backups

Linking a running node's files races with the mover, and copies all history each time. Reading through the client port stops nobody, checks signatures, and can use the node's own code to add to an archive.

## Wrong guesses

- A year's restart took 1.8 s against a week's 0.09, when no checkpoint had been saved since the node joined. It decoded each catalog entry by reflection, and looked for a block's file at each. Reading two fields in place made it 0.10 s.
- An emptied node voted after 7 s, and took 30 s more over 295 blocks. It began a stream, with its watchers and prefetching, for each.
- A node took a checkpoint only while the ledger moved. So an emptied one whose vote was needed replayed all history. Its disk counts as old already, so it now leaps.
- Judging a reader's header needs the node's own block of that height, under a lock that consensus takes. An archived one is now read before the lock. Treating it as pruned would have hidden old rollbacks.
- SeaweedFS 4.18 takes one write after it starts, and then none for 15 s. A test that waited for one write met a timeout on its first.

## Second reading

A model that wrote none of this found five faults, each now with a test:

- A restore from an old backup gave up final blocks that lay whole in the archive, and said nothing. A lossy act now runs those first. Where two histories part, the volume that ends later by its date wins.
- A file that was found whole was not synced before its owner removed its own copy.
- Two writers of one file in a shared folder cut each other's temporary file.
- A backup counted a volume of 0 bytes, since it went by names alone. Listings now compare sizes.
- A tar file that was cut between two members passed `check-backup`.
