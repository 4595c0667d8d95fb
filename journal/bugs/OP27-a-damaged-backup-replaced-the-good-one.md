# OP27: a backup with a damaged file replaced the good one

Status: fixed

**How it showed.** Found by a tester of the operator's tools, by reading. The guide's backup replaced the last archive even if an old block or chunk had rotted. No replay could pass that block.

**Cause.** A node checks an old file only when it is read, and the backup copies files without reading them that way.

**Fix.** `quayside check-backup` checks the sum of every file in the archive, and that each chunk which a block names has its file there. The guide runs it before it replaces the last one.

**Failed attempt.** The first fix checked only the sums, so an archive that lacked a chunk's file still passed.

**Test.** `validator.TestABackupWithADamagedFileIsRefused`, `operate.TestABackupThatLacksAChunkIsRefused` and `operate.TestADamagedBackupKeepsTheLastOne`.

**Cost.** A backup reads the new archive once more, and keeps 32 bytes in memory for each chunk.
