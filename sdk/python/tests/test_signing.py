import re

import pytest
from devnet import load
from scripted import CHAIN, KEY

import quayside as q
from quayside import _operations
from quayside._earmarks import set_aside
from quayside._sales import sign_sale
from quayside.v1 import verifier_pb2 as v

VECTORS = load("internal/core/frame/testdata/signing.json")
VECTOR_KEY = q.PrivateKey(bytes.fromhex(VECTORS["seed"]))
CENT = q.Amount(0, 1)
ORDER = {"market": 0, "order_id": 1, "side": "buy", "price": 1, "lots": 1}


def operation(kind, aliases=None, **vector):
    if kind in ("transfer", "earmark") and (max_fee := vector.pop("maxFee", None)):
        return q.cap_fee(operation(kind, aliases, **vector), int(max_fee))
    fields = {
        re.sub("([A-Z])", r"_\1", name).lower(): int(value)
        if isinstance(value, str) and value.isdecimal() and name != "reference"
        else value
        for name, value in vector.items()
    }
    if "asset" in fields:
        fields["amount"] = q.Amount(fields.pop("asset"), fields["amount"])
    if kind == "earmark" and not aliases:
        terms = fields.pop("last_block"), fields.pop("arbiter", None)
        return set_aside(q.transfer(**fields), *terms)
    if kind == "earmark":
        return q.earmark(fields.pop("account"), **fields)
    if kind.endswith("_earmark"):
        part = [q.Amount(0, fields.pop("amount"))] if "amount" in fields else []
        return getattr(q, kind)(v.Earmark(**fields), *part)
    if kind in ("approve", "use_approval"):  # which only a plan makes
        return getattr(_operations, kind)(
            **fields | {name: vector[name] for name in ("hash", "next") if name in vector}
        )
    return getattr(q, "transfer_unless_similar" if aliases else kind.replace("replace", "replace_order"))(**fields)


def sign(*operations):
    return q.sign_transaction(KEY, *operations, signing_id=CHAIN, index=0, sequence=0)


@pytest.mark.parametrize(
    "vector",
    VECTORS["transactions"] + [vector for n in range(1, 5) for vector in VECTORS[f"edition{n}"]] + VECTORS["earmarks"],
    ids=lambda vector: vector["name"],
)
def test_a_vector_is_reproduced(vector):
    id, data = q.sign_transaction(
        VECTOR_KEY,
        *(operation(**op) for op in vector["ops"]),
        signing_id=VECTORS["chain"],
        domain=vector["domain"],
        index=int(vector["key"]),
        sequence=int(vector["sequence"]),
        last_block=int(vector.get("lastBlock", 0)),
    )
    assert (id, data.hex()) == (vector["id"], vector["transaction"])


def test_aliases_are_made_as_the_other_clients_make_them():
    for vector in VECTORS["aliases"]:
        assert q.aliases_of(vector["reference"]) == list(map(int, vector["aliases"])), vector


def test_a_sale_is_signed_as_its_vector_is():
    vector = load("internal/core/ledger/wallet/testdata/sale.json")
    payout = v.Payout(number=int(vector["number"]), asset=vector["asset"], amount=int(vector["amount"]))
    sale = sign_sale(VECTOR_KEY, vector["chain"], payout, int(vector["price"]), int(vector["lastBlock"]))
    assert sale.hex() == vector["sale"]


