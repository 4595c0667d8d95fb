# OP27: a backup with a damaged file replaced the good one

Status: partly fixed

**How it showed.** Found by a tester of the operator's tools, by reading. The guide's backup replaced the last archive even if an old block or chunk had rotted. No replay could pass that block.

**Cause.** A node checks an old file only when it is read, and the backup copies files without reading them that way.

**Fix.** `quayside check-backup` checks the sum of every file in the archive, and the guide runs it before it replaces the last one.

**What is left.** It does not notice a chunk's file that has been deleted, since it decodes no block. `operate.TestABackupThatLacksAChunkIsRefused` is expected to fail.

**Test.** `validator.TestABackupWithADamagedFileIsRefused` and `operate.TestADamagedBackupKeepsTheLastOne`.

**Cost.** A backup reads the new archive once more.
