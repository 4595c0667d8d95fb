# PA110: The libraries paid an address in lower case with a wrong digit

Status: fixed

- **Found by** a model reader of PA61, on 80eb7e1.
- **Showed:** the obvious parser, and `withdraw`, took plain hex.
- **Cause:** the strict parser was the one with the longer name.
- **Fix:** TypeScript's and Python's `parseAddress` need the checksum, as does a withdrawal to any key but the signer's. Go's lenient parser is now `AddressFromAPI`.
- **Cost:** programs that pass plain hex must change. Keys that are added, or that open an account, may still be plain, since programs make them.
- **Tests:** the `bare` addresses of the shared cases.
