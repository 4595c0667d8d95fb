# CM3: `init` took a client port that `fetch` refuses

Status: fixed

- **Showed:** a node on port 10080 is healthy, and no browser or TypeScript client can call it.
- **Cause:** any port from 1 to 65534 was taken.
- **Fix:** `init` and `configure` refuse a new client port on the Fetch standard's list, as Node 20 has it. Nodes that are placed already stay.
- **Test:** `cli.TestAPortThatFetchBlocksIsRefused`.
