# CL93: the Python client's errors could not leave a worker process

Status: fixed

**How it showed.** Unpickling an `UnknownFateError` or a `NotTakenError` raised `TypeError`. That is how a pool of processes returns a worker's error, so a payer would not have learnt which payment was in doubt.

**Cause.** Python rebuilds an exception by calling its class with the message, and these classes take other arguments.

**Fix.** `QuaysideError` pickles its message, its fields and any cause that is one of the client's own.

**Test.** `test_an_error_reaches_a_pool_of_processes_whole`.

**Rejected.** Keeping every cause: aiohttp's can hold a TLS context, which cannot be pickled.
