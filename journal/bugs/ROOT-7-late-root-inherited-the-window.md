# ROOT-7: a false root from a window's last block won once the verifier had left

Status: partly fixed

**How it showed.** The true root was backed in block 17, and a false one in 314. The verifiers stopped at 322, having watched the whole window. They lost the duel on the clock, and the false root was final at once.

**Cause.** A late backer inherited a window that it had barely been in.

**Fix.** A backing is early if it lands by the window's 73rd block, which leaves time to put it out before the close. When a fork has only late backers left, its window restarts.
So, with up to 211 stakes, a false root is never final if a verifier keeps pace through that root's last window. The rule is in `game/restart.go`. The audit works it out for itself.

**Tests.** In `game`: `TestAVerifierThatIsUpOnlyInWindowsBeatsLateLiars`, `TestAVerifierThatIsUpOnlyInWindowsBeatsAnyLiarsWhoShareItsTable`, `TestAWindowRestartsOnlyWhenNoEarlyBackerIsLeft` and
`TestALinkIsSentAgainWhenItsWindowRestarts`. Each fails without the rule. The simulator checks it after every block.

**Cost.** A verifier that backs after block 73 can wait a second window. The bound for one batch doubles, to 60,748 blocks. With no verifier up, each bond that a liar gives up buys a window, up to the limit that came with [PC2](PC2-restarts-outlast-the-bound.md).

**What is left.** [GM1](GM1-verifier-leaves-for-good.md): nobody comes back for the new window. [GM2](GM2-crowd-outlasts-the-window.md): more than 211 stakes.

**Rules that lost,** in a model of the game:

- Age by root: one liar backs it first, and another late, and it wins.
- One restart at most: a second late liar wins.
- A restart when the first backers fall: 200 early liars take 476 blocks.
- A window for each root: 200 late liars take 59,567.

Second reading: read against stake holds, the backlog, links and the player, and found nothing there. Found a second way to buy windows, fixed with PC2.
