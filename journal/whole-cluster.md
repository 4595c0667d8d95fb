# The whole cluster at the named caps

## The question

Does a whole cluster serve 400,000 a second at the `400k` caps, and a million at `1m`, with p99 to `posted` within 3 s and under 0.1% refused,
while nodes are killed and one challenger removes 200 false roots? And does one hot account still stop it?

One machine of 32 cores cannot say. At a million, three sequencers take about 18 cores, the gateways 8, a challenger, a verifier and the liars 20 or more, and the load 6.
Nor can it show the wait for `accepted` when the nodes do not share a disk.

The smallest cluster that can has 17 machines and 90 cores: five ledger nodes of 2 cores, three sequencers of 8, four gateways of 4, and 8 each for the challenger, a verifier that serves reads, the liars and two loads.
