# Who is paid from a forfeit

## The problem

Half of a forfeited stake went to the key that beat it. A lie that comes late in the trace beats every lie that comes earlier, so a liar could collect from other liars and only then lose.
In the ledger's test one such stake beats six, loses to the true root, and ends two bonds ahead. "Bonds make lying costly" was false.

## The options

Gains are in bonds, for that test's liar, and for a liar that throws its one duel to an ally on the true root. The first and last rows were run; the middle two are arithmetic.

| who gets half | that liar | liar and ally together | new state |
| --- | --- | --- | --- |
| the key that beat it, as before | +2 | −½ | none |
| that key, once its own root is final; else nobody | −1 | −½ | each reward is held until a decision |
| the final root's oldest stake | −1 | −½ | the same |
| **nobody** | −1 | −1 | none |

The plan was the second row. It closes the reported case, but not its kind. Backing the true root is open to anyone, so a liar needs only a second bond to be its own winner, and then pays half price for every false stake.
It can also still gain by lying: its false stakes change the deal, and so which of other people's lies its true stake meets first. No rule can sort winners into allies and strangers, so any reward is a rebate.

## The choice

From edition 2 a forfeit is burned whole. That removes a transfer and adds no state. The simulator now checks after every block that no key has more than it began with, and a weakened build that pays the winner fails it.

## The cost

An honest challenger earns nothing. It could never count on the reward, since a liar who lost to its own key first left none, and an honest chain has no forfeits at all.
The queue of backings could now be bounded by S bonds in place of 2S. The constants stay, because they are rules that old blocks replay under, and the longer bound is still true.
