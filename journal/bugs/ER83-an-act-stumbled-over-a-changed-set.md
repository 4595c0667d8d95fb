# ER83: an act stumbled over nodes that had joined or left

Status: fixed

**How it showed.** The guide's restore, just after a decree had replaced a validator, ended at the first node that was no validator, with the ledger stopped. By reading, `act --all` also missed homes once a removal had left a gap in their numbers.

**Fix.** Such a node signs nothing, writes the draft, and exits with 0. `--all` takes the homes' names from `network.toml`.

**Test.** The end of `operate.TestEveryValidatorIsReplacedUnderLoadAndInADispute`.

**Second reading,** on real processes of 86ce690. A node that had joined and was no validator drafted a restore, which the others signed. `act --all` found every home after the first three nodes were removed, and an address was used again.
