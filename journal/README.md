# Journal

One entry for each design decision: the problem, what was tried, with its numbers, and why one option won. Figures are those of their day,
and [the manual](../docs/README.md) has the current ones. Entries use [the code's words](../docs/glossary.md#names-in-commands-settings-and-code), such as duel for a bisection game. [Each bug](bugs/README.md) has an entry of its own, and so has [each check of the promises](promise-checks/README.md).

The developers, testers and reviewers in these entries are all models, and "by hand" means without a script. "The brief" is Tidewell's requirements: [its load](../docs/how-it-works.md), and [the five main promises](../docs/watchers/promises.md).

| area | entry | question |
| --- | --- | --- |
| disputes | [dispute-designs](dispute-designs.md) | Which of four games keeps a fixed bound in 200 slots a block? |
| | [open-game](open-game.md) | How did ranked duels fail, who should pack the moves, and what did attacking the new game find? |
| | [open-game-liars](open-game-liars.md) | How do the liars and the referee play the open game? |
| | [open-game-cluster](open-game-cluster.md) | How did each attack on the open game go on a real cluster? |
| | [old-chains](old-chains.md) | How does a chain leave the ranked game, whole chunks and edition 0 at once? |
| | [old-rules](old-rules.md) | How do the ranked game and edition 0 differ from today's rules? |
| | [outbox](outbox.md) | Does a week need more than 12 withdrawals a second, and what does it cost to fill their room? |
| | [long-window](long-window.md) | Which game lets one verifier be cut off for 3 days of a 7-day window, and still ends? |
| | [second-reading-game](second-reading-game.md) | Did holds, deeds, scouts or the changed drill let anything through? |
| | [forfeits](forfeits.md) | Who can be paid from a liar's stake, if any winner may be its ally? |
| | [brake](brake.md) | How can caps be higher than a verifier could replay at their worst? |
| | [edition-4-caps](edition-4-caps.md) | Which caps can 8 and 16 cores defend under edition 4? |
| | [challenger](challenger.md) | How is a challenger made a step function, with a standby that needs no roles? |
| | [dispute-game](dispute-game.md) | What changed when the game got money and a pool, and can its simulator be trusted? |
| | [dispute-cluster](dispute-cluster.md) | How did attacks go on a real cluster, and why did one win? |
| | [dispute-starved](dispute-starved.md) | What does a verifier do first when it is short of processor time? |
| | [machine-and-image](machine-and-image.md) | How does one Go source run both natively and one step at a time? |
| | [trace-witnesses](trace-witnesses.md) | How does a verifier answer 511 duels at once? |
| | [safety-left](safety-left.md) | How many blocks of safety are left during a duel? |
| | [independent-reading](independent-reading.md) | What did a reader who wrote none of the protocol break? |
| | [second-reading](second-reading.md) | What broke, and what held, when references, the brake and the open game were attacked by a second reader? |
| | [third-reading](third-reading.md) | What broke, and what held, when a third reader attacked the open game as built? |
| | [fourth-reading](fourth-reading.md) | Which stated bounds gave way when a fourth reader attacked the game with its longer clock? |
| | [floor](floor.md) | How did the floor get from 300,000 to 425,000, and what do the drills show? |
| | [drill](drill.md) | How can liars with no engine cost a verifier the most, and which caps bear that? |
| | [million](million.md) | What kept one challenger from passing the drill at higher caps? |
| | [snipes](snipes.md) | Why did an honest challenger lose at the default caps, and which caps pass now? |
| | [slower-blocks](slower-blocks.md) | Can someone who did not write the engine build a slower block than the drill's? |
| | [against-the-new-scout](against-the-new-scout.md) | Do the merged rules, the lean thread and the exact witness keep every root, and what is slowest now? |
| | [against-edition-4s-prices](against-edition-4s-prices.md) | What did a search find against edition 4's prices, and what stands in the way of two million a second? |
| | [edition-4-prices](edition-4-prices.md) | What does edition 4 charge a block for each step, why with one meter, and what bounds a frame? |
| exchange | [exchange-cells](exchange-cells.md) | How are accounts and books laid out in 64-byte cells? |
| | [references](references.md) | How does the chain refuse a repeated invoice, in bounded work and state? |
| | [listings](listings.md) | Where do thousands of markets and assets live, at no cost while idle? |
| | [edition-1](edition-1.md) | How do the rules know the height, with no clock in the state? |
| | [editions](editions.md) | How does a new edition avoid a third set of branches, and what did losing speculation cost? |
| | [one package of rules](one-package-of-rules.md) | How do the editions share their source, and keep their roots? |
| | [turns](turns.md) | How can a rule bound the worst block, so that it shrinks with cores? |
| | [grants](grants.md) | What bounds a stolen trading key, and how do 65,535 orders end in one step? |
| | [ended-orders](ended-orders.md) | Who removes orders that can no longer trade, and how are they found? |
| | [order-types-and-fees](order-types-and-fees.md) | How do fees round, and what do fill-or-kill, a market order and a dead man's switch mean? |
| | [cancels](cancels.md) | How is a cancel sent with no read, and what does a maker need to know of its orders? |
| | [second-reading-cancels](second-reading-cancels.md) | Can the room for cancels be abused, or a transaction that makes way still run? |
| | [own-books](own-books.md) | What do a book for each market and the move of a running chain cost? |
| | [young-keys](young-keys.md) | How do signature checks stay beside execution when keys are new? |
| | [work-units](work-units.md) | How is an operation's cost counted? |
| | [hostile-operator](hostile-operator.md) | Which caps stop an operator from outrunning a verifier? |
| | [state-limits](state-limits.md) | What can still be made to grow for nothing, and how far? |
| | [rules-upgrades](rules-upgrades.md) | How does one release replay a chain through a change of rules? |
| ledger | [ledger-engine](ledger-engine.md) | Why CometBFT's consensus, without its node? |
| | [eras](eras.md) | How does one proof serve a restore and a change of validators, and why does nothing lost count again? |
| | [handovers](handovers.md) | How do clients and nodes learn of new validators, and of a restore? |
| | [account-numbers](account-numbers.md) | How can a restore avoid every lost account's number, when nothing remembers them? |
| | [acts](acts.md) | How does a node pass from era to era, and how is a stopped ledger restarted with one command for each validator? |
| | [ledger-state-machine](ledger-state-machine.md) | How are blocks, chunks and the inbox kept cheap and bounded? |
| | [data-path](data-path.md) | How do blocks name their data, and what was the rival? |
| | [light-load](light-load.md) | What does the data path cost at 40,000 a second, over three sites and with 200 readers? |
| | [absent-proposers](absent-proposers.md) | How is a proposer that has just gone not waited for? |
| | [ledger-old-disk](ledger-old-disk.md) | When may a validator that may have forgotten its votes sign again? |
| sequencer | [sequencer-log](sequencer-log.md) | What do the sequencers replicate, and where is it stored? |
| | [fast-leader](fast-leader.md) | What were the leader's bottlenecks up to a million, and why does it still run the rules twice? |
| | [new-leader](new-leader.md) | Why did a new or cold leader refuse, and what does a light load cost? |
| | [the-wait](the-wait.md) | Where does the wait for `accepted` go, and when does a leader make turns? |
| | [gateways](gateways.md) | How does admission grow with machines, and what overload fed itself? |
| | [clock](clock.md) | How does a leader know a frame's tags before a block has it? |
| | [vouchers](vouchers.md) | Who checks a gateway's signatures, if not the leader? |
| | [spreading-clients](spreading-clients.md) | How does a busy node pass clients on, and why did one hot account stop the cluster? |
| | [staged-leader](staged-leader.md) | What does a leader gain if its serial thread runs only the rules? |
| | [leader-tail](leader-tail.md) | What did answers wait for inside the leader, and how do followers keep up? |
| | [cold-start](cold-start.md) | Why was a load's first second slow, and what is left of the tail? |
| | [leader-with-turns](leader-with-turns.md) | How does a leader choose turns on several cores? |
| | [log-id](log-id.md) | When must the log take a new id, so that `posted` is never false? |
| | [fence](fence.md) | How does a new log shut out a lost one's chunks, and outrank it with no clock? |
| | [backlog-and-the-ledger](backlog-and-the-ledger.md) | When must the leader accept less than four blocks ahead? |
| | [storm](storm.md) | How are retries and reconnections kept from feeding an overload? |
| | [room-for-cancels](room-for-cancels.md) | How does a cancel get through an overload without opening a way round it, and who goes first among light keys? |
| | [an-hour](an-hour.md) | Does memory stay flat for an hour, and is three a second as prompt? |
| | [borrowed-state](borrowed-state.md) | How does a sequencer that is far behind catch up, if it runs blocks little faster than they come? |
| | [sequencer-old-disk](sequencer-old-disk.md) | How does Raft stay safe on an empty or old disk? |
| verifier | [verifier-stages](verifier-stages.md) | How do moves avoid waiting behind replay and reads? |
| | [relays](relays.md) | How do many readers get a live view, and why not through centrifuge? |
| | [live-trading](live-trading.md) | How does one socket take orders and tell of fills at once, and resume on any relay? |
| | [one-follower](one-follower.md) | How do all nodes start and follow the ledger in one way, and come back from damage? |
| | [split-verifier](split-verifier.md) | How are readers kept from a challenger, with no released script broken? |
| | [market-data](market-data.md) | How do candles, orders and feeds stay cheap at any age, and what limits reads? |
| | [whole-history](whole-history.md) | How is history kept whole, or known to be short? |
| | [replay-engine](replay-engine.md) | How does one journal serve restarts, proofs and disputes? |
| | [waves](waves.md) | What do the journal, the survey and a duel cost at a million a second? |
| | [lanes](lanes.md) | How do markets run on separate cores, with the result of running in order? |
| | [marks](marks.md) | How do keys and accounts run on separate cores too, and what does a wrong guess cost? |
| | [state-images](state-images.md) | How do a move, a restart and memory stay the same at any window? |
| | [replay-pipeline](replay-pipeline.md) | Why had replay gained nothing, and how are its cores given out? |
| | [rules-thread](rules-thread.md) | How much of replay's lost speed can one core win back? |
| | [lean-thread](lean-thread.md) | How does one thread bear makers that no operation names, and what does it cost? |
| | [flat-cells](flat-cells.md) | What took a quarter off that thread, and why did it not reach 400 ns? |
| | [second-reading-one-thread](second-reading-one-thread.md) | Did the lean thread, the clock and the prices change an edition, or keep a challenger from playing? |
| | [one-state](one-state.md) | How does a verifier keep four states in the memory of one? |
| | [exchange-execution](exchange-execution.md) | What is left to gain in the one thread that executes? |
| | [signature-checks](signature-checks.md) | How cheap can a signature check be, with IFMA and without? |
| | [ledger-archive](ledger-archive.md) | Where do a year's blocks go, and how does a node find the right ones in a store that it does not trust? |
| | [proxies](proxies.md) | How does a move get past a rate limit, and when is a store's error damage? |
| | [old-history](old-history.md) | How is a year of history indexed, and given to a new verifier? |
| | [history-store](history-store.md) | Why is history a log, and not a key-value store? |
| users | [client-failover](client-failover.md) | What does the Go client do when nodes or other programs get in its way? |
| | [clients-that-tell-the-truth](clients-that-tell-the-truth.md) | How does a client know which chain answered, and whose transaction ran? |
| | [fast withdrawals](fast-withdrawals.md) | How does a payee get its money in seconds, when escrow pays only under a final root? |
| | [leaving](leaving.md) | How does one command take an account out with only the ledger? |
| | [typescript-client](typescript-client.md) | How does one client serve Node and browsers? |
| | [python-client](python-client.md) | How does one client serve asyncio and blocking programs, and where was it slow? |
| | [paying-once](paying-once.md) | How is each row of a file paid once, whatever happens to the run? |
| | [one rule for doubts](pay-doubts.md) | Should `pay` ask about every equal payment, in place of its guesses? |
| | [aliases](aliases.md) | How do the rules refuse a second spelling, and how does `pay` ask about one row? |
| | [invoices](invoices.md) | What is one invoice, in all five programs? |
| | [end-states](end-states.md) | How does an owner end keys and grants, whatever has happened since it looked? |
| | [spending-controls](spending-controls.md) | How do two keys agree on a whole file, once, when a transaction has one signature? |
| | [earmarks](earmarks.md) | How can money wait for a delivery, and be listed by its payee, with no more memory for a challenger? |
| | [earmark-commands](earmark-commands.md) | How does a repeated command release only once, and `pay` tell an earmark from a payment? |
| | [phone-app](phone-app.md) | How does a phone pay once through reloads, and outlive its own loss? |
| | [explorer](explorer.md) | How are 200 rivals shown at a glance? |
| | [phone-trading](phone-trading.md) | Where does a phone's book come from, and who writes its statement? |
| | [changing-nodes](changing-nodes.md) | How is the number of sequencers changed, with nothing accepted lost? |
| | [stalls](stalls.md) | What does a node do when a write never returns? |
| | [operating](operating.md) | How is a cluster founded, and its certificates trusted? |
| all nodes | [client-budget](client-budget.md) | How is what a stranger can cost a node bounded, without handing it the whole bound? |
| testing | [audit-design](audit-design.md) | How is a run judged from outside, against each promise? |
| | [one-model](one-model.md) | How do the audit and the checker share one model, and which verdicts could not fail? |
| | [what-broke](what-broke.md) | What broke under faults? |
| | [users-again](users-again.md) | Which known faults came back when tried again as a user? |
| | [failed-before](failed-before.md) | Does each known fault have a test that fails without its fix? |
| | [fixes-after-80eb7e1](fixes-after-80eb7e1.md) | What did these fixes cost, who has tried them, and which leads are left? |
| | [leftovers](leftovers.md) | What did earlier fixes leave over, and where does each stand? |
| | [faults-elsewhere](faults-elsewhere.md) | Which faults have broken other systems, and which test covers each here? |
| | [cheats](cheats.md) | What did validators that lie, and an operator's bad frames, break? |
| | [flaky-tests](flaky-tests.md) | Why did CI never pass in one piece? |
| | [test-queue](test-queue.md) | What does each test cost, and how many can CI run at once? |
| | [closing-check](closing-check.md) | Did release 0.2.0 keep each promise under faults and load? |
| code | [design-review](design-review.md) | Which warnings hid a fault, and what was written twice? |
| | [style-review](style-review.md) | What did a newcomer trip over, in the manual and the code? |
| | [switches](switches.md) | Which options are off by default, and where does the code say why? |
| | [manual](manual.md) | How does the manual use the field's words, while commands keep their names? |
| | [one-list](one-list.md) | Where did the manual contradict itself, and which statement held? |
| speed | [baseline](baseline.md) | Which commit is speed measured against? |
| | [where-the-time-goes](where-the-time-goes.md) | What limits the main job at full size, and what does the leader wait for? |
| | [figures-b792e2f](figures-b792e2f.md) | What did the release before 0.2.0 measure? |
| | [figures-0.2.0](figures-0.2.0.md) | What did release 0.2.0 measure? |
| | [cost-of-0.4.0](cost-of-0.4.0.md) | How much slower is release 0.4.0 than 0.3.0, and which fixes made it so? |
| | [cluster-speed](cluster-speed.md) | Where was the cluster's bottleneck, after each fix? |
| | [million-cluster](million-cluster.md) | What gave way on separate machines on the way to a million a second? |
| | [final-runs](final-runs.md) | What did the released code hold on separate machines, and what gave way? |
| | [whole-cluster](whole-cluster.md) | Does a cluster hold its named caps, with kills, liars and one challenger? |
| | [brief-day](brief-day.md) | How did a day of faults, the ceiling and 50 verifiers go on separate machines? |
| | [separate-machines](separate-machines.md) | What gave way over three sites, on thin links and in crowds, and why does every socket ask for BBR? |
| | [thirty-million](thirty-million.md) | What do 30 million accounts and 20,000 connections cost a cluster? |
| | [load-generator](load-generator.md) | How does a load keep its schedule and account for every request? |
| | [load-traffic](load-traffic.md) | How is traffic made that succeeds, and signed cheaply? |
