# F7: clients accepted an answer of any size

Status: fixed

- **How it showed.** A hostile node's 1 GiB answer took that much memory.
- **Cause.** Answers had no limit.
- **Fix.** Both clients and `status` bound the bytes, and clients count the parts before decoding.
- **Test.** the shared cases; `client.TestAnAnswerThatWouldSwellIsNotDecoded`; `health.TestAHugeAnswerIsNotRead`. With the fix undone, the run reads them.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [clients-that-tell-the-truth](../clients-that-tell-the-truth.md), [failed-before](../failed-before.md).
