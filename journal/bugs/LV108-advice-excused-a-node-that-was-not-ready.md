# LV108: Advice excused a node that was not ready

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** after a restore, `status` said `healthy` beside a sequencer that was `waiting`, so a restart in turn went on too early.
- **Cause:** the condition was worked out from the warnings' text. All of that node's problems had been joined into one warning, which ended with the advice about its lost history.
- **Fix:** a warning has a type that says whether it is advice, which is set where it is made. A node that is down or waiting never is.
- **Not changed:** nodes still send their causes as sentences, which share constants with `status`. It must read every release's during an upgrade, so names beside them would be a second way to decide.
- **Cost:** none.
- **Test:** `health.TestAdviceExcusesNoOtherTrouble`.
