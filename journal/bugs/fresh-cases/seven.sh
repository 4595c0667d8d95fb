. "$(dirname "$0")/lib.sh"
must quayside init chain --no-tls --no-split --block-time 100ms --set game.window=80,game.clock=72 --load-accounts 100 --seed 3 --ledger $(hosts 1 7) --sequencers $(hosts 2 3) --verifiers $NET.30
mkdir first; cp chain/genesis.json first; up; must quayside proof get --account 1 -o before.json
others=$(nodes); must quayside configure chain --add-ledger $(hosts 5 7); start $(nodes 'ledger[7-9] ledger1[0-3]')
for n in $others; do stop $n; start $n; must quayside status --wait 60s --node $n; done; say "14 ledger nodes"
quayside load --network chain --seed 3 --accounts 100 --rate 300 --duration ${D:-200s} >load.log 2>&1 & load=$!
quayside liar heaviest-frame --count 40 --batches 40 --spread --style slow >liar.log 2>&1 & liar=$!; sleep 8
members=$(echo {0..6})
for i in {0..6}; do
  new=$((i + 7)); members="${members#* }"; must quayside decree validator d$i.json --add $(pub chain/ledger$new/node) --remove $(pub chain/ledger$i/node)
  for m in $members $new; do must quayside decree vote d$i.json --home chain/ledger$m; done
  must quayside decree send d$i.json; members="$members $new"; SIG=KILL stop ledger$i 2>/dev/null
  say "ledger$i is replaced; load runs: $(kill -0 $load 2>/dev/null && echo yes); liars out: $(grep -c 'is out' liar.log); liar runs: $(kill -0 $liar 2>/dev/null && echo yes)"
done
wait $load; say "load exit $?"; tail -6 load.log | cut -c1-250; wait $liar; tail -1 liar.log
must quayside proof get --account 1 -o after.json; unset QUAYSIDE_NETWORK; for p in before after; do q proof check $p.json --genesis first/genesis.json | sed -n '2p;$p'; done
