# What earlier fixes left over, and where each stands

At 80eb7e1 a model read the journal and the manual for faults that they admitted, but that no known issue listed. This is where each stands for release 0.4.0.
The states come from reading the entries and the code. None was staged again for this page.

- **Open** names a row of [the known issues](../docs/known-issues.md), which has a test that is expected to fail.
- **Limit** is in [the limits](../docs/limits.md) or [the assumptions](../docs/watchers/promises.md#assumptions). It has no such test. Where it is a fault all the same, the row says why.
- **Unexplained** and **untried** are neither fixed nor shown not to happen.

| from | what could still happen | now |
| --- | --- | --- |
| D19 | Stakers close a challenger's connections, by a flood or by redialling. | Open: [D19](bugs/D19-stakers-filled-the-defenders-room.md) |
| GM74 | Two sweeps pass a long window's clock, on a disk that nothing checks. | Open: [GM74](bugs/GM74-a-weeks-slow-moves-passed-its-clock.md) |
| VE32, VE33 | A lent state meets a damaged image, or an image does not fit the disk. | Fixed: [VE32](bugs/VE32-images-that-were-damaged-or-half-written.md), and [GM203](bugs/GM203-a-full-disk-stopped-a-challenger.md) for a challenger. A watcher still exits. |
| GM90 | Refunds add 5 GB that no stated figure has. | Fixed: [GM90](bugs/GM90-refunds-could-fill-a-verifiers-memory.md). Growth in a long dispute is open: [PR6](bugs/PR6-the-state-outgrows-its-memory.md) |
| K6, RU20, TR2 | A legal frame passes the step limit, so the true root loses. | Limit. No such frame is known, so no test can show one. |
| LE6, OP29 | A signed block that every holder has lost halts the ledger. | Open: [LE6](bugs/LE6-a-block-that-every-holder-has-lost.md) |
| ER84, LE9 | An act cuts what a later backup has; a backup is unpacked by hand. | Fixed: [ER108](bugs/ER108-empty-machines-founded-the-chain-again.md), [ER501](bugs/ER501-a-restore-forgot-the-last-backup.md) |
| D21 | A backlog and a spent reserve close the inbox. | Fixed in edition 3, and rationed before: [D21](bugs/D21-backlog-shut-the-inbox.md). Open: [GM113](bugs/GM113-a-full-pool-keeps-a-forced-exit-out.md) |
| OP24 | One stuck verifier holds the ledger for ever. | Fixed: [ER115](bugs/ER115-a-stuck-verifier-halted-the-ledger.md), [LE262](bugs/LE262-a-false-height-holds-a-restarted-ledger.md) |
| LE4, LE5, CL12 | A liar under two names counts twice. | Partly fixed, and open: [CL112](bugs/CL112-a-liar-under-two-names.md) |
| UP85 | An advert aims readers at any host. | Partly fixed, and open: [LE201](bugs/LE201-an-advert-aimed-readers-anywhere.md) |
| VE22, VE62 | History is lost where the ledger prunes. | Partly fixed, and open: [ER203](bugs/ER203-history-was-given-up-on-a-pruned-ledger.md) |
| VE60, D11 | A challenger exits on a full disk. | Fixed: [GM203](bugs/GM203-a-full-disk-stopped-a-challenger.md). Limit: its replay then stops. |
| OP30 | A lost payment is still called posted. | Fixed: [SQ116](bugs/SQ116-a-lost-payment-is-called-posted-for-seconds.md) |
| D18, D22, D25, K14 | A gateway under a brake, a stop by backlog, judges across an election, runs that the audit cannot judge. | **Untried**, as [the index](bugs/README.md#reported-and-not-in-this-code) says. |
| GM79 | A challenger without the next image defends no later period. | Limit: no build can run rules that it lacks. See [GM79](bugs/GM79-an-old-build-left-a-window-undefended.md). |
| UP85 | Every node that a stopped reader, or any client, knows has retired. | Limit: such a reader has nobody to ask. Clients could learn addresses, and do not. See [UP85](bugs/UP85-a-challenger-listed-only-retired-nodes.md). |
| PC12, OP24 | No challenger has a bond, after a decree or a restore. | Limit: the assumption "verifier". |
| LE1, DK11 | Liars and lost disks fork a ledger of five or four too. | Open: [DK11](bugs/DK11-two-liars-and-a-lost-disk.md) |
| V3, DF10 | A late honest challenger forfeits its bond. | Open: [V3](bugs/V3-stake-on-a-lost-parent.md) |
| SE10, SQ10, OP7 | Two of three sequencers have no leader. | Open: [SQ523](bugs/SQ523-a-sequencer-with-no-good-pledge-waits-for-a-dead-peer.md) |
| DK10, N8 | Restarts beside an absent validator, or wrong clocks, halt the ledger. | Limit for five validators. Open for seven, [LE260](bugs/LE260-a-restart-beside-two-absent-validators-halts-seven.md), and for clocks, [PR3](bugs/PR3-wrong-clocks-halt-the-ledger.md) |
| SQ7 | Bursts under 256 keys fill the backlog. | Fixed: [SQ112](bugs/SQ112-unfilled-orders-shut-everybody-out.md) |
| PC10, checks | Posting stops for 9 to 46 s with one fault or none. | One cause is fixed: [LE440](bugs/LE440-busy-machines-lost-round-after-round.md). Open: [CN11](bugs/CN11-one-late-validator-paused-the-ledger.md), [PC10](bugs/PC10-slow-catching-up.md). The pauses of [6b263ea](promise-checks/6b263ea.md), from before that fix, were not traced. |
| LV5 | A statement resumes in another history. | Fixed: [LV113](bugs/LV113-a-saved-number-named-another-after-a-restore.md) |
| AP2 | A new phone repeats the old one's action. | Fixed: [PA109](bugs/PA109-a-new-phone-repeated-the-old-ones-orders.md) |
| CL13, CL80, CL81, PA62, PA63 | `pay` repeats a rewritten row, or skips next month's. | Fixed: [PA111](bugs/PA111-pay-called-next-months-row-paid.md), [PA502](bugs/PA502-a-shortened-month-was-paid-again.md). Open with no journal: [PR7](bugs/PR7-a-rewritten-row-is-paid-again.md). Limit: a file whose every reference was renumbered is a new one. **Untried:** a real spreadsheet. |
| PA61 | Libraries take an address with a wrong digit. | Fixed: [PA110](bugs/PA110-libraries-paid-an-unchecked-address.md) |
| M17 | A trading key from before edition 2 has no limit. | Limit: only its owner can name one. See [M17](bugs/M17-trading-key-called-safe.md). |
| MK60, LG60, GM60 | Three faults of edition 1. | Open: [MK60](bugs/MK60-a-revoked-keys-orders-traded.md) |
| RU80 | A frame that waits through the upgrade to edition 2 cuts another's order short. | Trades now have frames of their own: [SQ3](bugs/SQ3-one-user-spends-others-work.md). **Untried** since with a revocation, which was the case of [RU80](bugs/RU80-the-upgrade-voided-accepted-frames.md). |
| RU10, CL33, AP3 | A payer signs no highest fee. | For references, fixed in edition 3 and open before: [RU105](bugs/RU105-a-payer-signed-no-highest-fee.md). The crowd fee is one fixed price, and is unchanged. |
| RU92, S1 | A slower block than the drill's exists, 1.8 times at `1m`. | Limit: the caps rest on [a search](slower-blocks.md). That block was not drilled. |
| LV6 | One verifier's false height stops reads. | Fixed: [CL111](bugs/CL111-a-verifiers-false-height.md) |
| CL51 | A forced cancel outlasts its timeout. | Open: [CL51](bugs/CL51-a-forced-cancel-kept-its-key-locked.md) |
| CL44 | A held order trades before a forced cancel returns. | Limit: the operator chooses the order. See [CL44](bugs/CL44-an-order-landed-behind-a-forced-cancel.md). |
| MK63 | With no verifier a cancel exits with 0, and a forced `cancel-all` removes 1,023 orders. | The first is fixed: [RU103](bugs/RU103-a-cancel-that-did-nothing-exited-with-0.md). The second is open: [MK63](bugs/MK63-a-cancel-waited-for-a-verifier.md) |
| DF11 | Payouts go on after a false final root. | Limit: it follows a broken assumption. See [DF11](bugs/DF11-alarm-ended-the-defence.md). |
| PC2 | The README gave only the shortest bound. | It now gives each. Their growth is open: [PR4](bugs/PR4-retrials-lengthen-disputes.md) |
| CL91 | Release 0.2.0's commands fail on listed assets. | Limit: a released program cannot be changed, and a test would need its binary. See [CL91](bugs/CL91-a-listed-asset-crashed-released-clients.md). |
| ST60 | A crashed node hangs on a blocked pipe or terminal. | Fixed for another user's pipe: [ST60](bugs/ST60-a-blocked-log-stopped-every-challenger.md). Limit, with no test: off Linux, or on another user's terminal. |
| AP4 | Two phones that take over at once revoke each other. | A takeover is now one transaction: [AP5](bugs/AP5-a-takeover-went-on-for-ever.md). **Untried** with two at once. |
| UP80 | A lost key or home stops `configure`. | Fixed: [ER111](bugs/ER111-configure-undid-settings.md) |
| ER85, ER87 | A restore that lost a change of validators needs the newcomers' homes. | Limit, on purpose: else retired keys could take the chain back. See [ER87](bugs/ER87-readers-were-stuck-behind-a-refused-act.md). |
| LG-G | A large state from before edition 2 cannot be fetched from one disk. | Open: [LG-G](bugs/LG-G-an-unsigned-checkpoint.md) |
| OP23 | A lapsed cancel of an upgrade is called in force. | Fixed: [OP23](bugs/OP23-decree-send-misjudged-a-return-of-a-reserve.md) |
| AR3 | A ledger with no final batch grows for ever. | Open: [AR3](bugs/AR3-an-idle-chain-archived-nothing.md) |
| SQ5 | Whoever sees a pass can have its key blamed. | Limit, with no test. The row [SQ5](bugs/SQ5-wrong-signatures-on-new-connections.md) is for another fault. |
| PC13 | Stopping ledger nodes and verifiers cut off clients. | Open: [PC13](bugs/PC13-a-request-crosses-the-close.md) |
| CL82, PA60 | A missing account is 0; unknown binary fields are ignored. | Fixed: [PA60](bugs/PA60-a-misnamed-field-got-account-0.md), and accounts. Open for markets, assets and some keys: [CL82](bugs/CL82-json-clients-could-not-name-0.md) |
| LV3 | A lagging relay denies a new market. | Fixed: [LV3](bugs/LV3-a-lagging-relay-denied-a-market.md) |
| VE61 | An opening account has no statement before a gap. | Open: [VE61](bugs/VE61-kept-history-was-not-served.md) |
| VE21, EX60 | A dispute's story is lost. | Open after a snapshot: [ER203](bugs/ER203-history-was-given-up-on-a-pruned-ledger.md). After a restore the page only says that it is missing: [EX60](bugs/EX60-the-explorer-said-untrue-things.md) |
| K13 | A verifier that wakes cut off understates its lag. | Fixed: [K13](bugs/K13-alerts-on-a-healthy-cluster.md) |
| OP37 | A thief's chunk with a remembered number pages nobody. | Fixed: [OP37](bugs/OP37-foreignchunk-was-blind-after-a-restore.md) |
| SQ14 | A copy of a running log lacks a file. | Fixed if its snapshot covers that file: [SQ14](bugs/SQ14-a-copy-of-a-running-log-looked-damaged.md). Otherwise it is damaged. |
| DP3 | Faulty peers make a validator fetch each chunk three times. | Open: [K8](bugs/K8-thin-links.md) |
| ST65 | CI has no `govulncheck`, and tests vector kernels only where the processor has them. | **Still so:** [ST65](bugs/ST65-ci-passed-a-panic.md) |
| POST-7, SQ15, GM71, GM72, VE30 | Each fix rests on an inferred cause or an indirect test. | **Untried** since. |
| fresh cases | `status` calls a frozen sequencer the leader. | Fixed: [LV109](bugs/LV109-status-misjudged-a-frozen-leader.md) |
| [storm](storm.md) | Thousands of reconnecting clients keep a storm going. | Open, with a command in place of a test. [It failed again](storm.md#again-on-three-shared-cores), and the nodes waited for a core. Only a load shows it, so it has no certain test. |
| [closing-check](closing-check.md) | Overload at the real caps gives slow receipts and millions of `unknown`. | Limit, likewise. It showed again on shared cores, and what it waits for is **unexplained**. |
| [715e958](promise-checks/715e958.md) | Replay crawls while archives hang. | Fixed: [GM202](bugs/GM202-a-reader-left-the-only-sound-node.md) |
| 715e958 | An archive's volume was not replaced in 45 s. | **Unexplained.** It held in later checks. |
| [spreading-clients](spreading-clients.md) | Two clients had not recovered 25 s after a surge. | **Unexplained.** One more run of that seed did not show it. |
| PC13 | A pause in a stop resets queued connections. | Fixed: [LV107](bugs/LV107-a-pause-in-a-stop-reset-requests.md) |
| [flaky-tests](flaky-tests.md) | A slow ledger uses up the hold. | Fixed: [SQ108](bugs/SQ108-the-hold-ended-while-cancels-waited.md) |
| [separate-machines](separate-machines.md) | Two validators lacked seven chunks after a halt. | **Unexplained.** They were sent again. |
| flaky-tests | Tests failed at a load over 450, or once each: `vitals`, a crowded chain, listings under chaos, alerts of neglect. | **Unexplained**, beyond starving. |
| [41e154f](promise-checks/41e154f.md), [bf9045c](promise-checks/bf9045c.md) | The scenario `idle` ran out of time. | Probably the checker's budget. **Untried** in a full check since. |
| [whole-cluster](whole-cluster.md) | One violation in each shard, whose text was lost. | **Unexplained.** Probably a new log id. |
| two tests | A rebuilt verifier's step proof never came; a page of history panicked its reader. | The first was the test's fault. The second is fixed: [FZ1](bugs/FZ1-a-page-that-decoded-and-could-not-be-read.md) |
| [million](million.md) | A challenger that keeps history has not passed the drill. | History now gives way: [GM201](bugs/GM201-history-took-a-challengers-cores-and-memory.md). **None has passed yet**, as the README says. |
| [third-reading](third-reading.md) | Mobs in a row put a challenger a window behind. | Limit: the assumption that it keeps pace. Four mobs cost 60 blocks in [GM201](bugs/GM201-history-took-a-challengers-cores-and-memory.md). More are **untried**, and only the drill can show it. |
| [brake](brake.md) | A lone challenger that is down for two minutes loses. | Limit: the assumption "verifier". |
| the manual | A restore revives revoked keys. | Fixed: [ER113](bugs/ER113-a-restore-revived-revoked-keys.md). Open: [ER116](bugs/ER116-a-restore-can-still-undo-a-change-of-rights.md), [ER420](bugs/ER420-a-restore-ends-a-key-without-its-successor.md) |
| the manual | Empty machines found the chain again. | Fixed: [ER108](bugs/ER108-empty-machines-founded-the-chain-again.md). And [ER114](bugs/ER114-homes-that-predate-the-chain.md) |
| the manual | A stolen gateway key voids posted payments. | Fixed: [SQ102](bugs/SQ102-a-stolen-gateway-key-voided-posted-payments.md) |
| the manual | A recent state is taken on a verifier's word. | Open: [ER251](bugs/ER251-a-recent-state-is-taken-on-trust.md) |
| the manual | Wrong clocks give account numbers out again. | Partly fixed, and open: [ER202](bugs/ER202-a-slow-clock-gave-out-account-numbers-again.md) |
| the manual | A crowd stretches every window for free. | Open: [GM421](bugs/GM421-a-crowd-lengthens-windows-for-free.md) |
| the manual | Two sequencers that fail within 2 s need all three back. | Limit. |
| [failed-before](failed-before.md) | Queued answers to pings are not charged. | Fixed: [NT460](bugs/NT460-queued-answers-to-pings-were-not-charged.md) |
| [users-again](users-again.md) | Every ledger node has pruned, and every verifier is lost. | Ledger nodes now keep a snapshot. Open: [ER112](bugs/ER112-a-deep-rollback-of-a-pruned-ledger.md). Limit: an archive's damage shows only when it is read. |
| the manual | Two programs that share a key each think that they paid. | Limit. The shipped clients tell twins apart. |
| [outbox](outbox.md) | A stranger fills the outbox for 8 days. | Open: [RU501](bugs/RU501-a-stranger-can-fill-the-outbox.md) |
