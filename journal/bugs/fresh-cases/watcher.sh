. "$(dirname "$0")/lib.sh"
BLOCK=100ms; found 1 1 1; up
say "3: the watcher's page, as written"
mkdir outside; cp chain/genesis.json outside; cp chain/faucet.key outside/funded.key; cd outside; unset QUAYSIDE_NETWORK
quayside watch --genesis genesis.json --ledger $NET.10:7100 >w.log 2>w.err & w=$!; within 20 'grep -q "In step" w.err'; cat w.log w.err
eval "$(grep -o 'export .*' w.err)"; q dispute show | head -5; kill $w; wait $w
a=$(quayside key new challenger.key); q send --key funded.key --to $a 100,000 USD
quayside watch --genesis genesis.json --ledger $NET.10:7100 --key challenger.key >w.log 2>w.err & w=$!
quayside transfer --network ../chain --key ../shipper.key --to 2 1 USD >/dev/null 2>&1; sleep 4; q stake show --key challenger.key; kill $w; wait $w
q stake release --key challenger.key --wait; q balance --key challenger.key --ledger
