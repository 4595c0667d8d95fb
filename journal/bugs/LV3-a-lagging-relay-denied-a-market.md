# LV3: a lagging relay denied a new market

Status: fixed

- **Found by** reading.
- **Showed:** a reader whose cursor was past a listing got `no_such_channel` from a relay that was short of it. Clients take that as final.
- **Cause:** the market was checked before the cursor.
- **Fix:** such a relay answers `unavailable`.
- **Test:** `feedrelay.TestARelayThatIsBehindACursorDoesNotDenyItsMarket`.
- **With no cursor,** as for a provisional channel, a relay that was a block behind still denied it. Now it first waits for its verifier's next message, and for the last block of which that knows. So a mistyped market is refused up to a second later. The test is `feedrelay.TestARelayThatIsOneBlockBehindDeniesNoMarket`.
