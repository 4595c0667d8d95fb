# The fixes after 80eb7e1: their cost, their second reading, and what is left to try

## Cost

`quayside bench cluster --accounts 3000000 --rate 200000 --duration 60s --faults` ran on 80eb7e1 and 7f1e9db in turn, on 32 EPYC cores with fresh seeds.
Each run posted over 199,950 a second, refused nothing and broke no promise. None had a dispute, and the offered rate hides any loss at the limit.
[SQ112](bugs/README.md) measured one there, in the leader alone.

| build | p99 wait, ms | largest node, MB | processor, s |
| --- | --- | --- | --- |
| 80eb7e1 | 2,526 (on a busy host), 2,115, 2,114 | 3,681, 3,713, 3,749 | 1,866, 1,626, 1,633 |
| 7f1e9db | 2,116, 2,146, 2,126 | 3,742, 3,798, 3,883 | 1,655, 1,576, 1,600 |

## Second readings

Three models that wrote none of the fixes tried them on real processes. They found nine bugs that a fix had caused, and three gaps. Each is mended, and is in its bug's entry.

A fourth read every line that was removed from a test, and found five tests narrower. Three got back what they had lost. `e2e/released` still passes over `gathered`, and looks for those fees in their account instead.
The exact case that capped safety at the grace went with the formula that it tested. The game's own property test replaces it, and nobody has confirmed that it covers that case.

Nobody but their authors has tried these on real processes:

- LV100 to LV115, CL151, CL152, AP8 to AP11 and EX92;
- SQ100 to SQ103, SQ106 to SQ111, GM101 to GM106, GM108 to GM112, and the inbox's rationing;
- ER100, ER102, ER103, ER105 to ER107, ER109 and ER113; PA106, PA107, PA109 and PA110; most of CL100 to CL110;
- RU103 to RU105, forced orders that do not take, folded references, and the mends of the twelve above.

## Leads that nobody has staged

- A verifier that crashes again and again may still hold a restarted ledger without limit.
- A restore may stop trade for days at the backlog's limit. An empty `witness.bin` once stopped a sound node from starting.
- `CheckPurchase` answers from a state that was taken on a lender's word.
- No hold follows 30 s in which both followers' disks were frozen.
- A storm of TLS handshakes makes challengers and sequencers wait among strangers. Two seats for snapshots are never evicted.
- A revoked trading key's tripped dead man's switch may outlive it, and the app cannot reset it.
