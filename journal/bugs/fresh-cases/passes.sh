. "$(dirname "$0")/lib.sh"
export GOMAXPROCS=2; found 1 1 1 --no-split; up; unset GOMAXPROCS
cat >flood.py <<'P'
from qs import *
import sys, collections
s = Signer("taker.key"); txs = [s.sign([transfer(0, 0, 1)]) for _ in range(4096)]
if sys.argv[1] == "replays": [submit(txs[i:i+256], True) for i in range(0, 4096, 256)]
else: txs = [bytes([i % 4]) + t[1:-40] + bytes([t[-40] ^ 1]) + t[-39:] for i, t in enumerate(txs)]  # under the users' own keys
e = lambda b: base64.b64encode(b).decode()
body = json.dumps({"chain_id": e(CHAIN), "transactions": [e(t) for t in txs]}).encode(); seen = collections.Counter(); end = time.time() + 12
def flood():
    while time.time() < end:
        try:
            c = http.client.HTTPConnection(sys.argv[2]); c.request("POST", "/quayside.v1.SequencerService/Submit", body, {"Content-Type": "application/json"})
            raw = c.getresponse().read(); c.close(); seen["overloaded" if b"OVERLOADED" in raw else "answered"] += 1
        except OSError: seen["failed"] += 1
ts = [threading.Thread(target=flood) for _ in range(48)]; [t.start() for t in ts]; open("flooding", "w"); [t.join() for t in ts]; print(dict(seen))
P
for how in replays forgeries; do
  say $how; rm -f flooding; py flood.py $how $NET.20:7200 & f=$!; within 60 '[ -e flooding ]'; sleep 1; ok=0 bad=0 worst=0
  for i in $(seq 10); do t=$(date +%s%N); quayside transfer --key shipper.key --to 2 1 USD --timeout 5s >/dev/null 2>&1 && ok=$((ok+1)) || bad=$((bad+1))
    t=$((($(date +%s%N) - t) / 1000000)); worst=$((t > worst ? t : worst)); done
  say "paid $ok, failed $bad, slowest $worst ms"; wait $f
done
