# UP80: a validator whose key was lost could not be given a successor

Status: fixed

**How it showed.** The guide replaces such a validator by decree, and begins with `configure --add-ledger`. That failed with "key file: no such file", and so did a move of any node and a renewal of the certificates.
`--remove` took the node out though it was still a validator, since that check read the same file.

**Cause.** `configure` read each private key only to learn its public half.

**Fix.** If a ledger node's file is missing, the key comes from its peers' `node.toml`. A plan holds public keys, and private ones only for homes that it makes.

**Test.** `operate.TestAValidatorWhoseKeyIsLostCanBeGivenASuccessor`.

**Second reading,** on real processes of 86ce690. With two validators' keys missing, `--add-ledger` worked and `--remove` was refused. A sequencer's missing key still stopped every `configure`, and now comes from its `node.toml` (`TestALostSequencersKeyStopsNoOtherChange`).
An emptied key file or a missing home still stops it, with a message that names them. By reading, so does a gateway's missing key, unless that gateway is being removed.
