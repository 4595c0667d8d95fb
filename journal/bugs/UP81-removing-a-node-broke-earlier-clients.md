# UP81: removing a node broke earlier clients

Status: fixed

**How it showed.** After `configure --remove` or `--sequencers`, every command and Go program of a1dfb71 refused the new `network.toml`: "has a setting that this release does not know".

**Cause.** The nodes' names went into a table there, and clients refuse unknown settings. They have no use for names.

**Fix.** The names are in `names.toml` beside it. Listing the break was the other option, but users gained nothing by it.
Two files cannot be replaced at once, so the names are written first, and keep the addresses that have left.

**Test.** `operate.TestEarlierClientsCanReadTheDescriptionOnceANodeIsRemoved`.

**Second reading,** on real processes of 86ce690. The commands of 0.2.0 read balances after a verifier was added and removed, and again after three validators were removed and an address was used again.
