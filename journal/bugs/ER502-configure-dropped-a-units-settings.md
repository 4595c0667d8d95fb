# ER502: `configure` dropped a unit's settings

Status: fixed

- **Found by** a model tester.
- **Showed:** it deleted `Environment` lines, which hold an archive's keys and `GOMEMLIMIT`.
- **Cause:** it wrote each unit anew, and [ER111](ER111-configure-undid-settings.md) had spared only one setting.
- **Fix:** it keeps a unit that exists, and only adds a challenger's priority if that is missing. Every release's units are otherwise alike.
- **Test:** `operate.TestConfigureKeepsWhatIsNoAddress`.
