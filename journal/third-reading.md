# A third reading of the open game, as built

The reader, a model that had written none of it, went through `core/dispute`, the ledger's bundles and pool, the challenger, its record of disputes and the brake. It looked for a way to make a false root final,
remove a true one, pass the bound, or cost an honest verifier money. [The second reading](second-reading.md) was not opened until afterwards.

The rules held. What broke was around them, where something assumed that the game was still small.

## What broke

### 1. A thin link cost honest proposers their turns

The docs said that 200 Mbit/s carries the game's lane. That was arithmetic: 5.3 MB to six peers is 1.3 s of a round of 2. [On capped links](open-game-cluster.md#on-separate-machines) 108 such proposals missed their round
in 171 blocks. The same link also takes in every move, and serves each block to its readers.

That run was won, since its censors sent the liars' moves and so missed as often as anyone. One that proposed empty blocks would have had the lost turns, and A2 would have failed.

| option | verdict |
| --- | --- |
| Ask for more bandwidth | It moves the cliff, and a link can be thinned by others' traffic. |
| Shrink the lane to fit, as data does | The bound on a move's wait rests on a full lane. |
| Send a block's moves by their hashes, since every pool has them | The least traffic, but a second way to fetch what is missing, inside consensus. Not built. |
| **Wait longer for a proposal while duels run** | The game counts blocks, so a slow block costs it nothing. Every validator knows from the last block how much may be due. |

The wait grows by the time to send that at 50 Mbit/s, and so does the silence after which a proposer counts as away, since its reports queue behind its block. The price is that during a large dispute a proposer that
withholds its block costs 7 s, and not 2.

### 2. Liars could grow the verifier's record without limit

It kept every duel that had had a move until the batch was decided. That was bounded while a move took a slot. Now 2,432 fit a block, and each new backing deals again and drops most duels.
The stage that plays the game saves the whole record at each seal, and waits while a reader copies it.

| after 757 blocks of duels that are dropped after one move | memory | saved at each seal | a reader holds it for |
| --- | --- | --- | --- |
| all kept | 505 MB | 254 MB, in 5.2 s | 0.9 s |
| 32,768 kept, and the rest counted | 10 MB | 4 MB, in 0.1 s | 0.02 s |

The events were made up, and fed to the production record on a busy machine. No liar of ours plays this way.

### 3. A barred verifier's second bond bought one brake

A verifier whose stake is barred from braking is told to get a second bond. Its next brake locked that. In the next block the strategy saw a stake that backed nothing, and released it, less its debt.
What came back was under a bond, so it could never brake again. The strategy now keeps the stake that brakes.

### 4. A standby made a verifier less safe

This was the first version of [the heartbeat](brake.md), and was mended within minutes by its author.

- A slow machine never braked while a fast one kept up. So it fell behind without limit, and could not have taken over. A standby now excuses only arrears that are being worked off.
- A standby that reached only a faulty validator still said that it kept up, and that validator could pass on its word and drop its moves. It now speaks only while five of seven answer it.
- One bond could flush every validator's heartbeats, by signing 4,096 shares.

### 5. Wrong answers about a dispute

A liar must back the true roots on the way to its batch. Each earlier batch's story listed it as a valid root that had lost, ahead of the real defender, and counted its forfeit.
A stake now says over which batch it went out. And the benchmark passed a run for 20,000 false roots in which only 17,500 had got in. It now fails such a run.

## What held

| attack | why it fails |
| --- | --- |
| Give the challenger a false tip, so that it takes its duels for over | A tip needs a signed commit. |
| Build a fork on the true parent from a false chain, so that the decision looks at that fork | Its chain is removed, and the fork pruned, when the earlier batch is decided. |
| Have a sound proposer leave out the honest backing in a block that is not crowded | It passes over what it cannot take until it has 160, and genesis makes sure that their bytes fit. |
| Overflow the pool of backings | Locked stakes and reserved funds together cannot pass S. |
| Jump the queue with stakes that a brake locked, or by releasing and locking again | Each bond still goes ahead once. |
| Replay an honest backing, move, release or brake | Each expires, or names what it changes. |
| Get two large rooms while the rooms change | Every fork has the large room only while all pairs together fit one. |

## Left open

**Duels can starve replay.** While moves are late, replay gives way to them until it is half a window behind, and then shares the cores. A hostile operator's blocks at the floor take 0.7 of 8 cores,
and rounds of 900 duels in different frames take all that they get. If the duels never paused and took half of the cores, a verifier would be a window behind in about 20 minutes, and a false root in a later batch would go unopposed. That needs the operator
and probably thousands of stakes, and we do not know that they can keep it so busy. It was not staged. Under ordinary traffic, 2,000 stakes on one root never put replay behind. A cure would have moves with a full clock give way to replay that is nearly late, and would spend that clock, so it should not be tried without such a run.
Until then the answer is more cores, or machines that share the moves.
