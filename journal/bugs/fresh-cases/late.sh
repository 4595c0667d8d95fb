. "$(dirname "$0")/lib.sh"
found 1 3 1 --no-split --gateways $NET.40; up
for n in gateway0:$NET.40:7300 sequencer0:$NET.20:7200; do
py - ${PID[${n%%:*}]} ${n#*:} <<'P'
from qs import *
import sys, collections
s = Signer("shipper.key"); e = lambda b: base64.b64encode(b).decode(); first = s.seq
body = json.dumps({"chain_id": e(CHAIN), "transactions": [e(s.sign([transfer(0, 2, 1)]))]}); H = {"Content-Type": "application/json"}
cs = [http.client.HTTPConnection(sys.argv[2]) for _ in range(150)]
for c in cs: c.request("GET", "/healthz"); c.getresponse().read()
os.kill(int(sys.argv[1]), 15); seen = collections.Counter(); time.sleep(.3)
for c in cs:  # one idle connection each 20 ms, from before the node's close until after its exit
    try: c.request("POST", "/quayside.v1.SequencerService/Submit", body, H); r = c.getresponse(); seen[r.status, r.read()[:40]] += 1
    except Exception as x: seen[type(x).__name__] += 1
    time.sleep(.02)
time.sleep(2); print(dict(seen), first, call("sequencers", "NextSequence", {"keys": [s.index]}, 1))
P
wait ${PID[${n%%:*}]}; start ${n%%:*}; healthy; done
