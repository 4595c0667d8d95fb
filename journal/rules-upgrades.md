# A change of rules

## The problem

The ledger could already schedule a new guest image, pause, and switch. But a release held one image and one set of native rules.
Reading the code with an upgrade in mind showed three failures that a test with toy images had not.

- A new release refused its own chain at start-up, since the genesis names an image that it no longer had.
- Had it started, a verifier with an empty disk would have replayed old batches by the new rules, and called every final root false.
- A sequencer restarts from a checkpoint up to 4 million operations old, so it would have done the same, silently.

## Options

| option | verdict |
| --- | --- |
| One set of rules a release. Swap binaries in the pause, and start new verifiers from a snapshot. | Nothing can be installed early, so the ledger halts until a quorum has swapped. Nobody can check the chain from genesis again. |
| Replay old batches in the emulator. | Exact, but up to 800 instructions for a unit of work, and it records no outcomes. |
| Keep all editions natively, and tell the engine which is in force. | Right, but the replay engine, its files, the witnesses, the sequencer's two executors and the load's books would each need the number. |
| Keep all editions natively, and put the number in the state. **Chosen.** | Execution stays a function of the state and the frame, so none of those changed. |

Only the last was built. The others fail on the points above without a measurement.

## How it works

When the ledger switches images it adds an item to its own inbox, already marked, so that it goes before any chunk. That frame holds
the image's hash. The guest answers it by writing its own edition into the state. The native rules look the hash up among the retired
images. The frame carries a hash and not a number because an old release must reach the same ledger state in the block of the switch,
and cannot know the number. A prover picks its image from the edition in the witness.

The cost is that a changed rule keeps its old branch for good, and each retired image adds about 25 KB to the binary.

## Evidence

`TestRulesUpgrade` builds a second release that charges a cent for each transfer, and installs it node by node under load. It beats a liar by
a step proof under each image, and sees an old watcher and an old validator stop. It then starts a ledger node, a sequencer, a verifier and a
watcher from empty disks. The fees collected equal the number of transfers after the ledger's frame.

Not covered: nothing but a replay of a live chain shows that a later release has kept an old edition exactly.
