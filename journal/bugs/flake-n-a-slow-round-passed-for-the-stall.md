# Flake n: a slow round passed for the stall that a test had arranged

Status: fixed

- **How it showed.** Beside busy loops, two tests of a half-decided block failed in 3 of 24 runs, with "this node has 5 blocks, so it can finish only block 6".
- **Cause.** The tests made the validators deaf from a later block on, and stopped them once all said "stalled". They also say that of any block that is overdue.
- **Fix.** The tests wait for a stall at that block. The product is unchanged.
