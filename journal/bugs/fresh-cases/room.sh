. "$(dirname "$0")/lib.sh"
BLOCK=100ms; found 1 1 1 --no-split --set game.window=60,game.clock=64,room.new_keys=${N:-65536}; up
py - <<'P'
from cryptography.hazmat.primitives.asymmetric import ed25519 as e
from cryptography.hazmat.primitives import serialization as S
from qs import *
s = Signer("office.key")
for n in range(600):
    tx = (s.send if n < 505 else s.do)([open_account(e.Ed25519PrivateKey.generate().public_key().public_bytes(S.Encoding.Raw, S.PublicFormat.Raw).hex()) for _ in range(128)])
    if n >= 505 and tx["operations"][-1]["outcome"] != "ok": print(n, {o["outcome"] for o in tx["operations"]}); break
P
for k in new spare late; do quayside key new $k.key >/dev/null; done; purse shipper
say "1: the table is full and the sequencer is gone; an owner replaces a stolen key"
stop sequencer0; q key add --key shipper.key $(pub spare) --full-rights --force; purse spare
q key revoke --key spare.key --account 1 $(pub shipper) --force; start sequencer0; healthy; q transfer --key shipper.key --to 2 1 USD
say "2: a deposit meets the full table, and another comes after a decree"
q deposit --key new.key --from chain/faucet.key 50 USD
echo "public key
$(pub late)" >k.csv; q onboard --key office.key k.csv
at=$(($(height) + 160)); q decree room d.json --set room.new_keys=70000 --at $at | tail -1; enact d.json; until_block $((at + 20))
q deposit --key new.key --from chain/faucet.key 70 USD; q onboard --key office.key k.csv; q balance --key new.key
