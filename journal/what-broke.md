# What broke under faults

One fault forked the ledger, with three of five disks emptied. No other run lost, reordered or repeated a transaction, gave a wrong read, or let a
wrong root stand. What else broke was service, and our own tests.
Machines were virtual, on tunnels, and their processors differ by up to a factor of two.

## In the system

### A restart made empty disks look whole

Release 0.1.0 could sign old heights again if three ledger disks were emptied while the nodes with the latest blocks were down. The first fix
had a node say that its disk began empty, and then all wait for every validator. It knew that from the lack of the signer's file. But a peer's
reminder of the node's last vote writes that file, so one more restart, which an operator who sees `NO_QUORUM` will try, lost the mark.
We saw that in reading the fix, and wrote `forgetful-quorum`. At its first run four nodes signed blocks 14 to 23 again, with the fifth at 36.
The mark is now in the file.

The sequencers' pledges got `restart-beside-dead` and `shifting-cut` at the same time, and passed. To see that the second can fail, we built a node that
trusts a pledge which the ledger has ended. One round then broke POST-2, POST-3, POST-5 and POST-7.

### Smoothing the overload left blocks short

Opening a block's room evenly, over the next block time, helps at the full caps. Seed 2144 then served 86.3% of capacity, while another run flooded on the
same machine. With processors to spare both builds served 104%, so we ran three floods at once on each of two 8-core machines, nine times for each row.

| build | first machine | second, with AVX-512 off and a host that withheld time | under 90% |
| --- | --- | --- | --- |
| all the room at once | 98 to 104% | 86 to 96% | 2 of 18 |
| all of it evenly | 93 to 103% | 83 to 92% | 7 of 18 |
| 32,768 transactions at once, and the rest evenly (kept) | 100 to 103% | 94 to 100% | 0 of 18 |

At these caps the first and last rows have the same gate, so their difference is the host, or other changes between the builds. It also means that no chaos run
exercises the smoothing.

### A damaged snapshot blamed the configuration

In seed 2036 a bit flipped in a peer's name, in the description of a Raft snapshot, which has no checksum. The node stopped, and said that its log belonged to
other peers than `node.toml` names. It now calls the file damaged, and a test flips each of its bits.

### One burst shut everyone out

Under five times the capacity on two cores, modest users waited up to 10 s and the ledger ran at 88 to 94%. On eight cores it passed,
at 92 to 98% with waits near 1 s, which hid it. The record showed 4,576 transactions accepted in half a second, at a cap of 512 a
block, and then seconds of refusing everyone. With no pressure a request was taken whole, and pressure ignored requests on their way.
A second cause was packing: a frame of 256 signatures could leave half of such a block empty.

| build; two runs share two cores, 400 ms blocks | runs | share of the cap served | longest wait | runs that missed |
| --- | --- | --- | --- | --- |
| before | 16 | 88 to 94% | 9.7 s | 8 |
| a cap on each request, and frames no larger than a chunk | 16 | 89 to 101% | 4.9 s | 2 |
| each transaction adds to the pressure as it is granted | 12 | 83 to 95% | 4.8 s | 8 |
| that, and frames no larger than a chunk (kept) | 12 | 90 to 99% | 5.1 s | 2 |

The share can pass 100%, since chunks may use the room kept for the inbox.

### A leader with a slow disk kept the lead

At 40,000 a second, a leader held to 20 IOPS and 2 MiB/s crawled for the whole 15 s, with gaps of up to 2.1 s one after another.
It still sent heartbeats, so nobody stood against it. A slow follower cost nothing. The leader now gives up the lead when its syncs are slow.
With the same fault for 20 s, the longest wait for acceptance was 2.3 s, and nothing was refused.

### Devnets lost their ports

12 of 51 starts failed on machines whose outgoing ports begin at 16,384. Ports are now drawn from below that.

### A first attempt was answered `used`

In seed 46 a follower passed a request on again after a change of leader. The first copy had been posted, so the client heard `used` for
something that it had sent once, which reads as "a rival took your number". The first response was to let the load and the audit accept
that. It also blinded POST-4, since `used` then excused a transaction that was refused and posted. Now the follower answers `unknown`,
the load's check is back, and the audit has one of its own.

### A revoked key left an `unknown` open for ever

