# NT460: unread answers to pings were hardly charged to the budget

Status: fixed

- **Found by** a model's reading of Go's HTTP/2 server.
- **Showed:** in one process, 20 connections that read nothing sent 9,900 pings each. The heap grew by 10 MiB, and the budget had 4.8 MiB in all. By the code, any call that ends on such a connection clears the pings' part.
- **Cause:** the server queues up to 10,000 answers while it cannot write. The budget took their bytes for framing.
- **Fix:** what a connection sends while a write to it waits is charged three times, past 16 KiB and up to 170 kB, until as much has been written.
- **Cost:** a client that uploads while it does not read is charged up to 460 kB more.
- **Test:** `budget.TestPingsThatComeWhileAWriteWaitsStayChargedUntilTheyAreAnswered`.

Second reading: nothing was found in the change. It was not run.
