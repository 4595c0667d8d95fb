# Sourced by each case. Every node is a process. Accounts: office 0, shipper 1, maker 2, taker 3.
HERE=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd) W=$(mktemp -d) NET=127.$((RANDOM % 200 + 20)).$((RANDOM % 250))
cd "$W" || exit 2
export QUAYSIDE_NETWORK=$W/chain PYTHONPATH=$HERE PYTHONDONTWRITEBYTECODE=1 XDG_CACHE_HOME=$W/cache
declare -A PID=(); MOUNTS=()
cleanup() { for m in "${MOUNTS[@]}"; do fsfreeze -u "$m"; done; kill -9 $(jobs -p); wait; for m in "${MOUNTS[@]}"; do umount "$m"; done
  [ -z "${KEEP-}" ] || { mkdir -p "$KEEP"; cp "$W"/*.log "$KEEP"; }; rm -rf "$W"; }
trap 'cleanup 2>/dev/null' EXIT; trap 'exit 2' INT TERM
say() { echo "== [${SECONDS}s] $*"; }
q() { echo "\$ $*"; quayside "$@" 2>&1 | grep -vE '^(Accepted as|The ledger has [0-9a-f]{64})' | cut -c1-330; echo "  exit ${PIPESTATUS[0]}"; }
must() { "$@" >out 2>&1 || { say "set-up failed: $*: $(cat out)"; exit 2; }; }
within() { local end=$((SECONDS + $1)); until eval "$2"; do [ $SECONDS -lt $end ] || { say "TIMED OUT: $2"; return 1; }; sleep 0.1; done; }
py() { command -p python3 "$@"; }
hosts() { seq -s, -f "$NET.$1%g" 0 $(($2 - 1)); }
found() { # validators sequencers verifiers [flags of init]
  printf '%s\n' name,decimals,supply,base,quote,lot,tick USD,2,1000000000,,,, LAX,0,1000000000,,,, RTM,0,1000000000,,,, LAX-USD,,,LAX,USD,1,0.01 RTM-USD,,,RTM,USD,1,0.05 >assets.csv
  echo 'public key,asset,amount' >balances.csv
  for who in office shipper maker taker; do printf "$(quayside key new $who.key 2>/dev/null),%s,1000000\n" USD LAX RTM >>balances.csv; done
  must quayside init chain --devnet --no-tls --block-time "${BLOCK:-200ms}" --assets assets.csv --balances balances.csv \
    --ledger "$(hosts 1 $1)" --sequencers "$(hosts 2 $2)" --verifiers "$(hosts 3 $3)" "${@:4}"
}
nodes() { (cd chain && ls -d ${1:-ledger* sequencer* gateway* verifier*} 2>/dev/null); }
start() { local n; for n; do quayside "${n%%[-0-9]*}" --home "chain/$n" >>"$n.log" 2>&1 & PID[$n]=$!; done; }
signal() { local n; for n in "${@:2}"; do kill "-$1" "${PID[$n]}" 2>/dev/null; done; }
stop() { local n; signal "${SIG:-TERM}" "$@"; for n; do wait "${PID[$n]}" 2>/dev/null; done; }
alive() { kill -0 "${PID[$1]}" 2>/dev/null; }
healthy() { must quayside status --wait "${1:-90s}"; }
up() { start $(nodes); healthy; }
call() { curl -s -m 5 -H 'Content-Type: application/json' -d "${3:-"{}"}" "http://$1/quayside.v1.$2"; }
height() { call $NET.1${1:-0}:7100 LedgerService/GetStatus | jq -rs '.[0].height // 0'; }
until_block() { within 600 "[ \$(height) -ge $1 ]"; }
pub() { quayside key show $1.key; }
purse() { local k; for k; do must quayside send --key chain/faucet.key --to "$(pub $k)" 100 USD; done; }
enact() { local n; for n in $(nodes 'ledger*'); do must quayside decree vote $1 --home chain/$n; done; must quayside decree send $1; }
own_disk() { mkdir -p chain/$1/data && mkfs.ext4 -q $1.img ${2:-1G} >/dev/null && mount -o loop $1.img chain/$1/data && MOUNTS+=("$W/chain/$1/data") || exit 2; }
leader() { quayside status 2>/dev/null | awk '/^sequencer.* leader,/ { print $1 }'; }
