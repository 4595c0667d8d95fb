# DK90: a file damaged in its version and elsewhere stopped a node

Status: fixed

- **Showed:** seed 987 of `follow.TestSimulation` gave up on a checkpoint of "version 257".
- **Cause:** an unknown version counted as damage only if the rest of the file was whole.
- **Fix:** a file is another release's only if its checksum fits its own header.
