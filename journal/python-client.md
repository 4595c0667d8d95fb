# The Python client

Market makers write Python, some with asyncio and some without. Code that decides whether a payment ran must not exist twice.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| two forms | One asyncio client. The blocking form runs it on a thread, through wrappers that keep its types by `ParamSpec`. | A generated copy with no `await` could not resend while the program is busy. |
| transport | Connect on aiohttp, which also has WebSocket. | conda-forge had no `connectrpc`. grpcio would need a second network library for relays. Neither was timed. |
| twins | A random salt in each transaction, for 9 bytes. There is no `TwinError`. | Random signatures need curve arithmetic on the secret. |
| leaving a `with` block | It waits for the last transaction. | Closing at once would silently drop a script's last `send`. |

## Speed

The [manual](../docs/programmers/python-client.md#speed) has the figures and their method. These are from the same run, with the first version as a fifth client.
The machine's load average was from 40 to 120, and the run was at the lowest priority, which makes a switch of threads dearer than on a quiet machine.

| microseconds, median (range) | Go | blocking, at first | now |
| --- | --- | --- | --- |
| each of 50,000 transfers | 15 (14-20) | 304 (284-310) | 50 (49-54) |
| each line of a statement | 1.6 (1.5-2.5) | 5.4 (5.3-6.0) | 1.6 (1.3-1.7) |

The guess was that signing or a relay's JSON would be the worst gap. It was the blocking `send`, which went to the loop's thread and back for each transaction.
It now signs on the caller's thread, unless it has to wait.

The first way to do that put a lock around numbering and signing. A maker that cancels its orders in a signal handler can interrupt the thread that holds the lock, and would then hang with its quotes in the book.
So a sender signs first, and then claims the number with one atomic append. A test sends a cancel from the middle of a signature.

Counting a long answer's parts walked every field in Python. It now walks only messages that hold lists of messages.

The worst gap left is a relay's events, at about four times Go's time. protobuf's JSON reader is pure Python.

## What the tests found

Killing every node and restoring the ledger left a relay serving the new history under the old signing id, in two runs of three.
Its feed had opened before its verifier knew the id. The fix is in the verifier, and `test_restore.py` checks it end to end.

Of eight guards that were removed one at a time, the tests missed one: a refusal while a hedged copy is still unanswered. It has a test now.
