# CL101: Leaving a Python `with` block hid a dropped payment

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** a signer that the program no longer held had its last transaction fail, and the block ended with no error.
- **Cause:** the client held its signers weakly.
- **Fix:** it holds one whose last transaction has failed with nobody waiting.
- **Cost:** such a signer lives as long as its client.
- **Tests:** `test_leaving_a_client_s_block_tells_of_a_signer_that_the_program_has_dropped`.
