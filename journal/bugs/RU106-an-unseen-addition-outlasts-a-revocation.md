# RU106: An addition that no node reports outlasts its key's revocation

Status: open

- **Found by** the developer, as what [RU101](RU101-a-revocation-missed-a-key-that-waited-to-be-added.md) leaves.
- **Shows:** an `add_key` is held up on its way, or in sequencers that are down. Its owner forces a revocation, which finds no such key. The addition lands afterwards, and the key works. A grant can outlast a limit in the same way.
- **Cause:** a forced transaction cannot void a sequenced one, and these never expire.
- **To try:** give additions and grants an order's default expiry in all three clients, and have the forced commands outwait it, as a forced cancel does. A mark for each revoked public key would let anybody grow the state for nothing.
- **Test:** `jobs.TestARevocationOutlastsAnAdditionThatNoNodeReports` is expected to fail.
