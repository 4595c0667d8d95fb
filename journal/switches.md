# Switches that are off by default

Beside each, the code says what it gains, why it is off and when to turn it on, and names its entry here.

## What counts as one

A setting of a node, an option of the genesis, or a flag that trades safety, money or speed for something else.
A flag that only chooses what a command does or prints, such as `--json`, `--check` or `--follow`, has just its help. So do those that shape an attack or a benchmark.

A reading of them all before 0.3.0 found no such comment at the relays, the long window, the width of turns, `backup --archive` and `--recheck`, and `check-archive --mend`. The verifier's `stake` did not say why it is off.

## The mark of a devnet

The load and the other test tools need keys for millions of accounts, and derive them from a public seed. Anyone can do the same, and take those accounts' money.
So those keys and the liars work only on a chain whose genesis says `devnet`. The mark gains no speed, and nothing was measured.
`quayside devnet` sets it. `init` does only with `--devnet` or `--load-accounts`, which are for a chain with no real money.

## The draft of the rules

The next edition needs whole clusters to test it, before its image is frozen. So a devnet's ledger also judges by the draft's image, and `--draft` or `--set edition=4` gives it that.
No other chain does, since the image changes with the source, and a node that lacks a chain's image stops. Tests once copied the source and retired the draft there, which took a build for each.
