. "$(dirname "$0")/lib.sh"
BLOCK=2s; found 1 1 1 --window 7d; cat out | cut -c1-300; up
quayside key new p.key >/dev/null; must quayside send --key chain/faucet.key --to $(pub p) 10000 USD
provide() { quayside provide --key p.key --verifier $NET.30:7400 --listen $NET.40:7600 --fee 0.2% --limit "1000 USD" >>p.log 2>&1 & PID[p]=$!; }
provide; sleep 6; q withdraw --key maker.key 400 USD --fast; q withdraw --key maker.key 700 USD --fast; q withdraw --key taker.key 50 USD
must quayside backup l.tar; q withdraw --key maker.key 300 USD --fast
say "restore: the second sale is lost"; stop ledger0; rm -r chain/ledger0/data; must quayside act --all chain --backup l.tar --yes; start ledger0; healthy; sleep 6
q withdrawal 0; q withdrawal 1; q withdrawal 2; q withdrawal 0 --fast --key maker.key; q withdraw --key shipper.key 500 USD --fast
q balance --key maker.key;  q balance --key maker.key --ledger; q balance --key p.key --ledger; q status; tail -5 p.log
