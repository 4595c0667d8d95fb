# SQ102: A stolen gateway key could void others' posted payments

Status: fixed

**Found by** a model reader of the manual, which admitted it, on 80eb7e1.

**How it showed.** The leader accepted a forgery from a gateway's key. Verifiers skipped its frame, honest payments included, while the
sequencers ran it.

**Cause.** The leader took a gateway's word for the signature, its challenge, and the key and nonce in the bytes.

**Fix.** The leader works all of those out again. Giving each gateway frames of its own would have spared the others' payments, but a
forgery would still take its victim's nonce, and every sequencer would have had to check the posted frames.

**Cost.** The leader checks every signature that comes through a gateway. A gateway's core checks 220,000 a second or more, so that is
about a fifth of a core at 40,000, and over four at a million, where the leader's cores were already the limit. The runs on separate
machines were not repeated. `trust_gateways` brings back the old speed and the old risk.

**Test.** `sequencer.TestAGatewaysForgeriesVoidNobodysPayment`.
