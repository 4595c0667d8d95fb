. "$(dirname "$0")/lib.sh"
must quayside init chain --no-tls --no-split --block-time 100ms --set game.window=100,game.clock=64 --load-accounts 60 --seed 3 --ledger $NET.10 --sequencers $NET.20 --verifiers $NET.30,$NET.31
mv chain/verifier1 v1; mkdir chain/verifier1; mkfs.ext4 -q -m0 v.img 6G >/dev/null; mount -o loop v.img chain/verifier1; MOUNTS+=($W/chain/verifier1); cp -a v1/* chain/verifier1
sed -i '1i history_mib = 1' chain/verifier1/node.toml; sed -i '/^history_from/d' chain/verifier1/node.toml; grep -v '^#' chain/verifier1/node.toml | grep .
[ -z "${PRUNE-}" ] || { sed -i '1i keep_blocks = 300' chain/ledger0/node.toml; }
printf '[archive]\nlocation = "archive"\n' >>chain/verifier1/node.toml
mkdir -p chain/verifier1/archive; touch chain/verifier1/archive/history; start $(nodes); sleep 4
load() { quayside load --seed 3 --accounts 60 --rate 600 --duration $1 --ledger $NET.10:7100 --sequencers $NET.20:7200 --verifiers $NET.30:7400 >load.log 2>&1 || tail -3 load.log; }
load 95s & l=$!; sleep 75; ls -l chain/verifier1/data; ls chain/verifier1/data/history | grep -c meta
free=$(df -B1 --output=avail chain/verifier1 | tail -1); fallocate -l $((free - 600 * 2 ** 20)) chain/verifier1/filler; wait $l
q status | grep -E "^(verifier|warn)"
py - <<'P'
from qs import *
import random, collections
both = lambda m, b: [call("verifiers", m, b, n) for n in (0, 1)]
def clean(a):
    for k in "position", "freshness", "timeMs", "finalBatch": a.pop(k, None)
    for b in a.get("blocks", []): b.pop("lagBlocks", None); b.pop("replayMs", None)
    return a
time.sleep(2); H, N = height(), position(); R = random.Random()
t0, t1 = (int(V("ListBlocks", **{"from": h, "limit": 1})["blocks"][0]["timeMs"]) for h in (1, H - 1))
T = lambda: R.randint(t0 - 2000, t1); n = lambda: R.randrange(N)
def some(**kw): return {k.rstrip("_"): v for k, v in kw.items() if R.random() < .5}
def trade():
    ts = V("ListTrades", market=R.randrange(3), from_time_ms=R.randint(t0, t1 - 25000), limit=3); ts = ts.get("trades") or exit(str(ts))
    return R.choice(ts)
def order(): t = trade(); return dict(account=t.get("maker", 0), market=t.get("market", 0), id=t.get("makerOrder", 0), **some(before=n(), limit=2))
asks = {"GetStatement": lambda: dict(account=R.randrange(60), limit=R.choice([1, 7, 300, 5000]), **R.choice([some(from_=n()), some(from_time_ms=T(), to_time_ms=T()), some(latest=True)])),
 "ListTrades": lambda: dict(limit=R.choice([1, 5, 1000]), **R.choice([{"market": R.randrange(3)}, {"all_markets": True, "account": R.randrange(60)}]), **R.choice([some(after=trade()["id"]), some(from_time_ms=T())]), **R.choice([some(before=trade()["id"]), some(to_time_ms=T())])),
 "GetOrder": order, "ListCandles": lambda: dict(market=R.randrange(3), interval="1m", **some(limit=R.choice([1, 2, 5]), from_time_ms=T() - 60000, to_time_ms=T())),
 "ListBlocks": lambda: {"from": R.randrange(1, H - 30), "limit": R.choice([1, 20])}, "GetTransaction": lambda: {"number": n()}}
seen = collections.Counter(); end = time.time() + 40
while time.time() < end:
    m = R.choice(list(asks)); b = asks[m](); want, got = map(clean, both(m, b))
    v = "refused" if got.get("code") == "out_of_range" else "same" if want == got else "same error" if want.get("code", 0) == got.get("code") else "DIFFERS"; seen[m, v] += 1
    if v == "DIFFERS" and seen[m, v] < 4: print(m, b, {k: (str(want.get(k))[:200], str(got.get(k))[:200]) for k in {*want, *got} if want.get(k) != got.get(k)})
print(sorted(seen.items()))
P
say "something takes every last byte, and the node is restarted"; ls -l chain/verifier1/data | grep ballast
fallocate -l 5G chain/verifier1/filler2 2>/dev/null; sleep 3; alive verifier1 && say alive; ls -l chain/verifier1/data | grep ballast; q status | grep -E "^(verifier|warn)"
sleep 5; alive verifier1 || { say "it exited; a restart:"; start verifier1; sleep 10; alive verifier1 || tail -1 verifier1.log | cut -c1-300; ls -l chain/verifier1/data | grep ballast; }
ls chain/verifier1/data/history | grep -c meta
