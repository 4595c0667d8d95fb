import asyncio
import inspect
from functools import wraps
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from devnet import Bank, Devnet
from scripted import Stage

import quayside as q


@pytest.fixture(scope="session")
async def devnet():
    with TemporaryDirectory(prefix="quayside-py-") as folder:
        async with Devnet(Path(folder)).started("200ms") as devnet:
            yield devnet


@pytest.fixture(scope="session")
async def client(devnet):
    async with await q.Client.open(devnet.network) as client:
        yield client


@pytest.fixture(scope="session")
async def bank(devnet, client):
    return await Bank.found(devnet, client)


@pytest.fixture
async def stage():
    async with Stage() as stage:
        yield stage


def limited(test):
    """Makes a test that hangs fail, with the place where it waits."""

    @wraps(test)
    async def run(**fixtures):
        async with asyncio.timeout(150):
            await test(**fixtures)

    return run


def pytest_collection_modifyitems(items):
    for item in items:
        if inspect.iscoroutinefunction(item.obj):
            item.obj = limited(item.obj)
    items.sort(key=lambda item: item.path.name == "test_restore.py")  # it ends the shared client's history
