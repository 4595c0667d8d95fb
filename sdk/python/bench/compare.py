"""Times each client in turn on one fresh devnet, and prints the median and range of microseconds for each item.

    PYTHONPATH=src:tests python bench/compare.py [ROUNDS [FEW [MANY]]]

send_one        FEW transfers, each awaited until it is accepted
send_many       MANY transfers from one key, until the last is accepted
read_account    ten times FEW reads, one at a time
read_statement  the lines of all those transfers
relay_feed      the same, from a relay
"""

import asyncio
import sys
from collections import defaultdict
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

from devnet import REPOSITORY, Bank, Devnet, balance, run

import quayside as q


async def compare(devnet, bank, rounds=3, few=200, many=100_000):
    await run("go", "build", "-o", devnet.folder, "./bench/clientjobs", cwd=REPOSITORY)
    programs = {
        "Go": [devnet.folder / "clientjobs"],
        "TypeScript": ["node", "--import", "tsx", REPOSITORY / "sdk/typescript/bench/jobs.ts"],
        **{form: [sys.executable, Path(__file__).with_name("jobs.py"), form] for form in ("asyncio", "blocking")},
    }
    key_file = devnet.folder / "payer.key"
    await bank.open("500,000 USD", key=q.create_key_file(key_file))
    times = defaultdict(lambda: defaultdict(list))
    for name, program in list(programs.items()) * rounds:
        _, payee = await bank.open()
        for line in (await run(*program, devnet.network, key_file, *map(str, (payee.account, few, many)))).splitlines():
            job, time = line.split()
            times[job][name].append(float(time))
        await bank.signer.execute(q.cancel_all())  # so that reads have seen it all
        assert await balance(bank.client, payee.account) == few + many
    for job, by_client in times.items():
        print(job, *(f"{name} {median(t):.1f} ({min(t):.1f}-{max(t):.1f})" for name, t in by_client.items()), sep=" | ")


async def main():
    with TemporaryDirectory(prefix="quayside-py-") as folder:
        async with Devnet(Path(folder)).started("200ms") as devnet, await q.Client.open(devnet.network) as client:
            await compare(devnet, await Bank.found(devnet, client), *map(int, sys.argv[1:]))


asyncio.run(main())
