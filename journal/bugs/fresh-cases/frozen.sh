. "$(dirname "$0")/lib.sh"
found 1 3 2 --no-split; for n in $(nodes 'seq* verifier0'); do own_disk $n 3G; done; up
pay() { local t=$(date +%s%N); quayside transfer --key shipper.key --to 2 1 USD --timeout 30s 2>&1 | tail -1 | cut -c1-200; say "took $((($(date +%s%N) - t) / 1000000)) ms"; }
pay
say "1: a follower's disk freezes and thaws, then each new leader's in turn"
f=$(nodes 'seq*' | grep -vx $(leader) | head -1); fsfreeze -f chain/$f/data; pay; sleep 4; q status | grep -E "^(warn|STUCK|  exit)"; fsfreeze -u chain/$f/data; healthy
for i in ${TURNS-1 2 3}; do l=$(leader); fsfreeze -f chain/$l/data; say $l; pay; fsfreeze -u chain/$l/data; healthy; done
say "2: the leader's and the first verifier's at once, while idle"
l=$(leader); fsfreeze -f chain/$l/data; fsfreeze -f chain/verifier0/data; sleep 6; q status | grep -E "^(warn|STUCK|  exit)"; pay; q statement --key maker.key | tail -4
say "3: two of three sequencers"
quayside status 2>&1 | grep ^seq; f=$(leader | grep -vx $l); fsfreeze -f chain/$f/data; sleep 6; q status | grep -E "^(warn|STUCK|  exit)"; q transfer --key shipper.key --to 2 100 USD --timeout 3s --reference x
for n in $l $f verifier0; do fsfreeze -u chain/$n/data; done; healthy; q transfer --key shipper.key --to 2 100 USD --reference x;  q balance --key maker.key
