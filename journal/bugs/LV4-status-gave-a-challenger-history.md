# LV4: `status` said that a challenger with no history had all of it

Status: fixed

- **Showed:** a `no_reads` node's row ended with `history from block 1`, so an operator could have emptied the last node that had any.
- **Cause:** an absent position was read as 0.
- **Fix:** the row says nothing of history then.
- **Test:** `health.TestANodeThatKeepsNoHistoryIsNotSaidToHaveAny`.
