# Flake f: the test of gateways assumed that none is ever slow

Status: fixed

- **How it showed.** On a machine so busy that the ledger made 12 blocks in half a minute, `TestGatewaysJoinARunningClusterAndMayAllBeLost` found that sequencers had checked 1,081 signatures, where it wanted none.
- **Cause.** The test was wrong. A client leaves a node that is silent for seconds, as it must, and goes on to a sequencer. That this is what happened is from reading: the client keeps no log.
- **Fix.** Its one assertion held two facts, and each is now tested apart. That sequencers check nothing that came through a gateway is tested with a client that knows only gateways. That a client prefers a gateway is tested on a clock that cannot stall.
- **Test.** That one, and `client.TestAClientStaysWithAGatewayThatAnswers`, which fails if the client draws from all nodes alike.
- **Cost.** None. The product is unchanged.

Second reading: the old test was wrong, since a client may leave a silent node after 1 s. The two together are as strict, but for one thing: the choice of a gateway is now tested against mocks, and not real nodes. The client's test fails both when all nodes are drawn alike and when sequencers come first.
