# Bugs

One entry for each: how it showed, its cause, the fix, the test, the cost and what failed first. A "second reading" is by a model that did not write the fix.
[Fresh cases](fresh-cases.md) were later tried on real processes, for the bugs of release 0.2.0.

## Not wholly fixed

[The known issues](../../docs/known-issues.md) say what is left of them. ROOT-7 is there as GM1 and GM200, and DP3 as K8.
[Leftovers](../leftovers.md) has what other fixes left.

| id | what went wrong | status |
| --- | --- | --- |
| [GM900](GM900-a-legal-frame-runs-out-of-steps.md) | a legal frame runs out of steps, so the machine voids what verifiers apply | fixed in edition 4 |
| [SQ880](SQ880-looking-for-cancels-orders-halved-the-rate.md) | looking for cancels' orders halved an overloaded leader's rate | fixed |
| [GM910](GM910-the-drills-operator-went-by-the-drafts-prices.md) | the drill's operator went by the draft's prices, which eased the drill unseen | fixed |
| [CL200](CL200-a-cancel-ran-in-a-strangers-account.md) | a cancel ran in an account that a stranger had opened for the key | partly fixed |
| [CL301](CL301-earlier-clients-on-a-restored-chain.md) | on a restored chain, clients of 0.3.0 cannot follow a deposit or a withdrawal | partly fixed |
| [CL112](CL112-a-liar-under-two-names.md) | a lying ledger node that is listed under two names can be believed | partly fixed |
| [LE6](LE6-a-block-that-every-holder-has-lost.md) | the ledger halts if every holder of a signed block loses its disk | partly fixed |
| [SQ801](SQ801-a-fill-can-still-be-reversed.md) | a provisional fill can still be reversed under a backlog, or by a payment to a new account | fixed in edition 4 |
| [SQ872](SQ872-a-gateways-key-can-use-up-memory.md) | a stolen gateway key can use up a sequencer's memory | open |
| [LE260](LE260-a-restart-beside-two-absent-validators-halts-seven.md) | a restart while two of seven are down halts the ledger until all are up | partly fixed |
| [LE201](LE201-an-advert-aimed-readers-anywhere.md) | a validator's advert aimed readers at any address | partly fixed |
| [PA721](PA721-a-saved-file-was-paid-again.md) | a file that LibreOffice had saved was paid again | partly fixed |
| [PA722](PA722-two-runs-paid-a-row-and-its-rewriting.md) | two runs at once paid a row and its rewriting | partly fixed |
| [PA115](PA115-a-long-shared-invoice-has-two-references.md) | a long invoice number that payees share has two references | partly fixed |
| [AP901](AP901-a-purse-went-to-the-wrong-account-or-to-nobody.md) | an unsold fast withdrawal went to the browser's next account, or to nobody | partly fixed |
| [AP12](AP12-a-held-spare-key-needs-a-fee-to-replace.md) | a spare key that a lost phone holds cannot be replaced without a fee | fixed in edition 3 |
| [ER116](ER116-a-restore-can-still-undo-a-change-of-rights.md) | a restore can still undo a change of rights | partly fixed |
| [ER420](ER420-a-restore-ends-a-key-without-its-successor.md) | a restore ends a replaced key, and does not add its successor | partly fixed |
| [ER202](ER202-a-slow-clock-gave-out-account-numbers-again.md) | a restore with slow clocks gave out lost account numbers again | partly fixed |
| [ER203](ER203-history-was-given-up-on-a-pruned-ledger.md) | history was given up on a pruned ledger while its blocks could still be had | partly fixed |
| [ER251](ER251-a-recent-state-is-taken-on-trust.md) | under a long window, a recent state is taken on a verifier's word | open |
| [ER120](ER120-a-restore-under-edition-1-waits-for-a-far-upgrade.md) | a chain that is restored under edition 1 waits for an upgrade that was decreed for much later | open |
| [ER112](ER112-a-deep-rollback-of-a-pruned-ledger.md) | a pruned ledger that goes back far may leave no state to rebuild the exchange from | partly fixed |
| [GM113](GM113-a-full-pool-keeps-a-forced-exit-out.md) | a full pool keeps a forced exit out cheaply, when a block takes few | open |
| [RU104](RU104-a-market-buy-overflowed-at-its-own-price.md) | a market buy overflowed at its own price | fixed in edition 3 |
| [RU106](RU106-an-unseen-addition-outlasts-a-revocation.md) | an addition that no node reports outlasts its key's revocation | partly fixed |
| [RU252](RU252-a-programs-equal-payments-stop-a-persons.md) | a program's equal payments stop a person's | partly fixed |
| [RU105](RU105-a-payer-signed-no-highest-fee.md) | a payer signed no highest fee | fixed in edition 3 |
| [GM91](GM91-false-deeds-stop-sales.md) | false deeds stop every sale for a window | partly fixed |
| [CL20](CL20-a-hashed-reference-in-capitals.md) | a paid file was paid again once its references were in capitals | partly fixed |
| [SQ523](SQ523-a-sequencer-with-no-good-pledge-waits-for-a-dead-peer.md) | a sequencer with no good pledge waits for a dead peer | open |
| [SQ200](SQ200-no-hold-after-every-sequencer-was-out-of-reach.md) | no hold followed a time in which every sequencer was out of reach | partly fixed |
| [CN11](CN11-one-late-validator-paused-the-ledger.md) | one late validator paused the ledger for 20 s | partly fixed |
| [DK11](DK11-two-liars-and-a-lost-disk.md) | two liars and a lost disk can fork a ledger of seven | partly fixed |
| [DP3](DP3-a-late-validator-fetched-chunks-twice.md) | a late validator went on downloading chunks that it had | partly fixed |
| [GM1](GM1-verifier-leaves-for-good.md) | a true root is removed if all its backers leave for good in a dispute | open |
| [GM200](GM200-a-crowd-outlasts-a-long-window.md) | under a long window, with over 211 stakes, a verifier had to stay past the window | partly fixed |
| [MK63](MK63-a-cancel-waited-for-a-verifier.md) | a cancel was not sent while the verifiers were down | fixed in edition 4 |
| [D19](D19-stakers-filled-the-defenders-room.md) | idle stakers filled the room that a defender's moves need | partly fixed |
| [GM74](GM74-a-weeks-slow-moves-passed-its-clock.md) | a week's slow moves passed its clock | partly fixed |
| [V3](V3-stake-on-a-lost-parent.md) | a challenger staked on a parent that had already lost | partly fixed |
| [K11](K11-user-behind-a-forgers-proxy.md) | an overloaded cluster served under 90% of its capacity, and a forger slows those on its connection | partly fixed |
| [K7](K7-state-that-can-be-filled.md) | state could be filled, and then nobody could replace a key | partly fixed |
| [K8](K8-thin-links.md) | on thin links, full blocks cost honest proposers their turns | partly fixed |
| [OP24](OP24-a-whole-restore-left-roots-undefended.md) | the guide's whole restore let a false root become final | partly fixed |
| [PC10](PC10-slow-catching-up.md) | a validator on an empty or old disk was not ready in 45 s | partly fixed |
| [PC13](PC13-a-request-crosses-the-close.md) | a request that meets a stopping sequencer's close gets no answer | partly fixed |
| [PR1](PR1-leave-keeps-one-fee.md) | `leave` can leave one fee behind | fixed in edition 4 |
| [PR2](PR2-an-upgrade-closes-the-inbox.md) | an upgrade's pause closes the inbox | open |
| [PR3](PR3-wrong-clocks-halt-the-ledger.md) | wrong clocks can halt the ledger | partly fixed |
| [PR4](PR4-retrials-lengthen-disputes.md) | retrials pass the promised bounds of a dispute | open |
| [GM421](GM421-a-crowd-lengthens-windows-for-free.md) | a crowd on true roots lengthens every window for free | open |
| [PR5](PR5-no-hold-after-a-short-outage.md) | cancels do not go first after a short outage | open |
| [PR6](PR6-the-state-outgrows-its-memory.md) | the largest state passes the stated memory | open |
| [PR7](PR7-a-rewritten-row-is-paid-again.md) | with no journal, a rewritten row is paid again | partly fixed |
| [ROOT-7](ROOT-7-late-root-inherited-the-window.md) | a false root from a window's last block won once the verifier had left | partly fixed |
| [RU82](RU82-a-revocation-left-funds-held.md) | a revocation left its orders' funds held, and could not be finished | fixed in edition 3 |
| [RU84](RU84-cancels-do-not-go-first-after-an-outage.md) | cancels do not go first after the sequencers were down, or the ledger halted | fixed in edition 3 |
| [RU85](RU85-ended-orders-stay-in-the-book.md) | ended orders stay in the book until they are swept | partly fixed |
| [SQ5](SQ5-wrong-signatures-on-new-connections.md) | wrong signatures on new connections shut out every new client | partly fixed |
| [UP84](UP84-retired-keys-forge-their-own-time.md) | retired keys can forge a proof of their own time | partly fixed |
| [V2](V2-alarm-switched-off.md) | a thief could switch the `diverged` alarm off | partly fixed |
| [AR3](AR3-an-idle-chain-archived-nothing.md) | an idle chain archived nothing | partly fixed |
| [MK60](MK60-a-revoked-keys-orders-traded.md) | a revoked key's orders still traded | partly fixed |
| [RU501](RU501-a-stranger-can-fill-the-outbox.md) | a stranger can fill the outbox | open |
| [VE61](VE61-kept-history-was-not-served.md) | a verifier that recorded no more refused the history that it kept | partly fixed |
| [LG-G](LG-G-an-unsigned-checkpoint.md) | an unsigned checkpoint took 23 times its size in memory | partly fixed |
| [CL51](CL51-a-forced-cancel-kept-its-key-locked.md) | a forced cancel kept its key locked, so the next cancel was late | partly fixed |

## Fixed

