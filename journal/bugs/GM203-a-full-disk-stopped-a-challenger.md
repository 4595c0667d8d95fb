# GM203: a full disk stopped a challenger

Status: fixed, within a stated limit

**How it showed.** A model reader noted it in [VE33](VE33-history-left-no-room-for-an-image.md) and [VE60](VE60-a-full-disk-dropped-unarchived-history.md). A test then filled a challenger's disk, and it exited at its next journal.

**Cause.** Any failed write stopped the engine, though it could already go on from memory while a disk was frozen.

**Fix.** A challenger's writes of journals, images and checkpoints wait for room, and go on from the byte where they stopped. Writing the file again would not do, since an image can be drained only once. A watcher still exits.

**Test.** `verifier.TestAChallengerWinsOnAFullDisk`, which fails without the wait.

**Cost.** Such a node logs an error where it used to exit.

**The limit.** As on a frozen disk, replay stops once 1 GiB or 64 batches wait, which at full blocks is soon. A file system that reports the lack of room only at a sync or a rename still stops the node.

**Second reading.** Nothing was found in the change. It was not run again.
