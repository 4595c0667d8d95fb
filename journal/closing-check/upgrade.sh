#!/bin/bash
# usage: upgrade.sh OLD NEW DIR SEED RATE
# The OLD release founds a chain and runs it. Every node moves to NEW, in turn.
# Under a recorded load, decrees then bring the open game, the new rules and the new caps. The record is audited.
set -u
old=$1 new=$2 dir=$3 seed=$4 rate=$5 accounts=100000
declare -A pid
trap 'kill ${pid[@]} 2>/dev/null' EXIT
say() { echo "[$SECONDS s] $*"; }
must() { "$@" || { say "FAILED: $*"; exit 1; }; }
hosts() { echo "$@" | tr ' ' ,; }
start() { "$1" "${2%[0-9]}" --home "$2" >>"$2.log" 2>&1 & pid[$2]=$!; }
crash() { say "kill $1"; kill -9 "${pid[$1]}"; wait "${pid[$1]}" 2>/dev/null; sleep 2; start "$new" "$1"; }
ready() { "$new" status --wait 15s >status.txt 2>&1 || say "FAILED: status after $1: $(cat status.txt)"; }
ask() { curl -s -H content-type:application/json -d {} "127.0.0.1:$1/quayside.v1.$2"; }
height() { ask 31100 LedgerService/GetStatus | jq -r '.height // 0'; }
reach() { until [ "$(height)" -ge "$1" ] 2>/dev/null; do must kill -0 "${pid[chaos]}"; sleep 1; done; }
enact() {
	must "$new" decree "$1" "$1.json" "${@:2}"
	for n in ledger?; do must "$new" decree vote "$1.json" --home "$n" >/dev/null 2>&1; done
	must "$new" decree send "$1.json"
	rm "$1.json"
}
lie() { "$new" liar mixed --count 5 --key "$1.key" --seed "$seed" >"$1.log" 2>&1 & pid[$1]=$!; }

must "$old" init "$dir" --no-tls --block-time 150ms --load-accounts $accounts --seed "$seed" --ledger "$(hosts 127.0.0.1:311{0..4}0)" \
	--sequencers "$(hosts 127.0.0.1:312{0..2}0)" --verifiers "$(hosts 127.0.0.1:313{0..2}0)" >/dev/null
cd "$dir" && export QUAYSIDE_NETWORK=$PWD
nodes=$(echo ledger? sequencer? verifier?)
for n in $nodes; do start "$old" "$n"; done
must "$old" status --wait 2m >/dev/null
for key in treasury liar; do "$new" key new $key.key >/dev/null; done
pay() { must "$old" send --key faucet.key --to "$("$old" key show "$1")" "$2" USD; }
pay treasury.key 40,000,000,000,000,000
pay liar.key 10,000,000,000,000
for n in verifier?; do pay "$n/node.key" 1,000,000,000,000; done

for n in $nodes; do
	say "upgrade $n"
	kill "${pid[$n]}" && wait "${pid[$n]}"
	start "$new" "$n" && ready "$n"
done
"$new" chaos --json --attach . --seed "$seed" --accounts $accounts --rate "$rate" --duration 340s --keep "$dir.run" &
pid[chaos]=$!
sleep 15
at=$(($(height) + 680))
enact game --at $((at + 100000))
must "$new" decree reserve --key treasury.key 39,000,000,000,000,000 USD
enact game --at $at
enact upgrade --at $at
reach $((at + 50))
crash sequencer0 && crash ledger3 && crash verifier1
until "$new" decree caps probe.json >/dev/null 2>&1; do must kill -0 "${pid[chaos]}"; sleep 2; done
say "the open game and the new rules are in force"
at=$(($(height) + 640))
enact caps --at $at
lie liar
reach $((at + 50))
crash sequencer1 && crash ledger2 && crash verifier0
reach $((at + 380))
say "chunks by reference:" "$(curl -s 127.0.0.1:31100/metrics | grep '^quayside_ledger_chunk_bytes_total')"
"$new" status
wait "${pid[liar]}"
say "liar exited with $?:" "$(tail -3 liar.log)"
wait "${pid[chaos]}"
say "chaos exited with $?"
