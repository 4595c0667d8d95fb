# CL38: `init --set` refused `reference_room`

Status: fixed

- **Found by** a tester of the clients' fixes.
- **Showed:** the manual tells a founder to set it, and the command refused.
- **Cause:** it took only parameters that lie in one of four groups, and this one is in none.
- **Fix:** it takes this one too. Decrees still cannot change it.
- **Test:** `cli.TestAFounderCanSetTheRoomForReferences`.
- **Cost:** none.

Second reading: a chain that was founded with a room of 400,000 ran 120,000 payments with references. `init` refuses 2^32, and takes 0 as the default.
