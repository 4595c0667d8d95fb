# CL201: a closed client's feed timed out, or ended in silence

Status: fixed

- **Found by** a model tester, as a lead.
- **Showed:** after `close`, a running Python feed hung for 5 s. In Python and TypeScript, one that was first read after the close, as outside its `with` block, gave nothing and no error.
- **Cause:** closing aiohttp's session wakes no reader of an answer's body. Every close counted as a feed's planned end.
- **Fix:** the client closes its open answers. A feed that begins on a closed client raises `ClosedError`. A running one still ends with no error, as the manual promises.
- **Wrong guess:** the first test of the hang passed, since its node had ended the stream.
- **Tests:** `test_closing_ends_a_running_feed_without_a_timeout`, and "a feed cannot begin on a closed client" in both languages.
- **Second reading:** on real processes, four blocking feeds gave updates, and a running one ended cleanly at `close`.
