# SQ104: Readers' feeds cost the sequencers one election after another

Status: fixed

**Found by** a model tester, on 80eb7e1.

**How it showed.** With 1,000 unfiltered provisional feeds on each of three one-core sequencers, 27 of 600 payments were served, and the
term rose by 13. 6,000 streams of posted marks on each caused an election too.

**Cause.** Each feed made and encoded its messages as fast as it could, and Go's scheduler has no priorities, so Raft waited behind them
all.

**Fix.** Feeds take turns, by client, at a quarter of the cores, and marks at a third. A turn makes and encodes one message, and is charged
its processor time. The write comes after it, so a slow reader holds no turn. That load now serves 585 payments with no election. Encoding
each update once for all readers would not have helped, since each may have its own filter. Feeds of books have 32 seats, since each copies
a market. A gateway has the same rations, buffers 256 KiB of a feed in place of 4 MiB, bounds a sequencer's answers, and no longer blames
its reader for one that does not decode.

**Cost.** Honest readers get no more than those shares either, even of an idle node. A message holds two frames in place of 16. A follower
serves 32 relays.

**Test.** `front.TestAnyNumberOfFeedsKeepToTheirShareOfTheCores`.
