# SQ871: whoever had held a sequencer's key could make vouchers after it was replaced

Status: fixed, and in no release

**Found by** a model that read [the vouchers](../vouchers.md), and did not write them.

**Cause.** Any sequencer's key can fetch every seal, and a seal followed only from its node's key and the signing id. So the other nodes' seals outlived
the replacement of a stolen key. With a gateway's key too, the thief could still void frames of others' payments.

**Fix.** A seal also follows from the set of the sequencers' keys. A node takes a peer's only if they list the same set, or the first to restart
would keep its peers' old seals, and never learn the new ones.

**Cost.** While the lists differ, the leader itself checks what the nodes with the other list have vouched for.

**What is left,** by argument. A voucher does not cover the public key, only its number. So it is wrong if that number comes to mean another key under the same
signing id and members. That takes a loss of blocks that nobody declares, or a key that was added by a forgery and vouched for before the states are rebuilt.
Whoever kept such a voucher also needs a gateway's key.

**Test.** `vouch.TestNoSealThatAReplacedKeyCouldFetchIsHonoured`.
