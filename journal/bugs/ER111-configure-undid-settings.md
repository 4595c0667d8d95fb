# ER111: `configure` undid settings, and stopped at a lost home

Status: fixed

**How it showed.** A model tester, on 80eb7e1. It removed `no_reads`, dropped a unit's `ReadWritePaths`, made a private `node.toml` readable, and gave lenders back to a verifier that was to trust none. An emptied key file, a missing home or a gateway's missing key stopped it.

**Cause.** It wrote these from the node's role alone, and fell back on the peers' lists only for one kind of loss.

**Fix.** It keeps all four. A key that cannot be read comes from the nodes that list it, and a node with no home stays in their lists.

**Tests.** `operate.TestConfigureKeepsWhatIsNoAddress`, `TestNoLostHomeOrKeyStopsTheAddingOfASuccessor`.
