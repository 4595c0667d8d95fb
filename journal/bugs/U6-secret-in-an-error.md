# U6: a private key was printed

Status: fixed

- **Showed:** `QUAYSIDE_KEY="$(cat a.key)" quayside balance --json` printed the key on both outputs.
- **Cause:** errors quote a file's name, and the parser quotes an argument.
- **Fix:** before anything is parsed, an argument or setting with a key's text in it is refused unquoted. `keyfile.Read` does the same for programs, and for a key in hex.
- **Test:** `cli.TestAKeyInPlaceOfANameIsNeverPrinted`.
- **Second reading:** gave a key's file as the network, genesis, decree, proof and each table, and a key in a cell. Found CM13.
