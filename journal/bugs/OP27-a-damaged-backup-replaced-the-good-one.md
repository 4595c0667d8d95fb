# OP27: a backup with a damaged file replaced the good one

Status: fixed

**How it showed.** Found by a tester of the operator's tools, by reading. The guide's backup replaced the last archive even if an old block or chunk had rotted. No replay could pass that block.

**Cause.** A node checks an old file only when it is read, and the backup copies files without reading them that way.

**Fix.** `quayside check-backup` checks that every file in the archive is what its name says, that each chunk which a block names is there, and that the blocks reach the checkpoint. The guide runs it before it replaces the last one.

**Failed attempts.** The first fix checked only the sums, so an archive that lacked a chunk's file still passed. A tester of the second edited archives, and passed a file that held another's bytes, and an archive that ended before its checkpoint.

**Test.** `validator.TestABackupWithADamagedFileIsRefused`, `validator.TestABackupWhoseSoundFilesDoNotFitTogetherIsRefused`, `operate.TestABackupThatLacksAChunkIsRefused` and `operate.TestADamagedBackupKeepsTheLastOne`.

**Cost.** A backup reads and hashes the new archive once more, and keeps 32 bytes in memory for each chunk.

Second reading, of the second fix: it refused every archive with chunks removed. It passed 41 that were taken under load after stops and kills, and one of release b792e2f.

Of the third: it passed 37 taken under load, and 8 of b792e2f. It refused swapped files, missing chunks, and blocks that end before a checkpoint of either release.
