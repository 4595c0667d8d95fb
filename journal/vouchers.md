# Vouchers

## The problem

A gateway is not trusted, since one forgery voids a frame of others' transactions ([SQ102](bugs/SQ102-a-stolen-gateway-key-voided-posted-payments.md)).
So the leader checked every signature again. At 400,000 a second that was [4 of its 6 cores](where-the-time-goes.md), and each follower had
over five idle. `trust_gateways` bought the cores back with the old risk.

## Who checks

These were weighed on paper, and only the last was built.

| option | trouble |
| --- | --- |
| a new role, the checker, between gateways and the leader | More machines, keys and alerts, while followers idle. All the trouble of the next row too. |
| gateways send jobs through followers, which pass them on | Jobs that take two paths overtake each other, and wait in the leader's slow parking. A job that a paused follower holds may yet be ordered, so sending it again turns refusals into `unknown`. |
| the gateway proves the keys' part of the sum, against a secret multiple of each key | The trusted work would fall by about two thirds, but the gateway's would double, each key needs a scalar multiplication first, and it is new cryptography. |
| **a follower gives the gateway a voucher, and the gateway goes to the leader as before** | One more round trip, and each transaction is sent twice. |

Asking has no effect, so a gateway can ask a second follower after 10 ms, and the order of jobs, their answers and failover are all as they were.

| choice | what lost, and why |
| --- | --- |
| an HMAC for each job, under a secret that only sequencers can fetch | A signature costs 50 µs to test, so it would have to cover a batch, and jobs are sent again one by one. GMAC is quicker, but its random nonces last for 2^32 jobs, or a few hours. |
| the secret follows from the node's key and the signing id | A random one needs its peers to notice each restart. The posting key is shared already, but can be rotated on one node at a time. |
| a voucher says nothing of revocations | It then stays true, and a follower needs only a table that grows, with no lock. The leader looks them up, as it did. |
| a follower says only that a batch has a forgery | A search costs up to 30 times a check. The gateway searches, and then checks first for a second. |
| the follower's check stands for the gateway's own | Two checks in a row cost twice the wait. The gateway only hashes, and finds each R's x, which is quick to test. |
