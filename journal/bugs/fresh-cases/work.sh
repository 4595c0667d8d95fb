. "$(dirname "$0")/lib.sh"
found 1 1 1 --no-split; up; purse maker
cat >w.py <<'P'
from qs import *
import sys, os, signal, pickle
step, how = sys.argv[1:3]
if step == "rest":
    mk, of = Signer("maker.key"), Signer("office.key")
    mk.do([cancel_all()]); of.do([cancel_all()])
    for n in range(2): mk.do([place(0, 1 + n * 200 + i, 1, 2500 + n * 200 + i, 1) for i in range(200)])
    of.do([place(1, 1 + i, 1, 100 + i, 1) for i in range(120)])
elif step == "send":
    mk, tk, sh = Signer("maker.key"), Signer("taker.key"), Signer("shipper.key"); h = height()
    os.kill(int(sys.argv[3]), 9)
    if how == "expiry": first = mk.sign([cancel_all()], last=h + 12)
    else: first = mk.sign([cancel(0, 9999)])
    txs = [first, tk.sign([place(0, 1, 0, 3000 if how == "expiry" else 300000, 400, "ioc")])] + [sh.sign([place(1, 1 + i, 0, 1000, 3, "ioc")]) for i in range(40)]
    print({r.get("status") for r in submit(txs)})
    pickle.dump([(tk.index, tk.seq - 1)] + [(sh.index, sh.seq - 40 + i) for i in range(40)], open("sent", "wb"))
else:
    for n, (k, s) in enumerate(pickle.load(open("sent", "rb"))):
        tx = V("GetTransaction", key_sequence={"key": k, "sequence": s})["transaction"]; o = tx["operations"][0]
        print(tx["height"], o["outcome"], len(o.get("fills", o.get("trades", []))), end="; ")
    print()
P
for how in expiry overdue; do
  say $how; py w.py rest $how; py w.py send $how ${PID[ledger0]}; SIG=KILL stop sequencer0 2>/dev/null; start ledger0; sleep 3
  [ $how = overdue ] && { quayside deposit --key chain/faucet.key --account 3 500000 USD --timeout 2s >/dev/null 2>&1; }
  until_block $(($(height) + 45)); start sequencer0; healthy; sleep 2; py w.py read $how; sleep 12
done
