# A review of the design

The reviewer, a model that had written none of the code, read every warning and stated limit, and followed a transaction
(client, gate, leader, poster, ledger, verifier, payout) and a dispute (player, challenger, uplink, game). It also searched for
repeated and unreachable code. It did not read the assembly, the machine, the explorer or the TypeScript client.

## Warnings and limits

| what was stated or logged | verdict |
| --- | --- |
| Ledger accounts grow without limit | Fixed by a price. A send burned a fee, but a withdrawal's went back to the operator. [It is now burned too](ledger-state-machine.md#ledger-accounts-have-a-price). There is still no cap. |
| A quorum of wiped validators founds the chain anew | Fixed. It forked the ledger while good disks existed. [Block 1 now needs every validator](ledger-old-disk.md), from ten minutes after the genesis's date. A chain younger than that is still exposed. |
| A damaged consensus log is cut, and the node goes on | Left. Every start is treated as an old disk, and the last signed step is in another file. Stopping would lead to a wipe, which forgets more. |
| A slow disk drops history | Left. It happens only while a root is at risk, history can be rebuilt, and reads of what is gone are refused, not answered wrongly. Waiting could let a false root through. |
| Equal operations under one key and number are one transaction | Left then, and [fixed later](paying-once.md). A node could mark a repeat, but its own relay and any proxy also repeat. A client that signed again on that word would pay twice, and a dishonest sequencer could make it. A salt would cost posted bytes on every transaction. The commands lock the key file. |

## Changed

| found | now |
| --- | --- |
| The verifier chose, raised and released its stakes by its own code, so the simulator ran another rule for releases. | All of it is in `player`. The simulator runs the shipped releases; it still never raises a stake or falls behind. |
| Six functions that sleep until a context ends, and four broadcast channels. | `wake`. |
| Four lists of the names in a node's home. | `nodehome`. |
| Two locks on a data folder, and two tests for a full disk, of which one missed a limit on file size. | `durable.LockDir` and `durable.DiskFull`. |
| Six ways to draw a seed, of which the demo's ignored `--seed 0`; three `--network` flags with two messages; two ways to group digits. | One of each. |
| The sequencer's verdict `Unknown` also meant that a check had passed. | `NoRefusal` names the second meaning. |
| Files with two or three jobs: the bank, the block store, the uplink's `Submit`, the chronicle and the dispute's referee. | Split. |

Neither path had a detour. Each hop is a boundary of trust, of durability or between queues.

## Left

- **Five byte readers.** The ledger's has fixed widths, the game's insists on shortest varints, the frame's must run in the guest,
  the step checker's names a proof's flaw, and history's reads pages that are already checksummed. They share about six lines. The audit's model has its own on purpose.
- **Three logs.** Raft's truncates and must tell a torn tail from damage, history's is indexed and drops its head, and blocks are whole files.
- **Two ways to drop a stalled reader.** The sequencer arms a deadline only once a write is late, since its streams write far more often.
- **Retry loops.** Only the clients back off. Nodes retry at a fixed pace, which in a dispute is the point.
- **`must` and `check` in tests.** They are five lines each, in nine places; a shared package would lengthen every call.
- **`client.OpenAccount`** is the one function that nothing calls. It is public API.
- **Heights, spans and amounts are all `uint64`,** and all hashes are one type. Types of their own would catch mix-ups, and touch every package.

## A second review, of the changes after 0.1.0

Another model that had written none of them read the shared cells and their rebase, the probe, the machine's bookmarks and pending sums,
the order of a challenger's work, the ledger's guard and schedule, the uplink's queues, and pledges and twins. It did not read the assembly, its generator or the audit.

| suspected | found |
| --- | --- |
| A file of payments that is started on two machines is paid twice, now that twins sign again | True: 14.02 USD for 7.01 owed. [Fixed](paying-once.md), with a test. Copies that do not start under one number can still both pay. |
| A liar can stall a verifier by keeping its moves late | By reading, replay waits for half a window at most, and a read for a second at each of two gates. The final state has no such bound: it waits while any move is being worked out, and that node's payouts with it. |
| Two slow downloads of a snapshot, each a branch, slow the rebase | Hardly. A million scattered writes to 6 million cells took 265 ms with two branches and 289 ms with four, on two workers of a busy machine, in one run. |

The store, the engine and Raft's transport each had a file with several jobs, and were split. The probe had left no dead path behind.
The interpreter's loop is the one function of over 80 lines, and stays whole for its speed.
