# UP87: a half-signed act kept its signers from finishing a block

Status: fixed

**How it showed.** The checker's scenario `lost-key` broke RESTORE-4 at 15a65b8. Of four validators, two signed an act. The third had precommitted to block 91, so it refused and asked for `act --finish 91`. All four took that command, and no block came. Earlier runs had not met that order of signers.

**Cause.** A key that has voted for an act never signs in the old era again, since the act may be completed without its knowledge. `--finish` did not look at that, and the refusal's advice assumed that nobody had signed yet.

| option | why not |
| --- | --- |
| `--finish` releases a signer | The act could still gather a quorum, and drop the block that its signers had since decided. |
| it releases one that has not voted in the new era | Sound for five validators, but not for seven with a key replaced. Two honest signers, the new key and two liars make the new era's first block. The released one, two more and the same liars decide the old one. |
| the refuser signs once enough others vouch that the block was never decided | Allowing for liars, that takes three of five or five of seven. With two signers and two refusers, neither side can prove anything. |
| every owner runs the command twice, first to say that it can sign | Sound, but the file must then visit each machine in turn, twice. |
| **the first signature is an offer, and the node does the second pass** | |

**Fix.** On an act that loses nothing, the command signs an *offer*: a vote for a stand-in that names the act and can open no era. The node is held just as before. It casts its real vote once it has offers or votes from enough keys, which it gathers as it did votes.
`--finish` takes an offer back, since no vote has left the home, and returns to any earlier pledge. It refuses where a vote has been cast. A validator that cannot sign an act that already has enough is told just to start.

The rule that makes acts safe is unchanged: a vote binds for ever. Lossy acts, new keys and `--all` vote at once, as before.

**Tests.** `validator.TestABlockIsFinishedThoughAnActWasHalfSigned` has the checker's order of signers, and fails if the command votes at once. It replaces a test that called `Sign` itself. `TestAVoteThatIsCastCannotBeTakenBack`.

**Cost.** Each signer that the act needs must be started, or run the command again on a file with enough offers. Before, one that the act removes could sign and stay away.
