# ER103: A proxy's page passed for the store's answer, and a bad sector for an outage

Status: fixed

**How it showed.** A model reviewer, with the real client and a mock, on 80eb7e1: any 404 was a missing file, an HTML page an empty listing, and a store that took over 10 s to confirm an upload never archived. A model tester showed that an unreadable sector was never mended, under `healthy`, and another the same of objects that a store answers with 500. By reading, `check-archive` passed an archive whose catalog was damaged.

**Cause.** The S3 library guesses a meaning for any answer. Only bytes sent counted as progress. EIO counted as "down", and a damaged catalog as an empty one.

**Fix.** The transport refuses a 404 with no S3 error, a listing with another root, and a range that was ignored. An upload that is sent in full gets 5 minutes. An unreadable sector or object is damage, and `check-archive` fails if it has no catalog.

**Cost.** A store that hangs after the last byte holds up archiving for 5 minutes.

**Tests.** `archive.TestAProxysOwnPageSaysNothingOfTheStore`, `TestAStoreMayTakeLongToConfirmAnUpload`, `TestABadSectorIsDamage`, `TestAnObjectThatTheStoreCannotReadIsDamaged`, `volumes.TestACheckWithNoCatalogPassesNothing`, `validator.TestCheckingAnArchiveFindsDamageThatNoReadHas`.
