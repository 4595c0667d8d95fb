# What the fixes of release 0.4.0 cost

**At 40,000 a second they cost a sequencer 300 MB, and no speed that we could measure. A saturated leader accepts about half as much as before.**
400,000 a second still holds without gateways. Through gateways it held only on a quiet host. We kept the fixes.

Release 0.3.0 (80eb7e1) and a build of 0.4.0 (06d9b4d9) ran in turn, three times each, with the same fresh seeds and no faults. Each section had a new virtual
machine: 32 Zen 3 cores without AVX-512 IFMA, 128 GiB and one disk. Every run is listed, in order. None had a wrong answer or an unaccounted request.
*Withheld* is how long the machine's cores waited for their host, in all, during a round. Processor time includes the load and the start.

## Without gateways

    quayside bench cluster --accounts 3000000 --rate 40000 --duration 60s --json
    quayside bench cluster --accounts 3000000 --rate 400000 --duration 60s --ledger 4 --verifiers 1 --connections 16 --json

The seeds were 26811 to 26813, and 16544 to 16546. Nothing was refused.

| | 0.3.0 at 40,000 | 0.4.0 at 40,000 | 0.3.0 at 400,000 | 0.4.0 at 400,000 |
| --- | --- | --- | --- | --- |
| posted a second | 39,998; 39,999; 39,999 | 39,998; 39,998; 39,998 | 399,863; 399,782; 399,894 | 399,754; 399,935; 399,837 |
| median to `accepted`, ms | 3.6; 3.1; 3.2 | 3.3; 3.3; 3.4 | 24; 21; 19 | 31; 30; 28 |
| p99, ms | 16.0; 11.7; 11.9 | 12.6; 14.7; 13.6 | 580; 80; 62 | 226; 131; 254 |
| median to `posted`, s | 1.13; 1.12; 1.12 | 1.12; 1.12; 1.13 | 1.31; 1.16; 1.15 | 1.26; 1.22; 1.27 |
| p99, s | 2.11; 2.10; 2.10 | 2.11; 2.11; 2.11 | 2.67; 2.14; 2.14 | 2.48; 2.35; 2.53 |
| processor, s | 829; 719; 731 | 733; 732; 751 | 1,435; 1,279; 1,240 | 1,368; 1,331; 1,308 |
| largest sequencer, MB | 1,682; 1,678; 1,683 | 1,987; 1,975; 1,995 | 2,354; 2,286; 2,335 | 2,541; 2,556; 2,663 |
| largest verifier, MB | 2,615; 2,639; 2,672 | 2,873; 2,837; 2,767 | 3,982; 3,690; 3,660 | 3,889; 3,961; 3,907 |
| withheld, s | 32; 1; 1 | 1; 5; 2 | 10; 2; 1 | 2; 3; 1 |

We did not look for what takes the memory.

## Through gateways, and the parts

The host was busy. A round ran these three, with a seed from 5514 to 5516:

    quayside bench cluster --accounts 3000000 --rate 400000 --duration 60s --ledger 4 --verifiers 1 --connections 16 --gateways 2 --json
    quayside bench replay --mix exchange --txs 3600000 --json
    taskset -c 0-7 go test ./internal/node/sequencer/leader -run '^$' -bench Leader -benchtime 1x -args -width 4 -work 6000000 -txs 12000000

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| cluster: posted a second | 399,873; 399,551; 399,883 | **233,687; 283,769; 376,140** |
| refused | none | **41%; 28%; 4.9%,** nearly all as `overloaded` |
| median to `accepted`, ms | 45; 49; 26 | 1,705; 790; 140 |
| p99, ms | 667; 169; 82 | missed |
| median to `posted`, s | 1.40; 1.27; 1.22 | 3.08; 2.17; 1.46 |
| p99, s | 2.62; 2.30; 2.36 | missed |
| processor, s | 1,521; 1,395; 1,281 | 1,127; 1,256; 1,525 |
| largest sequencer, MB | 2,244; 2,175; 2,218 | 2,519; 2,549; 2,607 |
| replay: thousands a second | 505; 805; 935 | 422; 626; 787 |
| processor µs a transaction | 12.3; 10.3; 9.5 | 12.5; 11.3; 10.3 |
| leader: thousands accepted a second | 786; 996; 1,376 | **543; 664; 685** |
| then, seconds to post the last | 2.9; 2.5; 3.0 | 2.0; 2.0; 1.5 |
| withheld, s | 432; 356; 39 | 793; 352; 89 |

## The causes

We suspected two fixes, and took each out of a build for this trial alone. One build always trusted its gateways, as `trust_gateways = true` does.
The other lacked the leader's call of `awaitWeights`, which is [SQ112](bugs/SQ112-unfilled-orders-shut-everybody-out.md)'s wait for real gas.
The commands were those above, with `--duration 20s`, 6 million transactions for the leader, and seeds 28297 to 28299. The host began busy and ended quiet.

| | 0.3.0 | 0.4.0 | 0.4.0 without the fix |
| --- | --- | --- | --- |
| through gateways: posted a second | not run | 122,772; 286,037; 399,227 | 236,572; 387,693; 399,759 |
| refused | | 65%; 25%; none | 37%; none; none |
| p99 to `accepted`, ms | | missed; missed; 238 | missed; 595; 124 |
| p99 to `posted`, s | | missed; missed; 2.14 | missed; 2.66; 2.56 |
| leader: thousands accepted a second | 947; 1,078; 1,341 | 481; 647; 660 | 901; 1,270; 1,419 |
| then, seconds to post the last | 3.5; 3.6; 3.7 | 2.0; 1.6; 1.7 | 3.4; 3.8; 3.8 |
| replay: thousands a second | 604; 698; 903 | 605; 1,003; 970 | |
| withheld, s | 80; 39; 1 | 792; 263; 6 | in the same rounds |

- **The wait for real gas explains the leader's loss.** Its own entry had measured 17% to 29%, on four cores. Part of the old rate was backlog:
  counted until the last was posted, the quietest round of 12 million lost 39%. We infer that no cluster now reaches the 823,000 that 0.3.0 served at the `1m` caps.
- **The second check of gateways' signatures explains part of the cluster's loss.** Trusting them served more in both busy rounds, though it ran second on a host that was calming.
- **Replay shows no loss that we can tell from the hosts' noise.** It was slower in three pairs, and level or faster in the other three.

One trial of flags at 200 a second through two gateways, with all nodes on one core, had not ended after 50 s on 0.3.0. It passed on 0.4.0. We did not look into it.

## Twenty minutes under attack

These ran at 40,000 a second with `--faults --false-roots 200 --verifiers 1`, on 16 Zen 5 cores. They ran on different days, and builds and tests filled the other cores for 0.4.0's, so they do not show what the fixes cost.

| build | withheld by the host | posted | refused attempts | p99 to `accepted`; to `posted` | verdict |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | unknown | 48 million | none | unknown; 2.20 s | passed |
| 64534cd | about 45% | stopped after 9 minutes | 550,647 | | **failed,** by [GM766](bugs/GM766-tidewells-load-counted-as-heavy.md) |
| b813f7f, seed 66806044 | 48% | 48 million | 17,707, as `UNAVAILABLE` | 684 ms; 3.33 s | passed |

The last had 19 kills, and every node was ready within 38 s of its restart. All 200 false roots were removed, with at most 25 blocks of a clock used. Its 106,477 `unknown` answers were all settled by sending again.
The refusals all came in the ten seconds around one pause of 2.2 s, while a sequencer was down. The audit held, and left four promises unexercised.