| id | what went wrong | status |
| --- | --- | --- |
| [GM902](GM902-a-forced-operation-could-end-a-hold-for-old-challengers.md) | one forced operation could stop every earlier challenger in a hold | fixed in edition 4 |
| [GM901](GM901-a-width-kept-challengers-out.md) | a width kept challengers out | fixed |
| [GM985](GM985-journals-were-larger-than-reckoned.md) | a hostile operator's journals were larger than the disk and the clock allowed for | fixed |
| [GM986](GM986-one-core-crossed-a-busy-chunk.md) | one core crossed all the journals of a busy chunk | fixed |
| [GM800](GM800-a-witness-held-the-prefetchers-guesses.md) | a witness held the prefetcher's guesses, and the challenger lost | fixed |
| [CL82](CL82-json-clients-could-not-name-0.md) | generated JSON clients could not ask about account 0 or market 0 | fixed |
| [RU800](RU800-a-missing-key-number-is-not-refused.md) | a cancel with a key number that does not exist is not refused | fixed |
| [RU92](RU92-the-span-leaves-out-one-account.md) | a turn's span did not count what one account does | fixed |
| [UP87](UP87-a-half-signed-act-blocks-finishing.md) | a half-signed act keeps its signers from finishing a block | fixed |
| [LE560](LE560-dates-stood-still-and-then-jumped.md) | dates stood still, then jumped and halted the ledger | fixed |
| [LE440](LE440-busy-machines-lost-round-after-round.md) | with short blocks, busy machines lost round after round | fixed |
| [LE263](LE263-two-liars-keep-a-rebooted-validator-out.md) | two liars can keep a rebooted validator out, and then censor | fixed |
| [LE262](LE262-a-false-height-holds-a-restarted-ledger.md) | a verifier's false height holds a restarted ledger without limit | fixed |
| [LE261](LE261-a-short-list-of-released-nodes-bears-no-fault.md) | a short list of released ledger nodes bears no fault | fixed |
| [RU250](RU250-a-forced-limit-always-timed-out.md) | a forced limit always timed out | fixed |
| [PR8](PR8-an-expired-cancel-spoils-a-turn.md) | an expired cancel makes a turn change an outcome | fixed |
| [RU401](RU401-a-forced-revocation-never-reached-an-old-key.md) | a forced revocation never reached a key behind 2,048 newer ones | fixed |
| [RU400](RU400-a-programs-part-was-not-summed.md) | an invoice was paid again if one of its parts came from a program | fixed |
| [RU251](RU251-a-hashed-invoice-stops-a-programs-long-ids.md) | one hashed invoice stops all of a program's equal payments with long ids | fixed |
| [RU201](RU201-a-paid-link-paid-again.md) | the app paid a paid invoice again from its link | fixed |
| [RU202](RU202-an-invoice-paid-in-parts-was-paid-again.md) | the commands paid again what the app had paid in parts | fixed |
| [RU203](RU203-a-request-was-paid-by-another-month.md) | a request read Paid for a number with other vowel signs | fixed |
| [RU200](RU200-the-app-could-not-reset-a-switch.md) | the app could not reset a revoked key's dead man's switch | fixed |
| [VE100](VE100-a-checkpoint-hid-the-write-that-failed.md) | a checkpoint hid the write that had failed | fixed |
| [CL106](CL106-one-bad-answer-ended-a-go-client.md) | one bad answer crashed, stopped or swelled a Go client | fixed |
| [CL107](CL107-a-go-signer-shuffled-orders.md) | a Go signer shuffled the orders that waited for a verifier | fixed |
| [CL108](CL108-a-sold-withdrawal-was-called-unsold.md) | a sold withdrawal was called unsold, and a lapsed quote was believed | fixed |
| [CL109](CL109-a-posted-cancel-was-called-not-taken.md) | a posted cancel was called not taken | fixed |
| [CL110](CL110-an-undone-payment-was-called-posted.md) | an undone payment was still called posted | fixed |
| [PA111](PA111-pay-called-next-months-row-paid.md) | `pay` called next month's row paid | fixed |
| [PA112](PA112-commands-and-programs-posted-one-text-two-ways.md) | a command and a program both paid an invoice, under the very same text | fixed |
| [PA113](PA113-a-refused-payment-shared-its-id.md) | a refused payment looked paid, since the next one got its id | fixed |
| [PA114](PA114-markets-and-import.md) | `markets` showed old fees, and `market import` refused a file with a closed market | fixed |
| [LV115](LV115-a-providers-default-fee-left-out-its-tip.md) | a provider's default fee left out its tip | fixed |
| [ER113](ER113-a-restore-revived-revoked-keys.md) | a restore revived revoked keys, and a replaced admin and issuer | fixed |
| [ER250](ER250-the-only-snapshot-was-passed-over.md) | after a restore from one pruned disk, its snapshot was passed over | fixed |
| [ER119](ER119-replacing-verifiers-loses-the-final-state.md) | Under a long window, replacing every verifier leaves no final state to start from | fixed |
| [ER200](ER200-a-purchase-rested-on-a-lenders-word.md) | a verifier vouched for purchases from a state on its lender's word | fixed |
| [ER201](ER201-a-restore-could-fill-the-backlog.md) | under a long window, a restore could stop trade for days at the backlog's limit | fixed |
| [ER204](ER204-a-stale-verifier-decided-a-restores-revocations.md) | a verifier that had missed one restore decided the next one's revocations | fixed |
| [ER117](ER117-configure-took-silence-for-no-change.md) | `configure` took a silent ledger for one whose validators had not changed | fixed |
| [ER118](ER118-a-refill-stalled-or-began-again.md) | a refill stalled for a week, or began again after an outage | fixed |
| [AP11](AP11-a-sign-up-drew-the-faucet-twice.md) | a sign-up on a slow devnet drew the faucet twice | fixed |
| [CL100](CL100-python-made-other-aliases.md) | Python made other aliases than Go and TypeScript | fixed |
| [CL101](CL101-a-with-block-hid-a-dropped-payment.md) | Leaving a Python `with` block hid a dropped payment | fixed |
| [CL102](CL102-feeds-never-caught-up.md) | a feed that fell behind never caught up | fixed |
| [CL103](CL103-a-timeout-ended-a-python-feed.md) | one timed-out wait ended a Python feed in silence | fixed |
| [CL104](CL104-short-timeouts-stayed-with-a-frozen-node.md) | with a short timeout, Python and TypeScript never left a frozen node | fixed |
| [CL105](CL105-feeds-missed-a-new-market.md) | two feeds did not find a newly listed market | fixed |
| [CL150](CL150-a-thiefs-account-passed-for-a-keys-own.md) | an account that a thief had opened passed for a key's own | fixed |
| [CL151](CL151-a-long-line-hid-the-ledgers-answers.md) | on a long line, a forced cancel that lost its nonce was never sent again | fixed |
| [CL152](CL152-small-untruths-of-listings-and-statements.md) | a supply was misread for ever, a close was called unsent, and a statement opened in the future | fixed |
| [ER100](ER100-a-restore-gave-up-archived-blocks.md) | a restore gave up final blocks that the archive had | fixed |
| [ER101](ER101-zeros-passed-for-a-backups-end.md) | a zeroed sector passed for the end of a backup | fixed |
| [ER102](ER102-backup-replaced-another-chains.md) | `backup` replaced the backup of another chain, and depended on its working folder | fixed |
| [ER103](ER103-an-archives-faults-were-misjudged.md) | a proxy's page passed for the store's answer, and a bad sector for an outage | fixed |
| [ER104](ER104-a-lossy-act-on-a-pruned-ledger-ended-the-exchange.md) | a lossy act on a pruned ledger ended the exchange | fixed |
| [ER105](ER105-an-emptied-verifier-lost-its-archive.md) | an emptied verifier forgot or disowned its whole archive | fixed |
| [ER106](ER106-one-lost-volume-blocked-other-history.md) | one lost volume, or one silent lender, blocked other history too | fixed |
| [ER107](ER107-a-rollback-revived-a-stolen-posting-key.md) | a rollback gave posting back to a stolen key | fixed |
| [ER108](ER108-empty-machines-founded-the-chain-again.md) | Empty machines founded the chain again, and a backup that was unpacked by hand went on with no act | fixed |
| [ER109](ER109-a-restore-left-files-to-root.md) | after the guide's restore, ledger nodes could not start | fixed |
| [ER110](ER110-going-on-without-a-lost-key-failed.md) | "Go on without a lost key" failed as written | fixed |
| [ER111](ER111-configure-undid-settings.md) | `configure` undid settings, and stopped at a lost home | fixed |
| [ER115](ER115-a-stuck-verifier-halted-the-ledger.md) | one stuck verifier halted the ledger without limit | fixed |
| [GM100](GM100-leave-let-a-false-root-win.md) | `leave` had a bond, and let a false root become final | fixed |
| [GM101](GM101-safety-left-out-open-windows.md) | "Blocks of safety left" left out open windows, and decrees | fixed |
| [GM102](GM102-a-bad-sector-stopped-a-challenger.md) | one unreadable sector stopped a challenger at every start | fixed |
| [GM103](GM103-remove-retired-the-only-defender.md) | `configure --remove` retired the only challenger that could defend | fixed |
| [GM104](GM104-a-killed-challenger-forgot-surveys.md) | a challenger that was killed forgot surveys that it owed | fixed |
| [GM105](GM105-a-restart-reset-safety.md) | a restart gave a node that was cut off a full window of safety | fixed |
| [GM106](GM106-a-held-batch-showed-the-old-window.md) | a batch that was sealed during a hold was told of by the old window | fixed |
| [GM107](GM107-a-lagging-challenger-paid-nothing.md) | a challenger whose replay was a batch behind paid no withdrawal | fixed |
| [GM108](GM108-a-slow-ledger-paid-nothing.md) | While every block was slow, withdrawals were paid only by luck | fixed |
| [GM109](GM109-a-forced-exit-was-cheap-to-keep-out.md) | Under a long window, deposits at the plain fee kept a forced exit out | fixed |
| [GM110](GM110-a-throttle-locked-more-than-the-limit.md) | a returning challenger locked ten times its `--stake` | fixed |
| [GM111](GM111-a-strangers-throttle-was-renewed.md) | a challenger paid for a stranger's throttle, on a chain under the safe limit | fixed |
| [GM112](GM112-a-standby-locked-a-second-bond.md) | a new standby locked a second bond | fixed |
| [GM2](GM2-crowd-outlasts-the-window.md) | with over 211 stakes, a verifier had to stay past the window | fixed in edition 3 |
| [GM114](GM114-a-throttle-signs-no-amount.md) | a throttle that landed just after a decree raised the bond locked the new one | fixed in edition 3 |
| [GM201](GM201-history-took-a-challengers-cores-and-memory.md) | history took a challenger's cores and memory | fixed, but no such challenger has yet passed the drill |
| [GM202](GM202-a-reader-left-the-only-sound-node.md) | replay crawled while some ledger archives hung | fixed |
| [GM203](GM203-a-full-disk-stopped-a-challenger.md) | a full disk stopped a challenger | fixed, within a stated limit |
| [GM204](GM204-leave-stopped-defending-after-a-restore.md) | after a restore, a running `leave` let a false root become final | fixed |
| [GM115](GM115-leave-paid-its-fee-twice.md) | `leave` that was repeated within a block paid its fee twice | fixed |
| [CL201](CL201-a-closed-clients-feed-ended-in-silence.md) | a closed client's feed timed out, or ended in silence | fixed |
| [CL202](CL202-leave-lost-its-result-in-silence.md) | `leave` lost its result in silence | fixed |
| [CL203](CL203-the-demo-stopped-at-a-hold.md) | the demo stopped if its machine stalled | fixed |
| [CL250](CL250-a-revocation-overtook-its-key.md) | a revocation overtook its signer's earlier new key or grant | fixed |
| [CL251](CL251-a-blocking-feed-lost-payments.md) | Python's blocking live feed lost payments after a signal | fixed |
| [CL252](CL252-posted-after-a-sequencers-restore.md) | an undone payment was called posted after a sequencer had told of the restore | fixed |
| [CL253](CL253-a-statement-hid-a-restore.md) | a statement that was resumed across a restore gave a generic error | fixed |
| [CL254](CL254-revoking-other-keys-waited.md) | revoking all other keys waited behind an order | fixed |
| [CL255](CL255-short-feeds-stayed-on-a-frozen-node.md) | short-lived feeds never left a frozen verifier | fixed |
| [CL256](CL256-a-second-offline-cancel-was-dropped.md) | the app saved only the first cancel that was tapped offline | fixed |
| [CL300](CL300-a-programs-cancel-needed-an-option.md) | a Go program's cancel in a listed market needed the ledger, or an option | fixed |
| [CL153](CL153-a-cancel-in-a-listed-market-needs-the-ledger.md) | a cancel in a listed market needs the ledger | fixed |
| [SQ130](SQ130-a-key-shares-anothers-burst.md) | a key that shares a counter is refused for another's burst | fixed |
| [SQ113](SQ113-an-order-that-expired-starved-a-cancel-all.md) | a stranger's order that expired starved a maker's cancel-all | fixed |
| [LV114](LV114-a-look-up-by-number-names-no-history.md) | a program's look-up by number names no history | fixed |
| [AP460](AP460-a-fast-withdrawal-used-a-replaced-paper.md) | a second phone's fast withdrawals passed through a replaced paper | fixed |
| [AP461](AP461-anothers-addition-hid-a-held-spare-key.md) | another holder's addition hid that a lost phone held the spare key | fixed |
| [CL462](CL462-leave-gave-up-after-a-restore.md) | `leave` gave up after a restore, on a ledger that was making blocks | fixed |
| [AP463](AP463-three-small-faults-of-the-app.md) | a delivered withdrawal had no receipt, Back lost a form, and advice misled | fixed |
| [AP780](AP780-a-phone-closed-at-sign-up-kept-the-spare-key.md) | a phone that was closed as its sign-up ended kept the spare key through a takeover | fixed |
| [AP781](AP781-no-phone-said-that-no-paper-worked.md) | no paper worked, and the app's advice was to do nothing | fixed |
| [AP900](AP900-replacing-a-paper-could-leave-none.md) | replacing the spare key could leave no paper that worked | fixed |
| [AP902](AP902-a-receipt-left-out-later-fills.md) | a receipt left out later fills, a reload lost a cancel, and smaller faults of the app | fixed |
| [EX900](EX900-the-explorer-gave-a-date-that-was-not-coming.md) | the explorer gave a date that was not coming, and its search hid accounts | fixed |
| [AP580](AP580-a-second-sign-up-keeps-a-lost-phones-key.md) | a second sign-up with one paper leaves the lost phone its key | fixed |
| [AP600](AP600-a-takeovers-end-lost-a-form.md) | the end of a takeover or sign-up showed "signed out" for a moment, and lost a form | fixed |
| [NT460](NT460-queued-answers-to-pings-were-not-charged.md) | unread answers to pings were hardly charged to the budget | fixed |
| [PA60](PA60-a-misnamed-field-got-account-0.md) | a misnamed JSON field got another account's or market's data | fixed |
| [CL111](CL111-a-verifiers-false-height.md) | a verifier's false height stops a client's reads | fixed |
| [CL205](CL205-a-page-mixed-two-time-zones.md) | a withdrawal's page mixed two time zones | fixed |
| [CL206](CL206-three-of-the-apps-sentences-misled.md) | three of the app's sentences misled | fixed |
| [CL204](CL204-status-matched-sentences.md) | `status` decided by matching nodes' sentences | fixed |
| [LV100](LV100-the-checker-resumed-a-book-with-no-height.md) | the checker resumed a book with no height | fixed |
| [LV101](LV101-a-feed-of-blocks-copied-every-book.md) | a feed of blocks copied every book | fixed |
| [LV102](LV102-answers-were-charged-only-once-encoded.md) | Answers were charged only once they were encoded | fixed |
| [LV103](LV103-resuming-readers-filled-a-relay.md) | Resuming readers filled a relay's memory | fixed |
| [LV104](LV104-slow-readers-held-every-backfill.md) | Slow readers held every backfill | fixed |
| [LV105](LV105-a-source-could-swell-a-relay.md) | a faulty source could swell a relay | fixed |
| [LV106](LV106-a-stale-nodes-refusal-was-final.md) | a stale node's refusal was final | fixed |
| [LV107](LV107-a-pause-in-a-stop-reset-requests.md) | a pause during a stop reset requests | fixed |
| [LV108](LV108-advice-excused-a-node-that-was-not-ready.md) | Advice excused a node that was not ready | fixed |
| [LV109](LV109-status-misjudged-a-frozen-leader.md) | `status` misjudged a frozen leader | fixed |
| [LV110](LV110-a-provider-with-no-ledger-quoted.md) | a provider that reached no ledger node went on quoting | fixed |
| [LV111](LV111-a-go-feed-failed-across-two-gaps.md) | a Go feed failed, though the verifiers together had all history | fixed |
| [LV112](LV112-one-old-verifier-failed-dated-reads.md) | one old verifier failed half of all dated reads | fixed |
| [LV113](LV113-a-saved-number-named-another-after-a-restore.md) | a saved number named another's withdrawal after a restore | fixed |
| [PA100](PA100-a-shared-invoice-number-was-paid-twice.md) | the app paid an invoice twice if its number had served another payee | fixed |
| [PA101](PA101-a-statement-lost-a-shared-invoice.md) | a statement could not be matched to a long invoice number that payees shared | fixed |
| [PA102](PA102-two-files-shared-one-payment.md) | two files both said `paid` of one payment | fixed |
| [PA103](PA103-a-forced-payment-was-repeated-within-a-block.md) | a forced payment that was repeated within a block ran twice | fixed |
| [PA104](PA104-totals-hid-wrong-sums-and-payees.md) | a wrong total passed, and a payee called Total was dropped | fixed |
| [PA105](PA105-sound-files-were-refused.md) | a postal address of two lines, or an accounting zero, got a file refused | fixed |
| [PA106](PA106-pay-misjudged-a-restored-chain.md) | `pay` misjudged accounts and keys on a restored chain | fixed |
| [PA107](PA107-the-journal-lost-its-link.md) | `pay`'s journal kept neither its mode nor a link to it | fixed |
| [PA108](PA108-requests-and-parts-of-invoices.md) | a paid request stayed unpaid, and the rest of an invoice could not be paid | fixed |
| [PA109](PA109-a-new-phone-repeated-the-old-ones-orders.md) | a new phone repeated the old one's withdrawal or order with no question | fixed |
| [PA110](PA110-libraries-paid-an-unchecked-address.md) | the libraries paid an address in lower case with a wrong digit | fixed |
| [RU100](RU100-a-limit-missed-a-grant-that-still-waited.md) | a limit missed a grant that still waited | fixed |
| [RU101](RU101-a-revocation-missed-a-key-that-waited-to-be-added.md) | a revocation missed a key that waited to be added | fixed |
| [RU102](RU102-a-limit-failed-for-ever-after-a-close.md) | after a market closed, a limit always failed, yet renewed the budget | fixed |
| [RU103](RU103-a-cancel-that-did-nothing-exited-with-0.md) | a cancel or a revocation that did nothing exited with 0 | fixed |
| [SQ100](SQ100-an-order-in-a-new-market-voided-a-frame.md) | an order in a newly listed market voided a whole frame of others' payments | fixed |
| [SQ101](SQ101-a-skipped-frame-stranded-its-keys.md) | after a skipped frame, all that its keys sent was posted with no effect | fixed |
| [SQ102](SQ102-a-stolen-gateway-key-voided-posted-payments.md) | a stolen gateway key could void others' posted payments | fixed |
| [SQ103](SQ103-a-change-of-sequencers-passed-one-that-was-open.md) | a change of sequencers lost payments if the admin could not reach one | fixed |
| [SQ104](SQ104-feeds-cost-the-sequencers-their-leader.md) | Readers' feeds cost the sequencers one election after another | fixed |
| [SQ105](SQ105-a-leader-that-could-not-be-dialled-kept-the-lead.md) | a leader that could not be dialled kept the lead | fixed |
| [SQ106](SQ106-a-frozen-follower-stranded-payments.md) | a follower with a frozen disk took payments, and never said that they were posted | fixed |
| [SQ107](SQ107-a-frozen-leader-of-five-kept-the-lead.md) | Of five sequencers, a frozen leader kept the lead if another was down | fixed |
| [SQ108](SQ108-the-hold-ended-while-cancels-waited.md) | the hold after an outage ended while cancels still waited, or never began | fixed |
| [SQ109](SQ109-a-cut-off-follower-gave-an-old-height.md) | a follower that had lost the ledger gave an old height to count from | fixed |
| [SQ110](SQ110-an-early-transaction-got-no-wait-after-a-gap.md) | an early transaction got no wait if its key had that gap before | fixed |
| [SQ111](SQ111-forgotten-connections-stopped-posting.md) | Silently lost connections stopped posting for up to 18 s | fixed |
| [SQ112](SQ112-unfilled-orders-shut-everybody-out.md) | one key's fill-or-kill orders had everybody refused for 20 s | fixed |
| [SQ114](SQ114-a-lagging-follower-never-rebuilt-its-feed.md) | a follower that stayed a block behind never rebuilt its provisional feed | fixed |
| [SQ115](SQ115-a-stalled-tls-reader-held-up-a-stop.md) | Under TLS a stalled reader kept a node from stopping for 9 s | fixed |
| [SQ117](SQ117-a-leader-that-committed-nothing-counted-as-open.md) | a leader that could commit nothing counted as open | fixed |
| [AP10](AP10-one-ledger-node-could-strand-a-fast-withdrawal.md) | one ledger node could strand a fast withdrawal, and a late phone never offered one | fixed |
| [AP7](AP7-lost-phones-and-old-papers-still-spent.md) | a lost phone or a replaced paper key went on spending | fixed |
| [AP8](AP8-a-recovering-phone-was-trapped-in-sign-up.md) | a recovering phone was trapped in sign-up, while the lost one stayed live | fixed |
| [AP9](AP9-reviews-and-receipts-of-orders-were-untrue.md) | the app's reviews and receipts of orders said what was not so | fixed |
| [EX92](EX92-a-key-led-to-a-strangers-account.md) | the explorer gave a stranger's account for a key, and said other untrue things | fixed |
| [AP5](AP5-a-takeover-went-on-for-ever.md) | a phone that was closed during its takeover revoked later keys, even a new spare | fixed |
| [AP1](AP1-a-restore-stranded-fast-withdrawals.md) | the phone app could strand a fast withdrawal for good | fixed |
| [AP2](AP2-the-app-let-a-repeat-through.md) | the phone app let a retyped payment through, and other slips | fixed |
| [AP3](AP3-the-app-showed-old-fees.md) | the phone app kept old fees, and left the crowd fee out | fixed |
| [AP4](AP4-a-takeover-left-a-newer-key.md) | a takeover left a newer key working, and a paid request read as unpaid | fixed |
| [FZ1](FZ1-a-page-that-decoded-and-could-not-be-read.md) | a page of history decoded, and its readers panicked | fixed |
| [GM79](GM79-an-old-build-left-a-window-undefended.md) | a challenger without the next image left a window undefended | fixed, within a stated limit |
| [UP86](UP86-configure-removed-every-challenger.md) | `configure --remove` took out every challenger | fixed |
| [VE60](VE60-a-full-disk-dropped-unarchived-history.md) | a full disk dropped history that the archive lacked | fixed |
| [VE62](VE62-history-was-dropped-before-the-first-pruning.md) | a challenger dropped history that the ledger was about to prune | fixed |
| [VE63](VE63-tickers-and-feeds-that-needed-no-gap.md) | a gap in history stopped tickers and feeds that needed nothing from it | fixed |
| [VE64](VE64-a-partial-statement-stopped-at-a-gap.md) | a partial statement began before a gap, and could not be finished | fixed |
| [RESTORE-1](RESTORE-1-readers-spoke-too-late.md) | a rolled-back ledger ran for 39 blocks beside readers that knew better | fixed |
| [LV5](LV5-a-number-names-no-history.md) | a feed that was resumed by number missed a restore | fixed |
| [LV6](LV6-a-false-height-stopped-reads.md) | a false height from a sequencer or a relay stopped a client's reads | fixed |
| [LV7](LV7-small-faults-of-live-data.md) | trading fees passed for payments, a relay's stall ended early, and a flag was ignored | fixed |
| [AR1](AR1-light-load-filled-the-disk.md) | light load took 8.6 times the stated disk | fixed |
| [GM73](GM73-a-returning-verifier-caught-up-before-it-moved.md) | a returning verifier caught up before it moved, and a false root became final | fixed |
| [GM76](GM76-a-lagging-liar-spent-its-bond.md) | a lagging liar spent its bond on a deposit, so a test was flaky | fixed |
| [GM75](GM75-false-deeds-grew-the-ledger-for-good.md) | false deeds grew the ledger's state for good | fixed |
| [GM77](GM77-a-restore-silenced-a-challenger.md) | a restore silenced a challenger that had leapt ahead | fixed |
| [GM78](GM78-an-upgrade-stopped-a-challenger-unannounced.md) | an upgrade stopped a challenger with no alert before it | fixed, within a stated limit |
| [GM90](GM90-refunds-could-fill-a-verifiers-memory.md) | under a long window, refunds could fill every verifier's memory | fixed, within a stated limit |
| [SQ13](SQ13-a-hedged-request-delayed-its-answer.md) | a hedged request could delay its answer | fixed |
| [SQ14](SQ14-a-copy-of-a-running-log-looked-damaged.md) | a copy of a running sequencer's log could look damaged | fixed |
| [SQ15](SQ15-a-pause-put-off-the-next-sweeps.md) | a pause in a search put off the next sweeps | fixed |
| [UP80](UP80-a-lost-key-stopped-configure.md) | a validator whose key was lost could not be given a successor | fixed |
| [UP81](UP81-removing-a-node-broke-earlier-clients.md) | removing a node broke earlier clients | fixed |
| [UP82](UP82-retired-keys-spoke-for-the-present.md) | retired keys misled readers that had the handovers | fixed, within a stated limit |
| [UP83](UP83-two-steps-that-misled-the-operator.md) | `decree send` returned before its handover, and `status` did not name a move's notice | fixed |
| [UP85](UP85-a-challenger-listed-only-retired-nodes.md) | a challenger that listed only retired nodes could not defend | fixed, within a stated limit |
| [OP60](OP60-a-second-restore-gave-out-the-same-numbers.md) | a second restore gave out the first one's account numbers | fixed |
| [ER86](ER86-a-lost-decree-had-raised-the-room.md) | numbers came round past a room that a lost decree had raised | fixed |
| [ER87](ER87-readers-were-stuck-behind-a-refused-act.md) | readers were stuck for good behind an act that they had refused | fixed |
| [ER80](ER80-a-reader-refused-a-restore.md) | a reader that knew only some lost changes never followed the restore | fixed |
| [ER81](ER81-skipped-numbers-took-memory.md) | skipped numbers took memory and time in gateways and key indexes | fixed |
| [ER82](ER82-a-lost-backup-replaced-the-chain.md) | a backup of a lost history replaced the present one | fixed |
| [ER83](ER83-an-act-stumbled-over-a-changed-set.md) | an act stumbled over nodes that had joined or left | fixed |
| [ER84](ER84-empty-disks-gave-up-the-chain.md) | empty disks and `--lossy` gave up the whole chain, though there was a backup | fixed |
| [ER85](ER85-a-restore-undid-a-change.md) | a restore that knew nothing of a change of validators stuck, and `status` blamed the verifiers' addresses | fixed, within a stated limit |
| [OP31](OP31-lost-backings-counted-after-a-restore.md) | after a whole restore, a verifier's lost backing made a false root final | fixed |
| [DF10](DF10-window-behind-a-lost-parent.md) | a false root won a window that ran behind a lost parent | fixed |
| [CL11](CL11-a-sequencer-tells-twins-both-paid.md) | a lying sequencer could tell two programs that each had paid | fixed |
| [EX60](EX60-the-explorer-said-untrue-things.md) | the explorer said four untrue things | fixed |
| [LE200](LE200-a-crash-loop-held-the-ledger.md) | a verifier that crashed in a loop held a restarted ledger without limit | fixed |
| [LE250](LE250-votes-of-a-later-round-reached-nobody.md) | after lost consensus logs, votes of a later round reached nobody | fixed |
| [LE9](LE9-a-restart-in-mid-rejoin-waits-for-a-challenger.md) | a ledger that restarts while one node catches up waits for a challenger | fixed |
| [OP32](OP32-a-lost-decree-counts-again.md) | after a whole restore, a lost decree gave a stolen posting key back | fixed |
| [LG60](LG60-stale-quotes-after-a-pause.md) | stale quotes traded after a decree's pause, ahead of their cancels | fixed |
| [GM70](GM70-an-early-liar-outlasted-a-long-window.md) | an early liar outlasted a long window of an hour | fixed |
| [GM71](GM71-a-deposit-went-ahead-of-an-upgrade.md) | a deposit went ahead of an upgrade's frame | fixed |
| [GM72](GM72-a-long-window-split-the-releases.md) | an amendment could split validators of two releases | fixed |
| [GM60](GM60-a-beaten-liar-profited.md) | a beaten liar was paid from other liars' forfeits | fixed |
| [M17](M17-trading-key-called-safe.md) | a stolen trading key could lose all that its account held | fixed |
| [MK61](MK61-an-order-vanished.md) | an order left the book, and nothing said so | fixed |
| [MK62](MK62-cancel-and-place-traded-twice.md) | the documented cancel-and-place traded twice | fixed |
| [SE13](SE13-two-histories-of-the-earlier-release.md) | disks from two histories of the earlier release were taken for one | fixed |
| [ST60](ST60-a-blocked-log-stopped-every-challenger.md) | a log that nobody read stopped every challenger | fixed |
| [ST61](ST61-history-used-up-the-open-files.md) | a verifier ran out of open files, and could not restart | fixed |
| [ST62](ST62-a-frozen-disk-stopped-the-exchange.md) | a frozen disk stopped the exchange, and `status` said healthy | fixed |
| [ST63](ST63-a-full-ledger-node-could-not-prune.md) | a ledger node with a full disk could not prune | fixed |
| [ST64](ST64-a-restart-raised-the-safety-alert.md) | a restart raised the safety alert | fixed |
| [ST65](ST65-ci-passed-a-panic.md) | CI passed a panic under the race detector | fixed |
| [CL1](CL1-sequencer-chose-expiry.md) | a sequencer could keep an order from ever expiring | fixed |
| [CL2](CL2-false-height-blocks-forcing.md) | one false height from a sequencer kept a Go client from forcing | fixed |
| [CL10](CL10-an-outage-failed-the-fault-test.md) | the TypeScript fault test came out some cents short | fixed |
| [CL12](CL12-one-validator-chose-a-deposits-outcome.md) | one validator could point a deposit at another's outcome | fixed |
| [CL13](CL13-another-key-forgot-pending-payments.md) | pay forgot payments that another key still had on the wire | fixed |
| [CL21](CL21-a-lagging-verifier-said-unpaid.md) | commands believed a lagging verifier that nothing had been paid | fixed |
| [CL22](CL22-clients-refused-the-inbox-reserve.md) | our own clients would not use the inbox's reserve | fixed |
| [CL23](CL23-a-forced-cancel-missed-an-order.md) | a forced cancel said that all were cancelled, and left an order | fixed |
| [CL24](CL24-a-stale-verifier-denied-an-account.md) | the TypeScript client took a stale verifier's word that a key had no account | fixed |
| [CL25](CL25-an-order-that-traded-was-said-to-fail.md) | the explorer said that an order which had traded failed | fixed |
| [CL26](CL26-leave-missed-an-earlier-withdrawal.md) | `leave` said that all was paid while a withdrawal was not | fixed |
| [CL30](CL30-the-way-to-settle-a-fate-was-wrong.md) | the documented way to settle an unknown fate paid twice | fixed |
| [CL31](CL31-a-read-went-back-behind-a-feed.md) | the Go client's reads went back behind its own feed | fixed |
| [CL32](CL32-a-lagging-node-denied-an-account.md) | commands believed a lagging node that an account or a payment did not exist | fixed |
| [CL33](CL33-a-fee-that-began-in-mid-run.md) | `pay` said nothing of a fee that began in mid-run | fixed |
| [CL34](CL34-a-backed-root-was-called-unbacked.md) | a withdrawal whose record was gone was said to lack a backer | fixed |
| [CL35](CL35-transfer-paid-again-across-the-upgrade.md) | `transfer --reference` paid again what `pay` had paid under edition 0 | fixed |
| [CL36](CL36-zeros-at-the-end-of-a-reference.md) | a reference that gained or lost zeros after its decimal mark was paid again | fixed |
| [CL37](CL37-a-repeated-forced-order-was-placed-twice.md) | a forced order that was repeated was placed twice | fixed |
| [CL38](CL38-init-refused-the-room-for-references.md) | `init --set` refused `reference_room` | fixed |
| [CL39](CL39-an-answer-covered-a-later-payment.md) | `--new` or `--rest` covered a row that was paid by hand after it was given | fixed |
| [CL40](CL40-since-covered-payments-that-were-not-shown.md) | `--since` was advised for one payment, and covered others that were not shown | fixed |
| [CL43](CL43-leave-said-nothing-was-left.md) | `leave` said that nothing was left in an account that had been paid meanwhile | fixed |
| [CL44](CL44-an-order-landed-behind-a-forced-cancel.md) | an order landed behind a forced cancel that had reported success | fixed |
| [CL45](CL45-the-example-maker-left-its-quotes.md) | the example market maker left its quotes, and printed others' fills | fixed |
| [CL46](CL46-an-empty-address-paid-the-keys-own.md) | `--to ""` paid the key's own address | fixed |
| [CL47](CL47-a-refund-named-an-account.md) | a refunded deposit was shown as going into account 4294967295 | fixed |
| [CL48](CL48-leave-was-silent-about-a-bond.md) | `leave` ended without a word of a bond that was still locked | fixed |
| [CL49](CL49-a-statement-cuts-a-typed-reference.md) | a CSV statement cuts a reference that ends in its payee's number | fixed |
| [CL50](CL50-a-key-added-again-was-called-revoked.md) | a key that was revoked and added again was called revoked | fixed |
| [CL52](CL52-a-forced-order-outlived-a-forced-cancel.md) | an earlier forced order landed after a forced cancel had reported | fixed |
| [CL53](CL53-the-example-maker-stopped-only-at-its-next-tick.md) | the example maker acted on SIGTERM only at its next tick | fixed |
| [CL80](CL80-an-answer-outlived-its-question.md) | an answer counted for another row, and after a restore | fixed |
| [CL81](CL81-a-month-saved-over-the-last.md) | a month that was saved over the last had a doubt for each standing amount | fixed |
| [CL90](CL90-a-catalog-outlived-a-restore.md) | a client could pay in another asset than it named, after a restore | fixed, within a stated limit |
| [CL91](CL91-a-listed-asset-crashed-released-clients.md) | a listed asset crashed the released `balance` and `pay` | fixed, within a stated limit |
| [CL92](CL92-anothers-withdrawal-was-called-sold.md) | `withdrawal --fast` succeeded on another's withdrawal | fixed |
| [CL93](CL93-python-errors-could-not-leave-a-process.md) | the Python client's errors could not leave a worker process | fixed |
| [CM1](CM1-rest-paid-rows-again.md) | `pay --rest` paid rows again | fixed |
| [CM2](CM2-lapsed-decree-called-enacted.md) | a decree that changed nothing was called enacted | fixed |
| [CM3](CM3-backup-emptied-the-last.md) | a failed backup emptied the last good one | fixed |
| [CM4](CM4-no-alert-on-inodes.md) | a disk could run out of inodes with no alert | fixed |
| [CM5](CM5-orders-cut-short.md) | `order list` left orders out in silence | fixed |
| [CM10](CM10-a-runs-name-retyped.md) | `pay` paid a file again when its run's name was typed another way | fixed |
| [CM11](CM11-advice-that-paid-again.md) | following `pay`'s advice paid rows again | fixed |
| [CM12](CM12-a-reference-taken-for-a-key.md) | a stranger's reference stopped a statement's export | fixed |
| [CM13](CM13-a-key-in-a-cell.md) | a private key in a CSV cell was printed | fixed |
| [CM14](CM14-a-held-decree-was-called-lapsed.md) | a decree that a hold had delayed was not called enacted | fixed |
| [CN1](CN1-a-block-dated-at-the-end-of-time.md) | one proposal stopped every honest validator | fixed |
| [CN2](CN2-gossip-spun.md) | a peer could make gossip spin | fixed |
| [CN3](CN3-a-block-under-anothers-name.md) | a proposer could pass its block off as another validator's | fixed |
| [CN10](CN10-a-full-queue-silenced-a-validator.md) | a full queue silenced a validator that was fetching chunks | fixed |
| [D1](D1-wrong-marks-ran-far-ahead.md) | wrong marks made a lane do far more than was paid for | fixed |
| [D4](D4-machines-that-split-the-batches.md) | machines that split the batches lost the duel if one was down | fixed |
| [D5](D5-a-decree-stopped-old-verifiers.md) | a new kind of decree stopped earlier verifiers without notice | fixed |
| [D11](D11-disk-too-small-for-overtime.md) | a long dispute could fill a challenger's disk, or outlast its clock | fixed |
| [D12](D12-no-warning-of-a-last-bond.md) | a challenger with one bond got no warning that it could not stake again | fixed |
| [D13](D13-paid-twice-across-the-upgrade.md) | `pay` could pay a row twice across the upgrade to references | fixed |
| [D17](D17-late-validators-lost-turns.md) | a validator that was fetching a block's chunks lost its turn to a faulty one | fixed |
| [D21](D21-backlog-shut-the-inbox.md) | a long dispute shut the inbox along with the chunks | fixed |
| [D23](D23-high-caps-with-no-brake.md) | a decree could raise the caps of a chain that has no brake | fixed |
| [DF1](DF1-drill-restarted-before-the-duels.md) | the drill over a whole window restarted its verifier before any duel | fixed |
| [DF11](DF11-alarm-ended-the-defence.md) | the `diverged` alarm left every later batch undefended | fixed |
| [DF12](DF12-stored-stories-said-final.md) | batches after a false root were still called final | fixed |
| [DF20](DF20-a-running-window-was-left-alone.md) | in ranked duels, a false root won a watched window that opened as a missed one closed | fixed |
| [DK1](DK1-waiting-for-a-pruned-chunk.md) | a node waited for ever for a chunk that all its peers had pruned | fixed |
| [DK10](DK10-a-liar-and-two-lost-disks.md) | a liar and two old or empty disks forked a ledger of five | fixed |
| [DK12](DK12-status-hid-the-wait.md) | `status` called a node in doubt sound, and blamed a slow disk for a wait | fixed |
| [DK13](DK13-a-filled-gap-called-damage.md) | a node that was filling a gap stopped as damaged | fixed |
| [DP1](DP1-restarted-sequencers-kept-a-lost-chunk.md) | sequencers that had restarted never sent the chunk that the ledger waited for | fixed |
| [DP2](DP2-chunks-of-early-blocks-expired.md) | a validator deleted the chunks of blocks on its own disk | fixed |
| [DP4](DP4-one-peer-that-hung-outlasted-a-refusal.md) | one peer that hung kept a validator from a chunk for 30 s | fixed |
| [E1](E1-no-alarm-for-a-false-root.md) | the explorer hid a false final root | fixed |
| [E2](E2-frozen-countdown.md) | a withdrawal's countdown froze in overtime | fixed |
| [E3](E3-losers-shown-as-winners.md) | the explorer showed losses as wins | fixed |
| [E4](E4-phones-and-search.md) | a phone hid facts, and search missed things | fixed |
| [E5](E5-wrong-counts.md) | `bench` and `liar` gave wrong counts | fixed |
| [E6](E6-undocumented-bytes.md) | the game's transactions were not documented | fixed |
| [E7](E7-same-version.md) | two releases had one version | fixed |
| [E8](E8-repeated-page.md) | `ForeignChunk` paged at each restart | fixed |
| [E9](E9-silent-replay.md) | a validator replayed for minutes in silence | fixed |
| [E10](E10-files-and-amounts.md) | ordinary files were refused, and `--stake` was in cents | fixed |
| [F1](F1-compressed-request.md) | one compressed request took gigabytes | fixed |
| [F2](F2-unread-downloads.md) | unread downloads used up a validator's files | fixed |
| [F3](F3-unfinished-uploads.md) | empty elements and unfinished uploads took gigabytes | fixed |
| [F4](F4-idle-connections.md) | idle connections kept a defender out | fixed |
| [F5](F5-uploads-stopped-posting.md) | strangers' uploads stopped all posting | fixed |
| [F6](F6-costly-reads.md) | one connection starved all reads | fixed |
| [F7](F7-huge-answers.md) | clients accepted an answer of any size | fixed |
| [FL1](FL1-liars-miss-the-window.md) | the explorer's test of overtime could have no dispute | fixed |
| [FL2](FL2-bad-frames-lose-every-race.md) | the fault `bad-frames` could post nothing | fixed |
| [FL10](FL10-seven-nodes-under-one-detector.md) | seven nodes with large blocks overwhelmed one race detector | fixed |
| [FL11](FL11-a-slow-sync-failed-round-zero.md) | a slow sync failed a test of a block's size | fixed |
| [FL20](FL20-a-decision-was-read-too-soon.md) | the test of the books' move read a decision before its verifier had it | fixed |
| [FL21](FL21-commands-asked-a-verifier-that-lagged.md) | tests expected one command to see the last, whichever verifier it asked | fixed |
| [FL22](FL22-four-tests-assumed-no-election.md) | four tests of the sequencers assumed that no election comes | fixed |
| [FL23](FL23-a-pause-used-up-a-handshakes-wait.md) | a pause of the process used up a handshake's wait | fixed |
| [FL24](FL24-the-honest-player-lost-on-time.md) | the liars' test lost its honest stake on a busy machine | fixed |
| [FL700](FL700-tests-raced-the-sequencers-limits.md) | tests raced the sequencers' limits by the wall clock | fixed |
| [FL701](FL701-a-refusal-needed-two-blocks-within-a-second.md) | a test's refusal needed two blocks within a second | fixed |
| [GM3](GM3-backing-expired-in-an-outage.md) | an outage that the clock allows for let a false root through | fixed |
| [GM4](GM4-leave-ignored-an-amendments-pause.md) | `leave` did not know that an amendment closes the inbox | fixed |
| [GM5](GM5-a-parted-chain-moved-a-window.md) | a liar could make a verifier report a later close for a window | fixed |
| [GM6](GM6-votes-never-expired.md) | a decree with its votes never expired | fixed |
| [GM10](GM10-safety-rested-on-a-liars-stake.md) | blocks of safety rested on a liar's stake | fixed |
| [GM20](GM20-a-fetch-emptied-the-record.md) | fetching from a pruned ledger destroyed a record's blocks | fixed |
| [H1](H1-short-history.md) | a short history passed for a whole one | fixed |
| [H2](H2-history-lost-for-good.md) | history was gone once both verifiers were replaced | fixed |
| [H3](H3-history-of-ninety-minutes.md) | history lasted 1.5 hours by default | fixed |
| [H4](H4-false-posted-after-restore.md) | a false `posted` after the sequencers were restored | fixed |
| [H5](H5-explorer-search.md) | the explorer said "Nothing matches" of a transaction about to be posted | fixed |
| [K1](K1-a-quorum-of-old-disks.md) | a quorum of old disks forked the ledger | fixed |
| [K2](K2-founded-again.md) | empty disks founded a young chain again | fixed |
| [K3](K3-refused-and-posted.md) | a payment was called "not taken", and was made | fixed |
| [K4](K4-twins-both-told-paid.md) | two programs were told that they had paid, and the payment ran once | fixed |
| [K5](K5-final-state-held-for-ever.md) | a liar could hold up a verifier's final state, proofs and payouts for ever | fixed |
| [K10](K10-a-hole-after-a-halt.md) | validators lacked whole chunks after a halt | fixed |
| [K12](K12-authority-trusted-for-another-chain.md) | one chain's certificate authority was trusted for another | fixed |
| [L1](L1-stake-locked.md) | a stake could not be seen or released | fixed |
| [L2](L2-challenger-locked-everything.md) | a challenger locked money that came to it | fixed |
| [L3](L3-no-way-to-leave.md) | a carrier could not leave with the operator gone | fixed |
| [L4](L4-no-money-for-the-fee.md) | an account with credits and no USD could not withdraw | fixed |
| [LE1](LE1-a-lost-disk-forgot-its-lock.md) | a validator that lost its disk forgot its lock, and the ledger forked | fixed |
| [LE2](LE2-a-slow-download-never-ended.md) | a thin link or a large checkpoint kept a node out for good | fixed |
| [LE3](LE3-a-log-of-an-earlier-release-held-a-false-block.md) | a false block in an earlier release's consensus log stopped the node at every start | fixed |
| [LE4](LE4-a-node-listed-twice-agreed-with-itself.md) | a ledger node that was listed twice agreed with itself | fixed |
| [LE5](LE5-a-node-listed-twice-vouched-for-its-checkpoint.md) | a node that was listed twice vouched for its own checkpoint, whose stated length crashed the reader | fixed |
| [LE7](LE7-a-late-part-kept-its-block-out.md) | a part from an earlier round kept its block from a validator | fixed |
| [LE8](LE8-a-borrowed-checkpoint-stopped-a-pruned-node.md) | a pruned node that was given an unpruned node's checkpoint stopped at any read of an old block | fixed |
| [LG1](LG1-junk-held-back-a-proposal.md) | one validator took every turn, and a false root became final | fixed |
| [LG2](LG2-two-blocks-with-one-hash.md) | a proposer crashed honest validators, and each restart crashed again | fixed |
| [LG3](LG3-an-empty-last-part.md) | one valid block poisoned the chain for good | fixed |
| [LG4](LG4-a-hidden-commit.md) | one report kept a restarted validator from voting, and the ledger halted | fixed |
| [LG5 (also OP1)](LG5-an-unpruned-node-deleted-its-history.md) | an unpruned node deleted its history after an outage | fixed |
| [LG6](LG6-a-block-of-empty-entries.md) | a block of legal size cost gigabytes before it was checked | fixed |
| [LG7](LG7-unpaid-bids-kept-an-exit-out.md) | bids that were never paid kept a forced exit out | fixed |
| [LG8 (also OP2 and OP3)](LG8-pruned-ledgers-did-not-recover.md) | a pruned ledger did not recover | fixed |
| [LG9](LG9-shifted-payouts-filled-the-pool.md) | a stranger with no money throttled payouts | fixed |
| [LG10](LG10-one-bad-vote.md) | one validator's copy voided a decree | fixed |
| [LG-A](LG-A-two-precommits.md) | one validator halted the ledger, and restarts did not help | fixed |
| [LG-B](LG-B-a-flood-erased-locks.md) | a flood erased validators' locks, and the ledger forked | fixed |
| [LG-C](LG-C-early-nil-votes.md) | early votes for no block took honest proposers' turns | fixed |
| [LG-D](LG-D-a-slow-peer-kept-a-node-out.md) | a slow peer kept a wiped validator out of a pruned ledger | fixed |
| [LG-E](LG-E-a-changed-reminder.md) | a changed reminder halted the ledger | fixed |
| [LG-F](LG-F-a-peer-filled-the-log.md) | a peer filled the node's text log | fixed |
| [M1](M1-octal-account.md) | an account with a leading zero was read as octal | fixed |
| [M2](M2-paid-twice-from-another-folder.md) | `pay` paid rows again from another folder | fixed |
| [M3](M3-two-keys-one-file.md) | two keys of one account both paid a file | fixed |
| [M4](M4-next-month-called-paid.md) | next month's file was called paid | fixed |
| [M5](M5-equal-amounts-refused.md) | equal amounts under new references were refused | fixed |
| [M6](M6-paid-after-a-restore.md) | rows were called paid on a ledger that had lost them | fixed |
| [M7](M7-changed-payee-paid-too.md) | a paid row with a changed account was paid too | fixed |
| [M8](M8-stray-quotes.md) | stray quotes swallowed rows | fixed |
| [M9](M9-another-chains-answer.md) | clients acted on another chain's answers | fixed |
| [M10](M10-two-first-deposits.md) | two first deposits made two accounts | fixed |
| [M11](M11-withdrawal-to-nobody.md) | a withdrawal went to an address that nobody can own | fixed |
| [M12](M12-exit-code-invited-a-repeat.md) | an exit code invited a repeat after money had moved | fixed |
| [M13](M13-one-wrong-digit.md) | an address with one wrong digit was accepted | fixed |
| [M14](M14-account-column-ignored.md) | an `account` column in the opening balances was ignored | fixed |
| [M15](M15-stale-order.md) | an order landed after its owner had cancelled all | fixed |
| [M16](M16-stale-books-after-upgrade.md) | trading resumed against stale orders after an upgrade | fixed |
| [N1](N1-sequencers-and-pruning.md) | sequencers could not return to a ledger that had pruned | fixed |
| [N2](N2-rebuilt-challenger.md) | a rebuilt challenger that had once lost staked nothing | fixed |
| [N3](N3-damaged-history-stopped-the-node.md) | a damaged page of history stopped the verifier | fixed |
| [N4](N4-two-sequencers-one-home.md) | two sequencers opened one home | fixed |
| [N5](N5-silent-leader-in-a-snapshot.md) | a leader that fell silent in a snapshot stopped elections | fixed |
| [N6](N6-late-snapshot.md) | a late snapshot erased acknowledged entries | fixed |
| [N7](N7-hasty-validator.md) | a minority could speed up the ledger | fixed |
| [N8](N8-wrong-clocks.md) | a minority could set a block's date | fixed |
| [N9](N9-watcher-gave-up.md) | a watcher exited while the unpruned node was away | fixed |
| [N10](N10-stale-tip.md) | a wiped verifier could answer from before its last answer | fixed |
| [N11](N11-ledger-state-in-every-batch.md) | each batch's file held the whole ledger state | fixed |
| [N12](N12-untested-syncs.md) | no test noticed a missing fsync | fixed |
| [N13](N13-unsynced-log.md) | the sequencers' log trusted what was not on disk | fixed |
| [OP6](OP6-restore-after-a-rotation.md) | after a rotation the documented restore could not post, and `status` said that it worked | fixed |
| [OP7](OP7-rotation-strands-a-sequencer.md) | a rotation of the posting key stranded a restarting sequencer | fixed |
| [OP10](OP10-late-cancel-reported-success.md) | a cancel that came after its upgrade reported success | fixed |
| [OP11](OP11-old-image-after-upgrade.md) | `GetChain` named the old guest image after an upgrade | fixed |
| [OP20](OP20-a-checkpoint-of-the-switch.md) | a node that met the rules' switch on b792e2f might never start again | fixed |
| [OP21](OP21-a-backup-with-a-gap-replaced-the-good-one.md) | a backup with a gap replaced the only good one | fixed |
| [OP22](OP22-a-sequencer-answered-from-blocks-that-the-ledger-had-lost.md) | a sequencer answered from blocks that the ledger had lost | fixed |
| [OP23](OP23-decree-send-misjudged-a-return-of-a-reserve.md) | `decree send` misjudged a decree that only returns a reserve | fixed |
| [OP25](OP25-an-old-decree-did-not-replay.md) | a decree that the last release had enacted did not replay | fixed |
| [OP26](OP26-a-zeroed-file-passed-for-a-later-release.md) | a zeroed file passed for a later release's, and its node never started | fixed |
| [OP27](OP27-a-damaged-backup-replaced-the-good-one.md) | a backup with a damaged file replaced the good one | fixed |
| [OP28](OP28-a-lapsed-forgiveness-called-in-force.md) | `decree send` called a lapsed forgiveness in force, and advised undoing other changes | fixed |
| [OP29](OP29-status-hid-who-had-a-lost-block.md) | `status` hid that a verifier had read a lost block | fixed |
| [OP30](OP30-a-running-sequencer-missed-a-restore.md) | a sequencer that ran through the ledger's restore still answered `posted` | fixed |
| [OP33](OP33-commands-went-by-the-game-of-genesis.md) | three commands went by the genesis's game after a decree had changed it | fixed |
| [OP37](OP37-foreignchunk-was-blind-after-a-restore.md) | `ForeignChunk` was blind after a whole restore | fixed |
| [PA61](PA61-a-mistyped-address-was-paid.md) | an address in lower case with one wrong digit was paid | fixed |
| [PA62](PA62-a-spreadsheet-rewrote-a-reference.md) | `pay` paid twice once a spreadsheet had rewritten a reference | fixed |
| [PA63](PA63-new-invoices-were-refused.md) | `pay` refused whole files of new invoices | fixed |
| [PC1](PC1-voting-while-behind.md) | a node that was still far behind voted | fixed |
| [PC2](PC2-restarts-outlast-the-bound.md) | with no verifier that stays, each liar's bond bought a window | fixed |
| [PC11](PC11-a-failing-sequencer-closed-its-port-at-once.md) | a sequencer that dropped its log reset its clients' connections | fixed |
| [PC12](PC12-a-bond-that-no-verifier-could-lock.md) | a decree set a bond that no verifier could lock | fixed |
| [POST-7](POST-7-a-late-reset-on-starved-cores.md) | a wrong provisional outcome stood for 26 blocks, on starved cores | fixed |
| [READ-4](READ-4-fresh-though-behind.md) | a verifier that was 15 short blocks behind called its answers fresh | fixed |
| [ROOT-6](ROOT-6-richer-liars-won.md) | richer liars made a false root final | fixed |
| [RU10](RU10-a-spare-key-cost-more-than-was-listed.md) | a spare key cost more than the chain and the commands said | fixed |
| [RU80](RU80-the-upgrade-voided-accepted-frames.md) | the upgrade to edition 2 voided accepted frames | fixed |
| [RU81](RU81-a-forced-order-took-stranded-quotes.md) | a forced order took the quotes that a backlog had stranded | fixed |
| [RU83](RU83-an-old-revocation-left-orders-live.md) | a key that was revoked under edition 1 keeps its orders through the upgrade | fixed |
| [RU90](RU90-waived-fees-filled-the-outbox.md) | waived fees filled the outbox for next to nothing | fixed |
| [RU91](RU91-paid-withdrawals-kept-the-outbox-full.md) | paid withdrawals kept the outbox full | fixed |
| [RU20](RU20-starved-cancel-alls-passed-the-step-limit.md) | a frame of starved cancel-alls passed the machine's step limit | fixed |
| [S1](S1-caps-too-high-for-one-verifier.md) | the default caps were too high for one verifier | fixed |
| [SE1](SE1-second-disk-lost-during-catch-up.md) | a false `posted` when a second disk was lost while the first was catching up | fixed |
| [SE2](SE2-false-state-full.md) | the leader's preview foresaw `state_full` for withdrawals that had room | fixed |
| [SE3](SE3-accepting-without-the-posting-key.md) | a sequencer that could not post was ready, and accepted transactions | fixed |
| [SQ3](SQ3-one-user-spends-others-work.md) | one user voided other people's accepted transfers | fixed |
| [SQ116](SQ116-a-lost-payment-is-called-posted-for-seconds.md) | for some seconds after a quick restore, a lost payment was still called posted | fixed |
| [SQ520](SQ520-gateways-could-not-dial-a-new-leader.md) | a leader that gateways could not dial kept the lead | fixed |
| [SQ521](SQ521-a-change-of-leader-hid-part-of-an-outage.md) | a change of leader hid 3 s of an outage of the gateways | fixed |
| [SQ522](SQ522-a-cancel-all-that-expired-starved-the-next.md) | a cancel-all that expired starved the next | fixed |
| [SE10](SE10-dropped-log-beside-a-dead-peer.md) | a sequencer that dropped its log waited for a dead peer | fixed |
| [SE11](SE11-refused-for-a-number-accepted-elsewhere.md) | a node went on refusing a key whose refused number another node had accepted | fixed |
| [SE12](SE12-forgeries-count-as-backlog.md) | bad signatures that waited for their check got everybody refused | fixed |
| [SE20](SE20-a-gap-in-the-provisional-feed.md) | a follower's provisional feed skipped a transaction, with no reset | fixed |
| [SQ1](SQ1-lost-answer-after-a-snapshot.md) | one lost answer after a snapshot wedged a follower | fixed |
| [SQ2](SQ2-disk-from-before-a-wipe.md) | one sequencer's disk from before a wipe overwrote the others' log | fixed |
| [SQ4](SQ4-replays-use-up-a-share.md) | a stranger with no key had a chosen user refused under overload | fixed |
| [SQ6](SQ6-ledger-payment-refused-and-made.md) | a ledger payment was called "not taken", and was made later | fixed |
| [SQ7](SQ7-work-is-not-counted.md) | one key's free work made the leader refuse everybody | fixed |
| [SQ8](SQ8-feed-without-the-ledger.md) | a node that was cut off from the ledger never withdrew a provisional outcome | fixed |
| [SQ9](SQ9-deposed-during-takeover.md) | a leader that was deposed during its takeover stayed leaderless | fixed |
| [SQ10](SQ10-first-to-die-cannot-return.md) | a sequencer could not rejoin once a second had died | fixed |
| [NODE-1](NODE-1-a-renewal-left-no-pledge.md) | renewing a pledge left 400 ms without one | fixed |
| [SQ11](SQ11-torn-write-taken-for-damage.md) | a user's bytes made a torn write look like damage | fixed |
| [SQ12](SQ12-questions-fill-the-room.md) | one client with no key filled the room for `NextSequence` | fixed |
| [TR1](TR1-a-close-cancelled-orders-silently.md) | closing a market cancelled orders with no event | fixed |
| [TR2](TR2-a-cancel-all-passed-the-ceiling.md) | a cancel-all over listed markets passed the ceiling on instructions | fixed |
| [U1](U1-output-replaced-a-key.md) | an output file replaced a private key | fixed |
| [U2](U2-init-deleted-anothers-keys.md) | a failed `init` deleted another's keys | fixed |
| [U3](U3-key-added-again.md) | a key had other rights than `key add` said | fixed |
| [U4](U4-deposit-for-the-wrong-owner.md) | a deposit opened an account for a trading key or a revoked one | fixed |
| [U5](U5-rows-above-the-header.md) | rows above a header were dropped | fixed |
| [U6](U6-secret-in-an-error.md) | a private key was printed | fixed |
| [U7](U7-feed-never-closes.md) | a TypeScript feed's connection outlived it | fixed |
| [U8](U8-one-verifier-counted-twice.md) | the TypeScript client counted one verifier twice | fixed |
| [U9](U9-long-answer-on-slow-line.md) | a long answer never came down a slow line | fixed |
| [U10](U10-backlog-on-slow-line.md) | a backlog never went up a slow line | fixed |
| [U11](U11-stale-verifier-said-revoked.md) | a working key was called absent or revoked | fixed |
| [U12](U12-proof-with-additions.md) | `proof check` passed what it had not proved | fixed |
| [U13](U13-rotation-kept-the-key.md) | a rotation and a decree kept the posting key, and reported success | fixed |
| [U16](U16-output-lost-in-silence.md) | output was lost with exit code 0 | fixed |
| [U17](U17-two-files-one-journal.md) | two payment files shared a journal | fixed |
| [U18](U18-small-untruths.md) | small untruths in the command line | fixed |
| [U19](U19-feed-gives-up-in-outage.md) | a TypeScript feed that began in an outage gave up | fixed |
| [U20](U20-two-statements-one-file.md) | a statement's file held another's rows | fixed |
| [V1](V1-surveys-put-off.md) | a challenger that kept pace lost on the clock, because it had put off its surveys | fixed |
| [V4, OP12](V4-history-kept-the-disk.md) | history did not give the disk back when replay needed it | fixed |
| [V5](V5-snapshots-take-the-cores.md) | a stranger's snapshot requests took the defender's cores | fixed |
| [V6](V6-account-0-filled-the-key-table.md) | account 0 could fill the key table for nothing | fixed |
| [V8](V8-false-snapshot-hangs-a-start.md) | a false snapshot held up a starting verifier for minutes | fixed |
| [V9, U15](V9-a-live-key-hidden.md) | a live key could be hidden from its account's owner | fixed |
| [VE1](VE1-an-old-deposit-denied.md) | an upgraded verifier said that a posted deposit was not posted | fixed |
| [VE2](VE2-batches-out-of-order.md) | a refilled history listed batches out of order | fixed |
| [VE3](VE3-status-misjudged-a-false-root.md) | `status` missed a false final root, or made one up | fixed |
| [VE4](VE4-a-valid-root-shown-as-false.md) | the explorer called a valid root false | fixed |
| [VE5](VE5-the-alarm-ended-the-refill.md) | the `diverged` alarm stopped the refill for good | fixed |
| [VE6](VE6-a-long-stream-was-charged-for-its-framing.md) | a long stream stayed charged for HTTP/2's framing | fixed |
| [VE20](VE20-an-upgrade-forgot-a-false-root.md) | a home of the last release forgot a false final root | fixed |
| [VE21](VE21-a-dispute-left-out-after-a-snapshot-start.md) | after a start from a snapshot, a verifier denied a dispute for good | fixed |
| [VE22](VE22-a-slow-archive-kept-followers-out.md) | one slow validator kept a returning verifier or sequencer out of a pruned ledger | fixed |
| [VE23](VE23-a-restarted-challenger-did-not-say-so.md) | a restored ledger waited for ever for a challenger that was there | fixed |
| [VE24](VE24-an-old-batch-got-the-new-window.md) | `ListBatches` gave an old batch the new game's window | fixed |
| [VE30](VE30-the-scout-was-never-sent-on-a-busy-chain.md) | after a long outage, moves waited for all of its replay | fixed |
| [VE31](VE31-an-answer-outlived-its-batch.md) | a saved split answered for another batch of the same number | fixed |
| [VE32](VE32-images-that-were-damaged-or-half-written.md) | a damaged image stopped a duel, and half-written ones stayed | fixed |
| [VE33](VE33-history-left-no-room-for-an-image.md) | history left no room for an image of a grown state | fixed |
| [K13](K13-alerts-on-a-healthy-cluster.md) | a healthy cluster raised alerts | fixed |
| [LV1](LV1-a-feed-ran-on-across-a-restore.md) | relays and feeds ran on across a restore, and kept voided payments | fixed, within a stated limit |
| [LV2](LV2-an-old-candle-was-told-as-the-latest.md) | a relay told a closed candle as the latest | fixed |
| [LV3](LV3-a-lagging-relay-denied-a-market.md) | a lagging relay denied a new market | fixed, within a stated limit |
| [LV4](LV4-status-gave-a-challenger-history.md) | `status` said that a challenger with no history had all of it | fixed |
| [LV480](LV480-the-fault-tools-missed-what-they-named.md) | The fault tools missed what they named | fixed |
| [READ-8](READ-8-a-book-feed-showed-ended-orders.md) | a book feed that was behind showed ended orders | fixed |
| [DK90](DK90-a-damaged-version-stopped-a-node.md) | a file damaged in its version and elsewhere stopped a node | fixed |
| [EX90](EX90-a-search-left-a-rejection-unhandled.md) | a search left a rejection unhandled | fixed |
| [EX91](EX91-the-explorer-had-dead-ends.md) | the explorer had dead ends | fixed |
| [VE40](VE40-a-new-signing-id-with-a-lost-catalog.md) | `GetChain` paired a new signing id with data from before the restore | fixed |
| [VE41](VE41-the-worst-state-was-undercounted.md) | the worst state left out two regions | fixed |
| [VE50](VE50-a-dated-transaction-denied.md) | a short history denied a dated transaction | fixed |
| [VE59](VE59-an-invented-dispute-passed-the-check.md) | a lender's invented dispute passed the check | fixed |
| [VE51](VE51-waiting-for-a-lost-tip.md) | a verifier waited for a tip that a restore had dropped | fixed |
| [AR2](AR2-files-under-a-mount-point.md) | a node archived into the bare folder of an unmounted disk | fixed |
| [VE34](VE34-reads-hung-on-a-lent-final-state.md) | reads waited without a limit for the final state | fixed |
| [VE35](VE35-a-probe-took-the-duels-memory.md) | a probe took the memory that its duels needed | fixed |
| [VE36](VE36-replay-starved-by-liars-apart.md) | liars who came one by one starved replay | fixed |
| [VE37](VE37-dispute-disk-ignored-the-width.md) | the disk for a dispute ignored the width | fixed |
| [LI1](LI1-a-repeated-listing-said-its-name-was-taken.md) | a repeated listing said that its name was taken | fixed |
| [AP6](AP6-a-request-was-checked-for-ever-at-a-gap.md) | the app checked a request for ever if a gap in history followed its first page | fixed |
| [CL94](CL94-init-suggested-a-window-that-it-refused.md) | `init` suggested a window that it refused | fixed |
| [FR1](FR1-a-roll-call-can-be-one-block-short.md) | a roll call can be one block short | fixed |
| [Flake (a)](flake-a-writes-after-the-stop.md) | a ledger node wrote to its folder after it had unlocked it | fixed |
| [Flake b](flake-b-two-errors-for-one-timeout.md) | `TestAWriteToAVanishedNodeEnds` failed now and then | fixed |
| [Flake (c)](flake-c-a-vote-on-no-disk.md) | a test forbade repeating a vote that no disk remembered | fixed |
| [Flake d](flake-d-fixed-patience-for-many-blocks.md) | tests gave hundreds of blocks one fixed wait | fixed |
| [Flake (e)](flake-e-a-port-that-fetch-refuses.md) | a node could get a port that `fetch` refuses | fixed |
| [Flake f](flake-f-gateways-on-a-stalled-machine.md) | the test of gateways assumed that none is ever slow | fixed |
| [Flake g](flake-g-a-slow-block-shrank-the-next.md) | one slow block changed the test of the byte cap | fixed |
| [Flake h](flake-h-the-last-disk-lacked-the-last-block.md) | tests wiped every disk that held the last block | fixed |
| [Flake i](flake-i-an-image-not-yet-written.md) | two tests took a state before its image was written | fixed |
| [Flake j](flake-j-a-dead-sequencers-last-chunk.md) | `chaos` panicked on a dead sequencer's last chunk | fixed |
| [Flake k](flake-k-a-thin-link-grew-thinner.md) | on busy cores, a test's thin link grew thinner | fixed |
| [Flake l](flake-l-a-liar-with-no-last-move.md) | a test's liar was dealt a last move that it could not make | fixed |
| [Flake m](flake-m-the-wrong-file-took-the-fault.md) | the wrong file took a test's failed sync | fixed |
| [Flake n](flake-n-a-slow-round-passed-for-the-stall.md) | a slow round passed for the stall that a test had arranged | fixed |
| [Flake o](flake-o-elections-in-tests-that-assumed-none.md) | a pause cost a leader in tests that assumed one throughout | fixed |
| [Flake p](flake-p-a-test-dropped-a-restarted-validators-vote.md) | a test dropped a restarted validator's last vote | fixed |
| [PA500](PA500-a-subtotal-with-an-account-was-paid.md) | a subtotal that repeated its account was paid | fixed |
| [PA540](PA540-a-groups-total-was-paid.md) | a group's total was paid if its label had the group's name | fixed |
| [RU540](RU540-an-old-number-revoked-a-new-one-in-silence.md) | revoking an old number ended the key's new one, and said that nothing had changed | fixed |
| [RU541](RU541-a-barred-keys-refusal-named-no-remedy.md) | a barred key's refusal named the wrong cause, and no remedy | fixed |
| [PA501](PA501-a-placeholder-passed-for-an-invoice.md) | a placeholder passed for an invoice's number | fixed |
| [RU500](RU500-a-key-outlived-one-of-its-numbers.md) | a key that was added twice outlived its revocation by number | fixed |
| [PA502](PA502-a-shortened-month-was-paid-again.md) | a row was paid again once a spreadsheet had shortened its month | fixed |
| [ER500](ER500-a-second-restore-dropped-revocations.md) | a second restore dropped the revocations that the first had carried | fixed |
| [ER501](ER501-a-restore-forgot-the-last-backup.md) | after a restore, `act` forgot the last backup | fixed |
| [ER502](ER502-configure-dropped-a-units-settings.md) | `configure` dropped a unit's settings | fixed |
| [SQ500](SQ500-the-last-words-cut-off-requests.md) | a stopped node's last words ended by cutting off requests | fixed |
| [SQ760](SQ760-a-wrong-clock-hid-an-outage.md) | a sequencer's wrong clock hid an outage | fixed |
| [LE761](LE761-short-stops-added-up-and-halted-the-ledger.md) | short stops added up, and halted the ledger | fixed |
| [LE770](LE770-votes-on-either-side-of-a-threshold.md) | votes on either side of a threshold halted the ledger | fixed |
| [ER762](ER762-a-stale-folder-brought-back-a-posting-key.md) | a stale `cluster/` brought back a stolen posting key | fixed |
| [UP763](UP763-a-validator-a-block-behind-would-not-finish.md) | a validator that was a block behind would not finish one | fixed |
| [CL720](CL720-an-unconfirmed-cancel-passed-for-done.md) | TypeScript and Python called an unconfirmed cancel done | fixed |
| [EX720](EX720-a-lost-transaction-was-said-to-be-coming.md) | the explorer said that a lost transaction would appear | fixed |
| [CL721](CL721-an-earlier-client-called-a-lost-withdrawal-paid.md) | a client of 0.3.0 called a lost withdrawal paid | fixed |
| [RU950](RU950-a-plans-summary-hid-its-powers.md) | a plan's summary told only of its payments | fixed |
| [RU951](RU951-an-approval-outlasted-its-forced-revocation.md) | an approval on its way outlasted its forced revocation | fixed |
| [RU720](RU720-a-revocation-by-number-missed-a-held-addition.md) | a revocation by number missed an addition that was on its way | fixed |
| [PA720](PA720-a-groups-total-was-paid-in-other-layouts.md) | a group's total was paid in other layouts | fixed |
| [PA790](PA790-a-long-number-counted-as-no-reference.md) | a long number counted as no reference beside a total | fixed |
| [PA791](PA791-a-word-put-every-date-in-doubt.md) | one payment under a word put every date in doubt | fixed |
| [ER764](ER764-a-drafter-whose-clock-was-ahead.md) | a drafter whose clock was ahead can sign no other act | fixed |
| [SQ940](SQ940-a-crowd-that-gave-up-kept-a-sequencer-at-zero.md) | a crowd that gave up and connected again kept a sequencer at zero | fixed |
| [SQ941](SQ941-cancels-were-refused-while-takers-traded.md) | under overload, cancels were refused while takers traded | fixed |
| [SQ950](SQ950-load-alone-could-cause-a-miss.md) | load alone could cause a miss, and receipts gave outcomes while one was likely | fixed |
| [SQ860](SQ860-an-abandoned-log-is-searched-entry-by-entry.md) | an abandoned log is searched entry by entry, so its node rejoins slowly | fixed |
| [SQ870](SQ870-a-paid-number-showed-as-unspent.md) | a payment that was made could be refused as `REVOKED_KEY` | fixed |
| [SQ871](SQ871-seals-outlived-a-replaced-key.md) | whoever had held a sequencer's key could make vouchers after it was replaced | fixed |
| [SQ800](SQ800-a-near-deadline-reversed-fills.md) | anybody could reverse others' provisional fills with a deadline of the next block | fixed |
| [SQ767](SQ767-two-branches-shared-a-term.md) | two branches shared a Raft term, and a payment in no block was called posted | fixed |
| [GM766](GM766-tidewells-load-counted-as-heavy.md) | Tidewell's own load counted as heavy, so a dispute made gaps in history | fixed |
| [PA769](PA769-a-paid-file-was-refused-for-a-sum.md) | a file that an earlier release had paid was refused for a sum | fixed |
| [SQ768](SQ768-a-lost-logs-chunk-voided-a-new-transaction.md) | a lost log's chunk voids a transaction that the new log accepted | fixed |
| [SQ765](SQ765-a-clock-that-was-ahead-revived-an-old-log.md) | a clock that was once ahead let an abandoned log win | fixed |
| [ER114](ER114-homes-that-predate-the-chain.md) | Homes that were copied before the chain began can found it again | fixed |

