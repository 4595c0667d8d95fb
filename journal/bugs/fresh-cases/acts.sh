. "$(dirname "$0")/lib.sh"
BLOCK=20ms; found 5 1 1 --no-split; up; paid=0
for round in $(seq ${ROUNDS:-8}); do
  stop ledger4; must quayside transfer --key shipper.key --to 2 1 USD; paid=$((paid + 1))
  SIG=KILL stop $(nodes 'ledger[0-3]') 2>/dev/null; story=
  for try in 1 2 3 4 5 6; do
    rm -f act*.json; order=$(shuf -e 0 1 2 3); finish= again=
    for i in $order; do # each signs a copy of the first one's file
      [ -e act.json ] && cp act.json act$i.json; quayside act act$i.json --home chain/ledger$i --yes >said 2>&1; code=$?; story="$story $i:$code"
      [ -e act.json ] || cp act$i.json act.json 2>/dev/null
      [ $code = 0 ] && continue
      finish=$(grep -oP -- '--finish \K\d+' said | head -1); again=1; [ -n "$finish" ] || story="$story($(tail -1 said | cut -c11-70))"; break
    done
    [ -z "$again" ] && break; [ -z "$finish" ] && continue
    for i in 0 1 2 3; do quayside act --home chain/ledger$i --finish $finish --yes >said 2>&1 || say "finish $i: $(cat said)"; done; story="$story finish"
    start $(nodes 'ledger[0-3]'); within 40 "[ \$(height 0) -ge $finish -a \$(height 1) -ge $finish -a \$(height 2) -ge $finish -a \$(height 3) -ge $finish ]"; stop $(nodes 'ledger[0-3]')
  done
  start $(nodes 'ledger[0-3]'); quayside transfer --key shipper.key --to 2 1 USD --timeout 40s >said 2>&1 && paid=$((paid + 1)) || { cat said; q status; exit 1; }
  say "$story"; start ledger4; healthy
done
say "$paid paid"; q balance --key maker.key
