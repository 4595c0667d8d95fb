# Founding and running a cluster

## Trusting the cluster's own certificates

`init` makes an authority, and clients and nodes must trust it with no change to the system.

| option | verdict |
| --- | --- |
| Put it in the genesis. | Replacing it would make another chain. |
| `SSL_CERT_FILE`. | Go ignores it on macOS, and it is one more thing to get wrong. |
| Pass a pool to every constructor. | The most exact, but eight call sites in five packages would carry it. |
| A `ca.pem` beside the genesis, added to a pool that only Quayside's connections use. **Chosen.** | No flags. A process that opens two chains trusts both authorities for both. |

## Decrees

Collecting the validators' keys on one machine would make the two-thirds rule empty. So a decree is a file that travels, and a vote needs no
network. A validator refuses to vote for an image that it lacks, since a quorum of such votes would halt the ledger.

## Backups

A ledger node's block files never change, and its checkpoint is replaced by a rename. So hard links make a consistent copy in a stop of a
second or two, and no backup command is needed. The signing record is left out on purpose: a node treats every disk as possibly old.

## Peak memory

`peak_rss_mb` came from the ended child's `ru_maxrss`. With 512 MB held by the parent, an idle ledger node read 544 MB, since Linux carries the
parent's peak through exec. It now comes from `VmHWM`, read just before the node is signalled. Earlier figures were upper bounds.
