# Flake (e): a node could get a port that `fetch` refuses

Status: fixed

- **Showed:** the explorer's test waited four minutes for a healthy validator on port 10080, which no browser or TypeScript client can call: one devnet in 600.
- **Cause:** `serve.FreeAddress` drew from 10000 up, and `init` took any port.
- **Fix:** local ports start at 10100. `init` and `configure` refuse a new client port on the Fetch standard's list, as Node 20 has it. Nodes that are placed already stay.
- **Test:** `serve.TestLocalPortsLieAboveThoseThatFetchBlocks` and `cli.TestAPortThatFetchBlocksIsRefused`.
