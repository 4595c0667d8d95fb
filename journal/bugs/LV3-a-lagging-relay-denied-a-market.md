# LV3: a lagging relay denied a new market

Status: fixed, within a stated limit

- **Found by** reading.
- **Showed:** a reader whose cursor was past a listing got `no_such_channel` from a relay that was short of it. Clients take that as final.
- **Cause:** the market was checked before the cursor.
- **Fix:** such a relay answers `unavailable`.
- **Test:** `feedrelay.TestARelayThatIsBehindACursorDoesNotDenyItsMarket`.
- **Limit:** the clients keep no cursor for a provisional channel, unless it was added with one.
