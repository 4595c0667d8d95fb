# VE6: a long stream stayed charged for HTTP/2's framing

Status: fixed

- **Showed:** a draft test, left by a developer who had read the code, which another ran. After 4,000 small requests an idle stream was charged 105 KB where it held 33 KB. The excess grows by 18 bytes a request, up to 1 MiB a connection. A feed grew too, by its reader's acknowledgements. By arithmetic, 256 old connections would take half of the default budget, where refusals begin, and 448 would get some of them closed.
- **Cause:** the budget takes what a connection has received, less what handlers have read, for what HTTP/2 has buffered. No handler reads frame headers, pings or acknowledgements. They were forgotten only when the last body closed, or at a short read of the only body, and Connect asks for exactly a message's length, so it makes none.
- **Fix:** a body is read 16 bytes ahead, so the end of a message shows whether more is buffered. The count is cleared after a read or a write that finds every open body with nothing buffered.
- **Test:** `serve.TestALongStreamIsNotChargedForWhatItOnceSent` and `serve.TestALongAnswerIsNotChargedForItsAcknowledgements`.
- **Cost:** one or two more small reads for each request, and the budget's lock for each.
- **Wrong guess:** that the messages' own bytes stayed charged. Those are freed when the next begins.

Second reading: three streams to a sequencer's process sent 6,390 requests of 70 sizes, singly, in bursts and cut near their ends. Each was answered.
Idle afterwards, they were charged 100 KB in all, and 238 KB on a build without the fix. Closing them freed it all.