MISTAKES = {
    "1 to 256 operations, not 0": sign,
    "not 257": lambda: sign(*[q.cancel_all()] * 257),
    "a list is not an operation": lambda: sign([q.cancel_all()]),
    "a transaction holds": lambda: sign(
        *[q.transfer_unless_similar(2**40, q.Amount(0, 2**40), reference="1 0" * 12)] * 256
    ),
    "amount must be an int, not the float": lambda: q.transfer(1, q.Amount(0, 12.0)),
    "amount must be an Amount": lambda: q.transfer(1, "5 USD"),
    "not -1": lambda: q.transfer(1, q.Amount(0, -1)),
    "account must be from 0": lambda: q.transfer(2**64, CENT),
    "not the bool": lambda: q.transfer(True, CENT),
    "not the NoneType": lambda: q.transfer(None, CENT),
    "asset must be from 0 to 65535": lambda: q.transfer(1, q.Amount(65_536, 1)),
    "not empty": lambda: q.transfer(1, CENT, reference=""),
    "not 42": lambda: q.transfer(1, CENT, reference=42),
    "wrong encoding": lambda: q.transfer(1, CENT, reference="K\udcf6ln"),
    "not None": lambda: q.transfer_unless_similar(1, CENT, reference=None),
    "give an Earmark": lambda: q.release_earmark(v.GetEarmarkResponse()),
    "only 0 units of the earmark": lambda: q.release_earmark(v.Earmark(reference="7"), CENT),
    "the earmark is in asset 1": lambda: q.release_earmark(v.Earmark(reference="7", asset=1, remaining=1), CENT),
    "order_id must be from 0 to 4294967295": lambda: q.cancel(0, 2**32),
    "side must be buy or sell": lambda: q.place_order(**ORDER | {"side": "SELL"}),
    "must be gtc or post_only, not 'ioc'": lambda: q.replace_order(**ORDER, time_in_force="ioc"),
    "last_block is only for": lambda: q.place_order(**ORDER, slippage_bps=5, last_block=9),
    "from 0 to 10000": lambda: q.place_order(**ORDER, slippage_bps=10_001),
    "a block, from 1": lambda: q.place_order(**ORDER, last_block=0),
    "trade_only must be True or False": lambda: q.add_key(KEY.public_key, trade_only=None),
    "only for a trading key": lambda: q.add_key(KEY.public_key, trade_only=False, no_limit=True),
    "has no checksum": lambda: q.parse_checksummed(KEY.public_key),
    "typing error": lambda: q.parse_account("1243Y"),
    "not an account's number": lambda: q.parse_account("1_234"),
    "must be a list of addresses": lambda: q.Network(verifiers="localhost:7400"),
    "is not an address": lambda: q.Network(verifiers=["localhost:port"]),
}


@pytest.mark.parametrize("cause", MISTAKES)
def test_what_could_be_misread_is_refused_with_the_cause(cause):
    with pytest.raises(q.InputError, match=cause):
        MISTAKES[cause]()


def test_what_is_written_for_people_reads_back():
    assert (q.format_account(1234), q.parse_account("1234 y"), q.parse_account("1234")) == ("1234Y", 1234, 1234)
    assert q.parse_checksummed(q.format_address(KEY.public_key)) == KEY.public_key
    assets = [{"symbol": "USD", "decimals": 2}, {"id": 1, "symbol": "LAX", "decimals": 1}]
    catalog = q.Catalog(
        v.GetChainResponse(assets=assets, markets=[{"name": "LAX-USD", "base": 1, "lot": 80, "tick": 1}])
    )
    assert catalog.format_amount("usd", -(2**64 - 1)) == "-184,467,440,737,095,516.15 USD"
    assert (catalog.format_lots(0, 5), catalog.parse_lots("lax-usd", "40")) == ("40 LAX", 5)
    assert (catalog.format_price(0, 20_401), catalog.parse_price(0, "25.50125")) == ("25.50125 USD", 20_401)
    with pytest.raises(q.InputError, match="as text"):
        catalog.parse_price(0, 25.5)
    with pytest.raises(q.InputError, match="not -1"):
        catalog.market(-1)


def test_key_files_are_private_never_replaced_and_never_quoted(tmp_path):
    file = tmp_path / "a.key"
    made = q.create_key_file(file)
    assert file.stat().st_mode & 0o777 == 0o600
    with pytest.raises(FileExistsError):
        q.create_key_file(file)
    pem = file.read_text()
    file.write_text(pem, "utf-8-sig", newline="\r\n")
    assert q.read_key_file(file).public_key == made.public_key

    file.write_text(pem.replace("MC4C", "MC5C"))
    with pytest.raises(q.InputError, match="not a key file") as raised:
        q.read_key_file(file)
    assert pem.splitlines()[1][-20:] not in str(raised.value)
    file.chmod(0o644)
    with pytest.raises(q.InputError, match="chmod 600"):
        q.read_key_file(file)
