# The full check of 3f32c8e

One run of every scenario, on [seed 270197848](3f32c8e-270197848.txt) and 32 cores. A CI run shared them for about the first minute, and other tests later. The load average reached 265. Nothing was run again.

| row | scenario | at fault | what was seen |
| --- | --- | --- | --- |
| **ROOT-7**, and so BRIEF-2 | `window-only` | the product | **A false root was final** in block 936: the open bug [GM1](../bugs/GM1-verifier-leaves-for-good.md). |
| **NODE-1** | `decrees` | the product | One sequencer was dead, and the other two had pledged. The posting key was rotated, and one of the two lost its disk at once. It waited for the dead peer for all 45 s allowed, and there was no leader until that peer was started. No other row broke there. |
| STAKE-4, not exercised | `beaten-liar` | the checker | The scenario kills the cluster's verifiers and then starts the load, whose `market fees` needs one to read its outcome. The command rightly exited with 4 after two minutes, and the scenario gave up. |

The likely cause of NODE-1 was read from the code and logs, and not reproduced. After a rotation, `entrust` in `replication/pledge.go` gives the worn pledge back, and the next round makes it anew, 400 ms later.
A node that crashes between the two has no pledge with its partner.
