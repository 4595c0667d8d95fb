. "$(dirname "$0")/lib.sh"
for how in inodes bytes; do
  say "a ledger's disk runs out of $how"
  rm -rf chain *.key; BLOCK=20ms found 1 1 1 --no-split --set game.window=60,game.clock=64
  d=$W/chain/ledger0/data; mkdir -p $d; mount -t tmpfs -o size=200m,nr_inodes=$([ $how = inodes ] && echo 900 || echo 100000) tmpfs $d; MOUNTS=($d); up
  n=0; while alive ledger0 && [ $n -lt 400 ]; do
    quayside transfer --key shipper.key --to 2 1 USD --reference r$n --timeout 5s >/dev/null 2>&1 && n=$((n + 1))
    [ $how = bytes ] && [ $(height) -gt 700 ] && { dd if=/dev/zero of=$d/filler bs=4k 2>/dev/null; within 30 '! alive ledger0'; }
  done
  say "$n paid; $(tail -1 ledger0.log | cut -c1-300)"; alive ledger0 && exit 2
  sed -i '1i keep_blocks = 200' chain/ledger0/node.toml; start ledger0; sleep 6
  alive ledger0 || tail -2 ledger0.log | cut -c1-400
  q status --wait 30s | tail -4; df -i $d | tail -1;  df $d | tail -1
  q transfer --key shipper.key --to 2 1 USD --reference last --timeout 10s; q balance --key maker.key
  stop $(nodes); umount $d; MOUNTS=()
done
