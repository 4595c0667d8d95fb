# GM102: One unreadable sector stopped a challenger at every start

Status: fixed

**How it showed.** A model tester found it, on 80eb7e1. With a sector under `checkpoint-N` or `last-header` that gave EIO, the node exited with "input/output error" each time. Wrong bytes in the same sector were mended.

**Cause.** Each reader had to know that EIO means damage, and only two did.

**Fix.** `disk.Format` reports it as `disk.ErrDamaged`, in the one place where it opens and reads a file.

**Test.** `disk.TestAnUnreadableSectorIsDamage`.

**Cost.** A passing EIO now costs a repair, as wrong bytes do.
