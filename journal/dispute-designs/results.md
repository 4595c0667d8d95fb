# Results

## Four designs

The worst of four styles of liar, for each figure.

| design | liars | true root final | blocks to decide | honest moves | honest bonds |
| --- | --- | --- | --- | --- | --- |
| in turn | 1 | yes | 300 | 4 | 1 |
| in turn | 10 | yes | 1420 | 40 | 1 |
| in turn | 50 | yes | 7100 | 200 | 1 |
| in turn | 200 | yes | 28400 | 800 | 1 |
| in turn | 1000 | yes | 142000 | 4000 | 1 |
| in turn | 2000 | yes | 284000 | 8000 | 1 |
| in turn | 5000 | yes | 710000 | 20000 | 1 |
| in turn | 10000 | yes | 1420000 | 40000 | 1 |
| in turn | 20000 | yes | 2840000 | 80000 | 1 |
| tournament | 1 | yes | 300 | 4 | 1 |
| tournament | 10 | yes | 804 | 16 | 1 |
| tournament | 50 | yes | 1324 | 28 | 1 |
| tournament | 200 | yes | 1844 | 40 | 1 |
| tournament | 1000 | yes | 2486 | 48 | 1 |
| tournament | 2000 | yes | 2751 | 52 | 1 |
| tournament | 5000 | yes | 3034 | 64 | 1 |
| tournament | 10000 | yes | 3284 | 72 | 1 |
| tournament | 20000 | **no**: ambush | 3590 | 91 | 1 |
| shared tree | 1 | yes | 300 | 8 | 2 |
| shared tree | 10 | yes | 300 | 66 | 11 |
| shared tree | 50 | yes | 300 | 299 | 50 |
| shared tree | 200 | yes | 300 | 1143 | 197 |
| shared tree | 1000 | yes | 303 | 5235 | 973 |
| shared tree | 2000 | yes | 348 | 10086 | 1897 |
| shared tree | 5000 | yes | 446 | 24003 | 4367 |
| shared tree | 10000 | yes | 563 | 36817 | 7734 |
| shared tree | 20000 | **no**: slow | 637 | 24370 | 8314 |
| ranked duels | 1 | yes | 300 | 4 | 1 |
| ranked duels | 10 | yes | 300 | 40 | 1 |
| ranked duels | 50 | yes | 300 | 200 | 1 |
| ranked duels | 200 | yes | 300 | 800 | 4 |
| ranked duels | 1000 | yes | 300 | 3938 | 16 |
| ranked duels | 2000 | yes | 300 | 5429 | 32 |
| ranked duels | 5000 | yes | 338 | 6117 | 79 |
| ranked duels | 10000 | yes | 415 | 7408 | 157 |
| ranked duels | 20000 | yes | 561 | 10306 | 313 |

## Where ranked duels fail

Liars that each stake more than the verifier, in the window's last block.

| richer liars | styles that win |
| --- | --- |
| 63 | |
| 64 | slow jam ambush |
| 65 | slow jam ambush |
| 66 | slow jam ambush |
| 70 | slow jam ambush |
| 80 | slow jam ambush |
| 128 | slow jam ambush |

## Cover, parts and clock

6,000 liars in ambush on 12 batches, all but one place of the cover taken, and 2 of 7 validators censoring.

| cover | steps | clock | bound | most duels | clock needed, by the argument | slack | clock used |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32 | 64^7 | 130 | 562 | 976 | 52 | 78 | 33 |
| 48 | 64^7 | 130 | 562 | 1592 | 80 | 50 | 50 |
| 64 | 64^7 | 130 | 562 | 2464 | 120 | 10 | 102 |
| 64 | 64^7 | 100 | 502 | 2464 | 120 | -20 | 85 |
| 64 | 64^7 | 149 | 600 | 2464 | 120 | 29 | 104 |
| 64 | 8^14 | 130 | 562 | 2464 | 240 | -110 | **all: it lost** |
| 64 | 128^6 | 130 | 562 | 2464 | 120 | 10 | 79 |
| 64 | 256^5 | 130 | 562 | 2464 | 90 | 40 | 75 |
| 70 | 64^7 | 149 | 600 | 2857 | 140 | 9 | 108 |
| 80 | 64^7 | 149 | 600 | 3592 | 180 | -31 | 115 |
| 80 | 256^5 | 149 | 600 | 3592 | 135 | 14 | 123 |
| 100 | 64^7 | 130 | 562 | 5362 | 316 | -186 | **all: it lost** |
| 100 | 64^7 | 149 | 600 | 5362 | 316 | -167 | 140 |
| 100 | 256^5 | 149 | 600 | 5362 | 237 | -88 | 109 |
| 100 | 64^7 | 316 | 934 | 5362 | 316 | 0 | 159 |
