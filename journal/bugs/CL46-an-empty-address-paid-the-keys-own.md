# CL46: `--to ""` paid the key's own address

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** `withdraw --to "" 2 USD`, as from an unset shell variable, withdrew to the key's own address. `leave` read the flag in the same way.
- **Cause:** an empty flag was taken for an absent one.
- **Fix:** both refuse it.
- **Test:** `cli.TestAnEmptyAddressIsNotTakenForTheKeysOwn`.
- **Cost:** a script that meant the key's own address must leave the flag out.
- **Second reading:** `withdraw`, with or without `--force`, and `leave` exit with 2. So do an empty `--to` in `send` and `transfer`, and an empty `--account` or `--reference`. A true address, and no flag, still withdraw.
