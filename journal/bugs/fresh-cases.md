# Fresh cases of the bugs of release 0.2.0

A fix counts once its first script passes, and a model that did not write it has tried two new cases of its kind on real processes.
No entry recorded the scripts, and about half of the kinds lacked such cases. Both were run on builds from fd0fdb2 to 3eb6238, once each unless a row says otherwise.
They found one fault, in `status`. [The cases](fresh-cases/lib.sh) are shell scripts that print what the commands say. Most have one validator and blocks of 100 or 200 ms.

## The scripts that first showed the bugs

Those that start nodes by name got `init --no-split`, since challengers now have homes of their own.

| script | changed | result |
| --- | --- | --- |
| theft after a restore | As written, it cannot go on: the ledger waits for an act. `act --lossy` was added. | The lost chunk is refused, and the stranger has only its deposit. |
| a stalled log, of verifiers and of a watcher | | Both liars lose, in each. |
| history uses up the open files | | 14 files are open after 17 segments and 24 million transactions, under a limit of 32. |
| a lost validator key | The node with the new key now follows, where it exited, so that step went. `act --replace` was added. | The ledger goes on. |
| a reference that a spreadsheet saved | | Neither row is paid again. |
| new invoices are refused | | Three cases need no flag. `2027-11-1` after `2027-1-11` is a doubt, with its answers. |
| a revoked key trades | `key add --no-limit` | Nothing is lost. |
| a mistyped address; a misnamed field, in two scripts | | 0 of 12 are paid; each is refused. |
| stale quotes after a pause | The decree sets 500,000 signatures, since one may at most halve the caps. | The taker lands first, and gets `reopening`. |
| an order vanishes, in two scripts | | The command, the transaction and the feeds name it. |
| cancel and place | It sends `replace`. | `no_such_order`, and nothing rests. |
| no cancel without verifiers | | Both ways exit with 0. |
| a beaten liar profits | The liar has 200 USD more, for the deposit that it may make. | It loses its whole bond. |
| the leader's disk hangs | | The payment took 9 s beside a load of 60,000 a second on the same cores, and 4 s alone. `status` names the cause. |
| a full ledger node cannot prune; a restart's false alert | | Both pass. |
| the watcher's page | It is replaced by [`watcher.sh`](fresh-cases/watcher.sh), which runs the page's `export`. | The bond is locked and released. |
| adding a verifier | `configure --add-verifiers` | It gets a home and a certificate. |

## New cases

