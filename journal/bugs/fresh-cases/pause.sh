. "$(dirname "$0")/lib.sh"
BLOCK=100ms; found 1 1 1 --no-split --set game.window=60,game.clock=64; up; purse taker maker
race() { # the taker hammers from now; the maker cancels once the taker's first order is posted
py - "$@" <<'P'
from qs import *
import sys, collections
tk, mk = Signer("taker.key"), Signer("maker.key")
at = int(sys.argv[1]); seen = collections.Counter()
while height() < at: time.sleep(.01)
buy = tk.sign([place(0, 1, 0, 2500, 100, "ioc")])
while (r := submit([buy], True)[0]).get("status") == "REFUSED": seen[r["refusal"].get("reason")] += 1; time.sleep(.005)
tx = V("GetTransaction", key_sequence={"key": tk.index, "sequence": tk.seq - 1}, at_least={"height": r["height"]})["transaction"]
print("refused", dict(seen), "taker at", tx["height"], [o["outcome"] for o in tx["operations"]])
tx = mk.do([cancel_all()]); print("cancel at", tx["height"], json.dumps(tx["operations"])[:250])
P
}
say "1: a decree on fees, with a forced order that is due just after its pause"
must quayside order place --key maker.key sell 100 LAX-USD --price 25 --id 1
at=$(($(height) + 160)); must quayside decree room d.json --set fees.open_account=500 --at $at; enact d.json; say at $at
until_block $((at - 3)); q order place --key taker.key buy 5 LAX-USD --price 25 --type ioc --force
race $at
say "2: the ledger stops, and goes on by an act that loses nothing"
until_block $((at + 150)); must quayside order place --key maker.key sell 100 LAX-USD --price 25 --id 2
stop ledger0; q act --all chain --yes; start ledger0; sleep 0.5; healthy; race 0
say "3: a restore loses the maker's cancel"
until_block $(($(height) + 150)); must quayside order place --key maker.key sell 100 LAX-USD --price 25 --id 3; sleep 1
must quayside backup l.tar; must quayside order cancel-all --key maker.key; stop ledger0; rm -r chain/ledger0/data
q act --all chain --backup l.tar --yes; start ledger0; healthy
q order place --key taker.key buy 5 LAX-USD --price 25 --type ioc; q order cancel-all --key maker.key
