# ER100: A restore gave up final blocks that the archive had

Status: fixed

**How it showed.** A model tester, on 80eb7e1. With the archive's disk unmounted, or its first volume one byte short, `act --backup` signed a cut at the backup's last block, and said nothing of the archive. A final payment was gone for good.

**Cause.** An absent folder was listed as empty, a short file was left out of listings, and the first hole was taken for the end. Only writes looked at `archive.mount`.

**Fix.** An unmounted disk, or a link that leads nowhere, is down for every call. After running what it can, `act` lists what the archive is named for, short files too, and refuses if that reaches further, unless a signature shows that an earlier act gave those blocks up. A new machine has no `archive.mount`, so it also refuses an archive that has been set up and lists nothing. `--give-up-archive` overrules both.

**Cost.** An operator whose archive is really lost needs that flag. A copy that lacks only its last volumes, or a default folder that was never made, looks whole to anybody; `act` says how far it got.

**Tests.** `validator.TestARestoreGivesUpNoBlockThatTheArchiveMayYetShow`, `archive.TestNothingIsStoredWhereADiskWasMounted`, `TestALinkToADiskThatIsAwayIsNoEmptyArchive`.
