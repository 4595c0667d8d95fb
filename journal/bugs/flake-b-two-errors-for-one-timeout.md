# Flake b: `TestAWriteToAVanishedNodeEnds` failed now and then

Status: fixed

- **How it showed.** CI failed with "http2: client connection lost", where the test wanted a timeout.
- **Cause.** The test was wrong. A ping queued behind the blocked write, failed with it, and raced it to report the one timeout.
- **Fix.** The test's client sends no pings, so that only the write's own limit can end the call. It still wants the timeout, and the server now hangs up after a minute, which fails it.
- **Test.** The same. It fails without `WriteByteTimeout`.
- **Cost.** None. The product is unchanged.

Second reading: it still wants the timeout, and fails after a minute without `WriteByteTimeout`. Callers take only a failed dial as proof that nothing was sent, so either error leaves the outcome unknown.