The gate refused everything from a revoked key, also a resend of what had run before the revocation. So the answer said nothing of an
earlier `unknown`. The first response was to stop revoking the users' keys, and to put an exception in POST-5. Now a spent number goes on
to the leader, so `REVOKED_KEY` always means "no effect". The inbox revokes first keys again, users move to another key, and the audit
checks each such refusal against the model.

That is what failed POST-5 in one long run on separate machines, and in seed 129 with faults of 90 s. The records were gone, but the inbox's
draws depend only on the seed, so we replayed them:

| run | the audit's example | the seed's draws |
| --- | --- | --- |
| seed 5, 2 s blocks | key 7, stuck at number 302 | the first to revoke a first key is the 12th, near 72 s, and names key 7 |
| seed 129, 200 ms blocks | key 3, stuck at number 1,052; `unknown` at 310.591 s | the 164th and 171st, near 100 s, name key 3; the run gave up at 310.590 s |

A revoked user retried for ever, and any one attempt that got no answer was an `unknown` that nothing could settle.
The other long run that failed POST-5 has no outcome that only users cause: they never connected.

## In the tests

| failure | cause | change |
| --- | --- | --- |
| The flood was mild. | It shared a connection with the forger, so it all went in the slow lane. | A connection for each signer, which makes the flood harder. No run now puts an honest user behind a forger's connection. |
| The overload missed in 2 runs of 12, with two runs on two cores. | One run takes 1.7 cores, 0.4 of them the test's own, so two lack the processors. The backlog stays full while chunks reach the ledger late. | Blocks of 800 ms passed, but halved the flood, so they are 400 ms again. With one run on two cores of a busy machine, 3 of 3 served 105%. With two, 4 of 7 missed, at 75 to 90%. Posting four blocks ahead, not two, did not help: 77 to 81%. |
| The serving benchmark counted its readers' garbage against the verifier. | They shared a process. | The verifier has its own. On a second reading the load, the checks of each answer and the timing from when a read was due are the same. It lost only a probe of the state's lock, which had no limit. Figures from before and after do not compare. |
| Seed 3110 asked for an account that did not exist, and so left its sample of balances unchecked. | The load took a signer's key number for its account's. They differ once a user has moved to an added key. | It looks the account up. |
| In seed 3112, at 15,000 a second, the censor posted nothing. | A block's worth was one chunk, larger than a ledger transaction may be. | Several chunks a block, and the least number that must land grows with them. That first missed on a busy machine, at 39 of 45, since one core signed them. Now all cores do. |
| `overload+pause:follower` served 79 to 89% in 12 runs of 14. | The test. In a record, flooders spent 83% of their calls' time waiting on the frozen node, and in about 3 blocks of 10 none reached a live one. The backlog holds 0.8 s, and they waited 1 s. | A slow call stays open while the flooder goes on with the other nodes, and no signer goes straight back to a silent node. Two seeds went from 90.2 and 82.2% to 95.5 and 95.4%, with the same limits. |

## Left as it is

- A clock that steps an hour forward raises a verifier's `low_safety` and `stale` alerts for a second.
- A ledger node with a very slow disk drops its peers as silent every 6 s, and catches up afterwards.

## The closing check

The nodes' code was that of `bf379b9` throughout. Machines had 8 cores and ran up to three seeds at once, some with AVX-512 or all vector code switched off.

