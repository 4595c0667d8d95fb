"""The package as a user gets it: built, installed and run outside the checkout."""

import asyncio
import re
import shutil
import sys
from asyncio.subprocess import PIPE

import pytest
from devnet import REPOSITORY, eventually, run, running

import quayside as q


@pytest.fixture(scope="module")
async def home(tmp_path_factory):
    """A folder with an environment of its own, which takes only the dependencies from this one."""
    home = tmp_path_factory.mktemp("user")
    await run(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", home)
    install = "-m pip install --no-index --no-build-isolation --no-compile"
    await run(home / "bin/python", *install.split(), REPOSITORY / "sdk/python")
    return home


async def test_the_manual_s_first_program_pays_once_and_its_types_are_checked(devnet, client, bank, home, tmp_path):
    page = (REPOSITORY / "docs/programmers/python-client.md").read_text("utf-8")
    program = re.search("```python\n(.*?)```", page, re.DOTALL)[1]
    (tmp_path / "pay.py").write_text(program)
    (tmp_path / ".quayside").symlink_to(devnet.network)
    await devnet.quayside("key", "new", tmp_path / "carrier.key")
    await bank.open("100 USD", key=q.read_key_file(tmp_path / "carrier.key"))
    await devnet.caught_up(client.height)

    assert "paid in block" in await run(home / "bin/python", "pay.py", cwd=tmp_path)
    assert "duplicate_reference" in await run(home / "bin/python", "pay.py", cwd=tmp_path, status=1)

    (tmp_path / "pay.py").write_text(program + "    client.account('3')\n    signer.send().outcome().nothing\n")
    told = await run(home / "bin/python", "-m", "mypy", "--strict", "pay.py", cwd=tmp_path, status=1)
    assert re.findall(r"\[([a-z-]+)\]$", told, re.MULTILINE) == ["arg-type", "attr-defined"], told


async def test_the_maker_quotes_follows_a_fill_and_leaves_no_order(devnet, client, bank, home, tmp_path):
    key = q.create_key_file(tmp_path / "trader.key")
    assert key.public_key in (await devnet.quayside("key", "show", tmp_path / "trader.key")).lower()
    (_, owner), (_, taker) = await asyncio.gather(bank.open("5,000 USD", "100 LAX"), bank.open("500 USD"))
    await owner.execute(q.add_key(key.public_key, trade_only=True, no_limit=True))
    await devnet.caught_up(client.height)
    market = client.catalog.market("LAX-USD").id
    price = client.catalog.parse_price(market, "25.00")

    async def quotes_around(middle):
        assert maker.returncode is None
        return sorted(order.price for order in (await client.orders(owner.account)).orders) == [middle - 1, middle + 1]

    shutil.copy(REPOSITORY / "sdk/python/examples/maker.py", tmp_path)
    flags = ["--network", devnet.network, "--account", q.format_account(owner.account), "--levels", "1"]
    async with running(home / "bin/python", "maker.py", "LAX-USD", "25.00", *flags, cwd=tmp_path, stdout=PIPE) as maker:
        await eventually(lambda: quotes_around(price))
        await taker.execute(q.place_order(market=market, order_id=1, side="buy", price=price + 1, lots=1))
        await eventually(lambda: quotes_around(price + 1))
        maker.terminate()
        output = (await maker.communicate())[0].decode()
    assert maker.returncode == 0
    assert re.findall("posted +fill of .* at (.*)", output) == [client.catalog.format_price(market, price + 1)]
    await bank.signer.execute(q.cancel_all())  # so that reads have seen it all
    assert not (await client.orders(owner.account)).orders
