# Founding and running a cluster

## Trusting the cluster's own certificates

`init` makes an authority, and clients and nodes must trust it with no change to the system.

| option | verdict |
| --- | --- |
| Put it in the genesis. | Replacing it would make another chain. |
| `SSL_CERT_FILE`. | Go ignores it on macOS, and it is one more thing to get wrong. |
| Pass a pool to every constructor. | The most exact, but eight call sites in five packages would carry it. |
| A `ca.pem` beside the genesis, added to a pool that only Quayside's connections use. **Chosen.** | No flags. The Go client keeps a pool for each chain, since [one program may open two](bugs/K12-authority-trusted-for-another-chain.md). |

## Decrees

Collecting the validators' keys on one machine would make the two-thirds rule empty. So a decree is a file that travels, and a vote needs no
network. A validator refuses to vote for an image that it lacks, since a quorum of such votes would halt the ledger.

## Backups

A ledger node's block files never change, and its checkpoint is replaced by a rename. So hard links make a consistent copy in a stop of a
second or two, and no backup command is needed. The signing record is left out on purpose: a node treats every disk as possibly old.

## Peak memory

`peak_rss_mb` came from the ended child's `ru_maxrss`. With 512 MB held by the parent, an idle ledger node read 544 MB, since Linux carries the
parent's peak through exec. It now comes from `VmHWM`, read just before the node is signalled. Earlier figures were upper bounds.

## Rehearsing the guide

The guide's own shell blocks were run against eleven network namespaces, under 3,000 operations a second, with stand-ins for `ssh` and
`systemctl`. That found two things that loopback had hidden.

- When a sequencer's machine vanished, and sent no reset, the load stopped for 15 s although it gives up on a node after 5. A dump showed every
  sender blocked in a socket write, which cancelling a call does not end. Client connections now have a write timeout. In the same rehearsal the
  p99 wait for `accepted` fell from 13.9 s to 3.0 s (with a timeout of 4 s, since lowered to 3).
- Moving a ledger node and at once restarting the others left three of five in touch for a moment. The procedure now waits for the moved node.
