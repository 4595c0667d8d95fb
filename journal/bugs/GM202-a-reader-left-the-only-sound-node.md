# GM202: replay crawled while some ledger archives hung

Status: fixed

**How it showed.** In the checker's scenario `archive`, a replay from block 1 missed its window in 10 tries of 10 while three of five archives failed. The scenario was then changed to ask only the sound nodes.
An emptied challenger reads in the same way.

**Cause.** A reader left a node that gave a block slowly, and counted the wait for the nodes that it had asked first. So it left the sound node after every block, and went back to those that hung.

**Fix.** A node is timed from when it was asked. The scenario's liar asks all five again.

**Test.** `ledgerclient.TestAReaderStaysWithTheNodeThatOutranThoseWhoseArchivesHang`. Before, each of 40 reads waited for all three nodes that hang.

**Cost.** None.

**Second reading.** Nothing was found in the change. It was not run again.