| runs | commit | result |
| --- | --- | --- |
| seeds 3001 to 3051 | `bf379b9` | All 51 passed at their first run: 722 faults of all 62 kinds, 6.3 million transactions, 719 false roots, 35,194 payouts and 52,084 proofs. PAY-4 was exercised in 34, and the other 24 promises in all. With one node of each role at fault, the longest pause was 2.4 s. Overloads served 96 to 104%. |
| 39 harsher runs: 4 and 7 validators, faults of 45 and 90 s, three minutes with no quorum or split, 15,000 a second, overload beside faults, a crowded chain, a second node that forgets, and six rolling upgrades from 0.1.0 | `bf379b9` | 37 passed. Seeds 3110 and 3112 failed [in the test](#in-the-tests), with no promise broken in either record. |
| those two again | the same, with the test mended | Both passed. The censor posted 84 chunks while the item waited. |
| separate machines, below | `bf379b9` | Passed. |
| the README's test command, on a machine with 2 cores | `bf379b9` | Passed, in 25 minutes, with the results of unchanged packages cached. The machine lacked Prometheus and QEMU, so their tests skipped. `TestRulesUpgrade` was left out, since it cannot use vendored modules. It and the alerts' tests passed elsewhere at `089f840`. |

The separate machines were seven ledger nodes of 2 cores, and three sequencers and three verifiers of 4, with TLS, 3 million accounts and a window of 100 blocks.
They were offered 40,000 a second for 330 s, and posted 13.1 million transactions. Every promise held but PAY-4, which was not exercised, and there was only one false root.
Of 13.2 million requests, 140,413 were refused and given up, and none was unaccounted for.

| fault | nothing accepted for | nothing posted for |
| --- | --- | --- |
| the leader is killed | 0.9 s | under 3 s |
| two ledger nodes, a sequencer and a verifier are cut off for 20 s | 0.9 s | 6.2 s |
| the leader, a ledger node and a verifier are wiped, and stay down | 1.1 s | 4.7 s |
| then every node loses power for 8 s | 11.4 s | 13.3 s |
| a node of each role has a disk of 20 operations a second | under 0.5 s | 4.4 s |
| seven clocks step by an hour | under 0.5 s | under 3 s |
| a node of each role can hear and not be heard, for 15 s | under 0.5 s | 4.4 s |
| every node loses power for 5 s | 7.4 s | 8.9 s |

While the code was changing, 84 more runs were made on builds from `7ea0488` to `fa1efb8`. Seeds 2036 and 2144 failed, as told above. Six were rolling upgrades from 0.1.0, and passed. Another six were stopped midway, to free their machines.
The test command also ran on 2 cores at `7ea0488` and `d936d47`, in 26 minutes each. The first had two failures that came from vendoring its modules, and the second, without `TestRulesUpgrade`, had none.

## On one machine

At commit `1434bc1`, with the stricter audit, the fresh seeds 1001 to 1040 all passed at their first run, ten at a time on 32 saturated cores.
They had 582 faults of all 59 kinds, 4.7 million transactions, 571 false roots, 23,738 payouts and 198 refusals for a revoked key.
Every promise was exercised: PAY-4 in 26 runs, 13 of them under a censor, and the rest in all 40. With one node of each role at fault,
the longest pause was 3.9 s in acceptance and 5.0 s in posting. Seeds 1041 to 1051 then passed on the same code, also at
their first run, which makes 51. The runs on separate machines were not repeated on that build.

A second reading of the stricter audit found three soft spots. Modest users skipped a node that had just been silent, which eased the check of
their wait; only flooders do now, and those 51 seeds ran before that change. The other two, in the checks of `REVOKED_KEY` and PAY-4,
were [closed later](audit-design.md#closing-the-gaps).

On an earlier build, seeds 1 to 51 all passed: 711 faults of all 59 kinds, 6.0 million transactions, 750 false roots and 37,235 payouts, with every
promise exercised. With one node of each role at fault, the longest pause was 2.7 s, and every node was ready within 10 s of healing.
Earlier builds also passed with 4 and 7 validators, faults of 45 s, 15,000 a second, and three minutes with no quorum.

## On separate machines

Seven ledger nodes, three sequencers and three verifiers, with TLS, 3 million accounts and 40,000 transactions a second.
The audited run had 11.9 million transactions and a window of 100 blocks. It met two total power losses, two-way and one-way partitions,
a wiped node of each role, slow disks and clocks stepped by an hour. Every promise held but PAY-4, which it did not exercise.
Its record was judged again once the model knew `opened_account`. Two earlier runs, of 20 million each, failed POST-5, as traced above.

| fault | goal | measured |
| --- | --- | --- |
| the leader is killed, frozen, wiped or out of disk | acceptance stops for under 2 s | 0.5 to 1.1 s |
| one ledger node is down | p99 to `posted` within 6 s | 2.5 s |
| every node loses power, and its unsynced writes | posting within 30 s of the restart | 5 to 12 s, in four trials |
| a verifier loses power | replaying within 20 s | 1.1 to 2.6 s |
| a disk is really full, for each role | it stops and says so | it did, and rejoined |
| 1,000,000 a second are offered to 4-core sequencers for 40 s | 90% of capacity | 222,000 a second accepted once the backlog was full, 85% of the ledger's cap; no request unaccounted; 2.1 GB a sequencer |

The last row does not show the goal met: what those machines serve without overload was not measured.
