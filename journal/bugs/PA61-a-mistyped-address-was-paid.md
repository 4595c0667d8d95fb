# PA61: an address in lower case with one wrong digit was paid

Status: fixed

- **Found by** a reader of the design, who tried `withdraw`.
- **Showed:** 5 of 8 typing errors in an address as the API prints it were paid.
- **Cause:** hex in one case has no checksum, and about half of all 32-byte strings are valid keys.
- **Fix:** whatever gives an address money or rights needs the checksum: `withdraw`, `send`, `leave`, `key add`, decrees and `--balances`.
  The first four also take one case for the key's own address, or one that the ledger has an account for, so most scripts go on. Mixed case is now checked in JSON and TOML too.
  `balance --address` printed a mistyped address with a fresh checksum, ready to copy. It now shows what was typed.
- **Tests:** `jobs.TestJobs/typed_numbers_and_addresses` and `founding.TestBalancesAreGatheredByKey`.
- **Cost:** a program that writes a file of opening balances must write the checksums.
- **Not chosen:** a command that adds a checksum, which would bless a typing error. Nor do the clients' `ParseAddress` and `parseAddress` change, since programs give them the API's own answers.
  Each has a strict twin for what a person types.
- **Second reading:** on real processes, a valid key with one wrong digit was refused by `withdraw`, also in capitals with `--force`, and by `leave`, `key add` and `decree operator`.
  `stake show` and `balance` printed it with no checksum.