## Reported, and not in this code

These were found in release b792e2f or foreseen from a design.

| id | the test that shows it is not there |
| --- | --- |
| D3 | `game.TestABrakeTakesNoSlotFromTheCrowdThatHoldsAWindowOpen` |
| D2 | `ledger.TestAProposerCannotMoveAChunkThatVotersHaveNotSeen` |
| D6 | `replay.TestEveryJudgeAgreesOnHostileChains`, `ledger.TestEdition0TakesNoNewEncodingsAndTagsNoHeights` |
| D7 | `verifier.TestAVerifierWinsADuelWhileItsReplayIsFarBehind`, `TestARestartedVerifierBrakesBeforeItHasFollowedABlock` |
| D9 | `game.TestBackingsFromBeforeAndAfterTheParentsDecisionShareOneWindow`, `TestALateEntryIsOnlyALinkUntilItsForkReopens`, `TestALinkSentInOvertimeCausesNoDeal` |
| D10, D24 | `ledger.TestAnyBlockThatIsValidRuns`, `TestAReserveComesBackOnlyUnderABondThatCoversIt` |
| D14, D20 | `replay.TestEveryJudgeAgreesOnHostileChains` |
| D15 | the same, and `e2e.TestAForcedOrderOutlastsItsWaitInTheInbox` |
| D18 | `sequencer.TestAGatewayThatLosesAnswersAndLeadersRefusesNothingThatItPassedOn`; not with a brake, or a ring of tickets that wraps |
| D22 | `sequencer.TestWhatWasAcceptedOutlastsALongPause`; not for a stop by backlog, or a lowered floor |
| D25 | `replay.TestEveryJudgeAgreesOnHostileChains`; not across a change of leader |
| K6 | the same test asserts the ceiling for each frame that it emulates; argued, and not proved |
| O1 | `gateway.TestACrowdThatIgnoresAdviceReconnectsSlowlyWhileTheLedgerIsAway`; the whole storm is a `chaos` fault that CI does not run |
| O2 | `TestARequestThatIsStuckIsAnsweredUnknown`, `intake.TestAdviceGrowsWithTheCrowdAndSpreadsIt` |
| O3 | `sequencer.TestAStoppingNodeAnswersWhatItHasTaken` |
| O4 | `sequencer.TestOnlyATrueGapIsRefused` |
| O5 | `exchange.TestASweepDoesNotStarveTheCancelsSignedWithIt` |
| O6 | `verifier.TestAChallengerThatCouldNotDuelSaysSoAtItsStart`; not run at 30 million accounts |
| OP4 | `verifier.TestAnEmptyDiskAsksItsSourceAgainOnALedgerThatPrunes` |
| OP5 | `sequencer.TestClientsAreToldWhenTwoDisksAreLost` |
| OP9, V7 | `verifier.TestShortHistoryNeverPassesForNothing` |
| V10 | `verifier.TestAMissingStateFileDoesNotCostHistory` |

Not yet tried: K14 (runs that the audit cannot judge).
