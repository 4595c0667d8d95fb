# ER85: a restore that knew nothing of a change of validators stuck, and `status` blamed the verifiers' addresses

Status: fixed, within a stated limit

**How it showed.** A decree replaced a validator, and all ledger machines were lost before `configure` had run. The verifiers were down during the act, so the old set signed it. They rightly refused it, the second block never came, and a further lossy act did not help.

**Fix.** The guide runs `configure` as soon as a decree is enacted. A node that waits for a challenger notices a listed verifier that cannot accept its handovers, and `status` says to restore again, from empty homes, with that verifier running. On real processes that made the ledger go on.

**Not taken.** Refusing an act while no verifier answers: their machines may be lost too. Stopping on such a verifier's word: it changes only the message, so a liar gains nothing.

**Test.** `validator.TestARestoreThatUndidAChangeOfValidatorsSaysWhyNoChallengerComes`.

**Second reading,** on real processes of 86ce690. Homes with no handovers learnt four changes and a restore from the running verifiers, and the ledger went on.
The founding set also restored while those verifiers were down. The ledger rightly stopped, but `status` called it a rollback and advised `act --lossy`, which the retired set could then sign: its own act had a higher number than the verifiers' era.

**Third reading,** on real processes of 807db0d, after two replacements, with and without a restore that the verifiers knew. `status` gave this advice both times, and following it made the ledger go on.
It needs the newcomers' homes: with only the founders', `act` refuses for want of votes.
