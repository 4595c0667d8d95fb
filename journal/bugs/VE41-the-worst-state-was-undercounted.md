# VE41: the worst state left out two regions
Status: fixed

**How it showed.** By reading. `WorstCells` decides how much memory a decree of more room must state. It counted an account's presence cells only on chains with over 32 founding markets, though listed markets use them too.
The test, which compares it with the regions that the rules list, showed that the sweeps' cells were missing as well.

**Fix.** It counts both: three quarters of a cell for each account. `TestTheWorstStateAllowsForEveryRegionThatGrowsWithAccounts` fails if a later region is left out.

**Cost.** The stated memory can be 1 GB higher.
