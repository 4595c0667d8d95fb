# CL112: A lying ledger node that is listed under two names can be believed

Status: partly fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** listed as `127.0.0.1` and `localhost`, one liar made `balance --ledger` print its own figure, though three honest nodes were listed.
- **Cause:** nodes are told apart by their URLs.
- **First fix:** one more equal answer for each entry beyond the number of validators. A second name in another node's place still counted twice.
- **Fix:** a node signs its answer, the request and the caller's challenge. The Go client and the app count validators' keys. The TypeScript and Python libraries ask no ledger node.
- **Cost:** a signature and a check for each such call. Unsigned answers, as earlier releases give, need a quorum of nodes. So do all in the app once most founders have left, since it knows only their keys.
- **Failed first:** a challenge in the URL, which needs no leave from a browser. Released nodes refuse any unknown parameter. Mocks passed, and the test on real nodes found it.
- **Tests:** `ledgerclient.TestALiarWhoseSecondNameReplacesAnotherNodeIsOutvoted`, whose honest mocks now sign, and `TestAThirdOfTheValidatorsAreBelievedByTheirSignatures`.

- **Third fix:** no node of an earlier release can run a chain that was founded in edition 3. There the Go client takes unsigned answers only from its whole list (`TestALiarWithAQuorumOfNamesIsOutvoted`). So a proxy that drops the headers now leaves it no fault to bear.

## What is left

On an older chain a liar can pass for an earlier release, so one with a quorum of names is believed (`TestALiarWithAQuorumOfNamesIsOutvotedOnAChainOfAnEarlierRelease`, expected to fail). A client that starts from the genesis has no proof of the present edition.
The app still takes a quorum of names on any chain, since it does not learn new validators' keys.
The nodes' own counts, of who has pruned a block, of the pace, of heartbeats and of a standby's stakes, still go by names.

Second reading: new and released commands read balances before, during and after an upgrade of five real nodes. A short list is [LE261](LE261-a-short-list-of-released-nodes-bears-no-fault.md).
