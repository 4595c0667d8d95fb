# ER502: `configure` dropped a unit's settings

Status: fixed

- **Found by** a model tester.
- **Showed:** it deleted `Environment` lines, which hold an archive's keys and `GOMEMLIMIT`.
- **Cause:** it wrote each unit anew, and [ER111](ER111-configure-undid-settings.md) had spared only one setting.
- **Fix:** it keeps a unit that exists, and only adds a challenger's priority if that is missing. Every release's units are otherwise alike.
- **Test:** `operate.TestConfigureKeepsWhatIsNoAddress`. With the fix taken out it fails, for want of the `Environment` line.

Second reading: the first script now passes. The units that 0.1.0, 0.2.0 and 0.3.0 write were compared with today's, and lack only what it adds.
