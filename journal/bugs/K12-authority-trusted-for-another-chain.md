# K12: one chain's certificate authority was trusted for another

Status: fixed

**How it showed.** By reading, and then in the test. A Go program that had opened two chains accepted either one's certificates from the other's nodes, so one operator could pose as the other's verifier.

**Cause.** `ca.pem` was added to one pool for the whole process.

**Fix.** A `Network` carries its own `Roots`, and its client trusts no others. Nodes and tools keep the shared pool, since each serves one chain.

**Test.** `client.TestOneChainsAuthorityIsNotTrustedForAnother`.

**Cost.** A program that builds a `Network` by hand must give it `Roots`, or call its `Trust`.
