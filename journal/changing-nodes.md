# Changing the sequencers

## The problem

No command changed the number of sequencers. Their Raft group is written in the log's first entry, and the rules for lost disks and pledges count on its size.

## The options

None was timed against another.

| option | verdict |
| --- | --- |
| Raft's own change of members | No pause. But a node with an old disk could come back with an old group, and each rule for rejoining would need a second case. |
| rotate the posting key to a new group | The old group accepts until the rotation lands, and can never post that. It breaks the promise of `accepted`. |
| **close the old group, let it post, start a new one** | Chosen. It costs one setting, and a pause while the new nodes load their state. |

`configure --sequencers` checks that the leader has posted everything, so the order of the steps cannot be got wrong. The new group has the same posting key: a closed group makes no chunk, so there is never a second writer.
