. "$(dirname "$0")/lib.sh"
BLOCK=100ms; found 1 1 1 --no-split; start ledger0; sleep 2
bond=$(jq -r .game.min_bond chain/genesis.json); say bond $bond
money() { quayside balance --key $1.key --ledger --json | tail -1 | cut -c1-400; }
for k in a b c poor; do quayside key new $k.key >/dev/null; done
for k in a b; do must quayside send --key chain/faucet.key --to $(pub $k) $((bond / 100 + 100)) USD; done
must quayside send --key chain/faucet.key --to $(pub c) $((3 * bond / 100 + 100)) USD
purse poor; quayside deposit --key chain/faucet.key --account 0 1 USD --timeout 2s >/dev/null 2>&1; until_block $(($(height)+50))
for k in a b c; do money $k; done
say "a chain of liars: the crowd loses to a, and a to b; c has three stakes that beat one another"
quayside liar first-step --count 5 --batch 1 >crowd.log 2>&1 & P=$!
quayside liar invented-withdrawal --key a.key --batch 1 >a.log 2>&1 & P="$P $!"
quayside liar last-step --key b.key --batch 1 >b.log 2>&1 & P="$P $!"
quayside liar mixed --count 3 --key c.key --batch 1 >c.log 2>&1 & P="$P $!"
within 12 '[ $(cat crowd.log a.log c.log | grep -c "is out") -ge 8 ]'
start verifier0 sequencer0; wait $P; tail -n 3 crowd.log a.log b.log c.log | cut -c1-220
for k in a b c; do money $k; done; money chain/verifier0/node
