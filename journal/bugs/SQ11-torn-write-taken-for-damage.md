# SQ11: a user's bytes made a torn write look like damage

Status: fixed

**How it showed.** A withdrawal's address held what looked like a later, synced record. If the write of its entry was torn, the whole log was dropped as damaged.

**Cause.** Anybody could compute a record's checksum.

**Fix.** Each file's checksums start from a random salt, which is in its name.

**Tests.** In `wal`: `TestATornEntryIsDroppedWhateverItHolds` and `TestAFileOfVersion1IsReadAndContinued`.

**Cost.** New files of the log have version 2, which earlier releases cannot read. Files of version 1 are read as they are.

**Rejected.** A salt in the file's head: damage to it would make every record look torn.
