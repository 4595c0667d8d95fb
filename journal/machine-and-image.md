# One interpreter, and an image cut from a stock Go binary

## The problem

The ledger must run one step of the rules, and verifiers must run them at native speed. Two implementations would drift, and
any difference lets a true root lose.

## What the prototype showed

A prototype with transfers only (one Zen 5 core, 3 million accounts, frames of 64):

| what | figure |
| --- | --- |
| image | 6,352 bytes, the same on Go 1.26.0 and 1.26.8 |
| instructions | 1,485 a transaction |
| interpreter | 110 million instructions a second |
| hashing the machine at every instruction | 22 to 28 CPU-minutes a batch, so only the 64 hashes of a move are computed |
| step proof | 356 to 1,648 bytes, 3 to 65 µs to check |
| running a whole frame on the ledger instead | a witness of 82 KB |

With the whole exchange the image is about 24 KB, uses at most 2,344 bytes of stack, and takes 3,813 instructions a
transaction on the exchange mix. A whole-frame witness is out of the question now: the heaviest frame touches 32,000 cells.

## Decisions

- **The builder relinks.** Keeping functions at their ELF addresses is simpler, but then an edit to any package that the guest
  imports, reached or not, moves them and changes the image hash, which is a chain upgrade. The builder lays functions out in
  call order and looks through linker trampolines. A test adds `fmt` and `regexp` to a program and requires the same bytes.
- **The write barrier reads as zero.** The prototype refused pointer stores. Replacing the load of `runtime.writeBarrier` by a
  constant takes one line and frees the rules from a restriction that is hard to see in source.
- **Own `memmove`, `memclr` and `memequal`,** in 40 lines of Go. The runtime's test for vector support, and patching that out
  would depend on their exact code.
- **No proofs for code.** The image is small enough for every ledger node to hold, so a step that touches no memory is 357 bytes.
- **The checker has a flat RAM too.** It fills pages in from the proof on first touch and rehashes with the runner's own code.
  The interpreter then needs no interface call for a load. The price is 160 KB of allocation for each check, which is most of
  its time: 10 to 150 µs on a busy machine, against a budget of 2 ms. It is paid only after the proof's machine matches the hash.
- **A trap voids the frame.** Keeping the state at the trap would be as well defined, but could leave half a transfer.
- **The transaction's index is in the hashed state.** It costs 4 bytes, and a viewer can then name the transaction from the proof alone.

## What went wrong

- The builder first accepted `syscall.Getpid()`, which needs no runtime: it is a bare `ecall`, and would have trapped in a
  dispute. The test of refusals found it. Only the entry and package `hostcall` may now hold that instruction.
- The first limits (12,288 units a frame, 4 for a fill) left too little room. With every maker's order at the bottom of its
  owner's tree, alone at its price, a fill took 969 instructions a unit, and the heaviest frame 14.5 million of 16.7 million
  steps. Passing the limit would void a frame that verifiers applied. Three changes brought it to 8.6 million: 8,192 units a
  frame, 8 for a fill, and one parse fewer in the guest (overhead fell from 3.4 to 2.7 million).
