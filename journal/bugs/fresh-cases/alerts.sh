. "$(dirname "$0")/lib.sh"
BLOCK=100ms; found 1 1 1; up; nodes
cat >poll.py <<'P'
import re, sys, time, urllib.request
seen, end = {}, time.time() + float(sys.argv[2])
while time.time() < end:
    try: page = urllib.request.urlopen(f"http://{sys.argv[1]}/metrics", timeout=2).read().decode()
    except OSError: page = ""
    for name, v in re.findall(r"^(quayside_verifier_(?:safety_blocks|alert\S*)) (\S+)", page, re.M):
        if (float(v) < 75) if "safety_blocks" in name else float(v) > 0: seen.setdefault(name, []).append((round(time.time() % 100, 2), v))
    time.sleep(0.01)
print(sys.argv[1], {k: (len(v), v[0], v[-1]) for k, v in seen.items()})
P
both() { py poll.py $NET.30:7400 $1 & a=$!; py poll.py $NET.30:7401 $1; wait $a; grep -ho 'alert[^ ]*[ =:"]*[a-z_]*.\{0,120\}' verifier*.log | tail -n 8; }
V=$(nodes 'verifier*')
say "1: both are killed after a beaten false root, and start empty"
must quayside transfer --key shipper.key --to 2 1 USD; quayside liar moved-cent 2>&1 | tail -1
SIG=KILL stop $V 2>/dev/null; rm -rf chain/verifier*/data verifier*.log; start $V; both 8; healthy
say "2: every node stops, and the verifiers start 4 s before the ledger"
must quayside transfer --key shipper.key --to 2 1 USD; until_block $(($(height) + 240)); stop $(nodes); rm verifier*.log
start $V; (sleep 4; exec quayside ledger --home chain/ledger0 >>ledger0.log 2>&1) & start sequencer0; both 12; healthy
