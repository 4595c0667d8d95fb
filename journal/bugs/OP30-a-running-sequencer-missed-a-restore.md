# OP30: a sequencer that ran through the ledger's restore still answered `posted`

Status: fixed

**How it showed.** Found by reading, and reproduced by the developer. The ledger went back 160 blocks under running sequencers. They accepted new work for 10 s,
and called a lost payment `posted` until the ledger passed their last block, which stopped them. A ledger that waits for its verifiers would not do that for hours.

**Cause.** OP22's fix checks a checkpoint or a log against the ledger. A head that came in a signed block was never doubted, and the ledger client's tip only rises.

**Fix.** After two block times with no block, the view asks the ledger nodes for their heights. If all that answer lack its head, or a quorum does, the node refuses everything and shows no mark.
A leader also ends its session, which closes its peers and gateways. All this ends if the block turns up, so it needs no proof, which a ledger that stands still could not give.

No node can know of a loss before a restored ledger node answers it, and it asks only once no block has come for two block times. With 2 s blocks and an instant restore, all had closed within 5 s. Refusing in every halt would narrow that, but would withhold true answers whenever the ledger is merely down.

**Failed attempt.** A tester of the fix found three gaps. Heights alone were compared, so all reopened when the new history reached the lost one's height, and a lost payment was `USED`. The state's hash must now match.
`Status` also showed the lost mark on a gateway, and on a node that had restarted. With no leader it now shows only a mark whose chunk the node has found on the ledger.

**Test.** `sequencer.TestSequencersLeftRunningVouchForNothingThatTheLedgerLacks` and `posted.TestAHeadIsOrphanedWhileTheLedgerNodesThatAnswerLackIt`.

**Cost.** A follower that reaches only ledger nodes which are behind it no longer passes transactions on. In a halt, each sequencer asks each ledger node once more a second.

Second reading, of the first fix: running sequencers closed within 6 s of a restore. Eight power cuts of the ledger under load, four with a restored node answering first, lost none of 2,300 transactions.

Second reading, of the present fix: sequencers and a gateway stayed closed, with no mark, when another history reached the lost height. Plain halts closed none, also with ledger nodes of b792e2f, and the true disks opened them again.
