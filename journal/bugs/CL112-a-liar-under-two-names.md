# CL112: A lying ledger node that is listed under two names can be believed

Status: partly fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** listed as `127.0.0.1` and `localhost`, one liar made `balance --ledger` print its own figure, though three honest nodes were listed.
- **Cause:** nodes are told apart by their URLs.
- **Fix:** the light client wants one more equal answer for each entry beyond the number of validators, up to a quorum.
- **Cost:** with such a list, more nodes must be up.
- **Tests:** `ledgerclient.TestALiarUnderTwoNamesIsOutvoted`.

## What is left

A second name that takes another node's place in the list still counts twice (`TestALiarWhoseSecondNameReplacesAnotherNodeIsOutvoted`), and so does any in the nodes' own counts of who has pruned a block.
Comparing IP addresses would refuse clusters on one machine, and miss a proxy. Validators would have to sign these answers.
