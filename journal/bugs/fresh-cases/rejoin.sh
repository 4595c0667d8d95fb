. "$(dirname "$0")/lib.sh"
BLOCK=100ms; found 5 1 1 --no-split --set game.window=60,game.clock=64
for n in $(nodes 'ledger[1-4]'); do sed -i '1i keep_blocks = 200' chain/$n/node.toml; done; up
n=0; while [ $(height) -lt 900 ]; do must quayside transfer --key shipper.key --to 2 1 USD; n=$((n+1)); done; must quayside backup l.tar
ready() { local t=$SECONDS; q status --wait 60s --node $1 | grep -E "^($1|STUCK|  exit)"; say "$((SECONDS - t)) s"; }
say "1: an emptied validator, with the only unpruned one frozen"
stop ledger4; rm -r chain/ledger4/data; signal STOP ledger0; start ledger4; ready ledger4; signal CONT ledger0; healthy
say "2: the unpruned one is emptied and killed five times as it rejoins; then all ledger nodes lose power, with no verifier"
stop ledger0 verifier0; mv chain/ledger0/data old0
for t in 0.3 1 2 3.3 0.6; do start ledger0; sleep $t; SIG=KILL stop ledger0; done 2>/dev/null
SIG=KILL stop $(nodes 'ledger[1-4]') 2>/dev/null; start $(nodes 'ledger*'); ready ledger0; h=$(height 1); sleep 2; say "from $h to $(height 1)"
start verifier0; q status --wait 30s | grep -E "^(warn|STUCK|  exit)"; say "$n were paid"; q balance --key maker.key
say "3: one node takes a backup while the ledger runs, and all lose power as it catches up"
stop ledger3 verifier0; rm -r chain/ledger3/data; q act --home chain/ledger3 --backup l.tar; start ledger3; sleep 0.7
SIG=KILL stop $(nodes 'ledger*') 2>/dev/null; start $(nodes 'ledger*'); sleep 20; q status | grep -E "^(ledger|STUCK|  exit)"; start verifier0; q status --wait 40s | grep -E "^(warn|STUCK|  exit)"