| kind | cases | result |
| --- | --- | --- |
| [MK62](MK62-cancel-and-place-traded-twice.md) | [An order](fresh-cases/orders.sh) is replaced between three fills; a `replace` crosses and is repeated; the order had traded on arrival; a fill overtakes a forced `replace` | Never more than its 10 lots traded. |
| [MK60](MK60-a-revoked-keys-orders-traded.md), M17 | [A thief](fresh-cases/orders.sh) replaces its owner's order, and is revoked; a key is revoked by force, with its own transfer behind that, and is added again | `over_budget` past the limit. Both orders ended, and the transfer got `key_revoked`. |
| [LG60](LG60-stale-quotes-after-a-pause.md) | [A taker comes first](fresh-cases/pause.sh), also by force, after a decree on fees; after an act that loses nothing; after a restore that lost the cancel | `reopening` each time |
| [SQ3](SQ3-one-user-spends-others-work.md) | [In a stall](fresh-cases/work.sh), a `cancel_all` expires ahead of a sweep of 400 orders; an overdue deposit funds such a sweep | Only the sweep was `cut_short`. The 40 orders behind it got their 3 fills each. |
| [GM60](GM60-a-beaten-liar-profited.md) | [Two liars](fresh-cases/liars.sh) and a crowd of five fight before the verifier comes: one lies in the last step, and one has several stakes and roots. Two runs | Each stake lost its whole bond, and the verifier got all eight halves. |
| `liar`'s exit code | Its key has under a bond; its batch is final | It exits with 1, and says why. |
| [ST60](ST60-a-blocked-log-stopped-every-challenger.md) | [Every node logs](fresh-cases/logs.sh) to a full socket; to a terminal after Ctrl-S; to a frozen file system | Payments went on, the liar lost, and `status` named each log. |
| [ST62](ST62-a-frozen-disk-stopped-the-exchange.md) | [Each new leader's disk](fresh-cases/frozen.sh) freezes in turn; an idle leader's and a verifier's; two sequencers' | Payments took 2.3 s at most. In the last, **`status` said that the cluster works.** Fixed. |
| [ST63](ST63-a-full-ledger-node-could-not-prune.md) | [The disk](fresh-cases/full.sh) runs out of inodes; another file takes every byte | With `keep_blocks` the node went on, with every payment. |
| [ST64](ST64-a-restart-raised-the-safety-alert.md) | [Verifiers start](fresh-cases/alerts.sh) empty after a beaten false root; 4 s before the ledger | No alert, but for a true `stale` in the second. |
| [ST65](ST65-ci-passed-a-panic.md) | [CI's own stage](fresh-cases/ci.sh) meets a goroutine's panic, an exit, a kill after `PASS`, a panic in mid line, and a compile error | It failed on each, and passed a sound package. |
| the checker's ROOT-3 | In a record of `early-200`, the batch is final 100 blocks late; never | Broken in both. |
| [K7](K7-state-that-can-be-filled.md) | [The key table is full](fresh-cases/room.sh), and an owner replaces its key with no sequencer; a deposit and `onboard` come before and after a decree | Replaced; refunded and refused, and then opened. A table of under 65,536 keys has no spare ones, as its page says. |
| [SQ5](SQ5-wrong-signatures-on-new-connections.md), K11 | [48 senders](fresh-cases/passes.sh) at the user's own address replay signatures; forge them under the user's key | 10 transfers of 10 were paid in each. The slowest took 4.0 s. |
| [PC10](PC10-slow-catching-up.md), LG-G, LE9 | [Of five validators](fresh-cases/rejoin.sh), one starts empty while the only unpruned one is frozen; one is killed five times as it rejoins, and then all are; one takes a backup, and all are killed | The first was ready in 16 s. The ledger went on with no challenger in the others. No node lied, so LG-G's own fault was not staged. |
| changes of validators | [All seven](fresh-cases/seven.sh) are replaced under 300 a second and 40 slow liars, and each old one is killed at once | All 60,000 requests were posted, and every false root removed. Proofs from before and after passed with the genesis alone. |
| sales at a week | [With `--window 7d`](fresh-cases/week.sh), one is past the provider's limit; a restore loses another, whose number comes round | Exit 12. Every balance was right. |

## Later fixes

| fix | cases | result |
| --- | --- | --- |
| [UP87](UP87-a-half-signed-act-blocks-finishing.md) | [Eight times](fresh-cases/acts.sh), with one of five validators away, the rest are killed and sign copies of a draft in a drawn order | Two rounds needed `--finish`, one of them after three had signed. All 16 payments are there. |
| [PC13](PC13-a-request-crosses-the-close.md) | [A payment is sent](fresh-cases/late.sh) on another idle connection every 20 ms, as a gateway stops; as a sequencer does | 24 were refused in each, 19 of the 48 by status 408, and none was taken. The later ones failed as they wrote to a closed connection. |
| VE60, VE61 | [A challenger's disk fills](fresh-cases/gap.sh) while its archive is down and the ledger is pruned. 7,200 drawn reads go to it and to a whole node | About 4,100 were equal, and the rest `out_of_range`. It kept all 60 segments on a disk with no byte left. |

The tests that those fixes replaced are as strict, by their diffs. So are the changes that mended some flaky ones, though several now wait for a count of blocks or transactions, and no longer bound the time.

## Seen and left

- A challenger takes a ledger for whole until it has first pruned. So in a chain's first few hundred blocks it gave up unarchived history to a full disk, though `keep_blocks` was set.
- `status` calls a sequencer with a frozen disk `leader` after another has taken over. Its state is `waiting`.
- The advisories of Go have no test and no new case. SE13 and LE6 got none of their own.

The fixes of [RESTORE-1](RESTORE-1-readers-spoke-too-late.md)'s second reading, AR3 and RU85, and commit 60ea191, were only read. Nothing was found.
