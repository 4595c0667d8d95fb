"""Where a chain's nodes are, and how to know them."""

import json
import os
import tomllib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from ssl import SSLContext, SSLError, create_default_context
from typing import Any, TypeVar
from urllib.parse import urlsplit

from .errors import InputError

_ROLES = ("verifiers", "sequencers", "gateways", "relays")

T = TypeVar("T")


@dataclass(kw_only=True)
class Network:
    """A chain's nodes, as `host:7400` or `https://host:7400`. A program that only reads needs only verifiers.

    With neither `chain_id` nor `genesis`, a client believes the first node about which chain this is.
    """

    verifiers: Sequence[str] = ()
    sequencers: Sequence[str] = ()
    gateways: Sequence[str] = ()
    relays: Sequence[str] = ()
    chain_id: str = ""
    genesis: dict[str, Any] | None = None
    ssl: SSLContext | None = None

    def __post_init__(self) -> None:
        for role in _ROLES:
            addresses = getattr(self, role)
            if not isinstance(addresses, list | tuple) or not all(isinstance(one, str) for one in addresses):
                raise InputError(f"{role} must be a list of addresses")
            setattr(self, role, [_url_of(address) for address in addresses])

    @classmethod
    def read(cls, path: str | os.PathLike[str]) -> "Network":
        """Reads a network.toml, or its folder, with the genesis.json and any ca.pem beside it."""

        def nodes(text: str) -> Network:
            table = tomllib.loads(text)
            unknown = table.keys() - {*_ROLES, "ledger", "names"}
            if unknown:
                raise InputError(f"the setting {min(unknown)!r} is unknown")
            return cls(**{role: table.get(role, ()) for role in _ROLES})

        file = Path(path, "network.toml") if Path(path).is_dir() else Path(path)
        network = _parse(file, nodes)
        network.genesis = _parse(file.with_name("genesis.json"), lambda text: dict(json.loads(text)))
        if file.with_name("ca.pem").exists():
            network.ssl = _parse(file.with_name("ca.pem"), _trusting)
        return network


def _parse(file: Path, read: Callable[[str], T]) -> T:
    try:
        return read(file.read_text("utf-8-sig"))
    except (ValueError, TypeError, SSLError) as error:
        raise InputError(f"{file}: {error}") from error


def _trusting(authority: str) -> SSLContext:
    context = create_default_context()
    context.load_verify_locations(cadata=authority)
    return context


def _url_of(address: str) -> str:
    url = address if "://" in address else f"http://{address}"
    try:
        parts = urlsplit(url)
        valid = parts.scheme in ("http", "https") and bool(parts.hostname) and parts.port != 0
    except ValueError:
        valid = False
    if not valid:
        raise InputError(f"{address!r} is not an address such as host:7400 or https://host:7400")
    return url.rstrip("/")
