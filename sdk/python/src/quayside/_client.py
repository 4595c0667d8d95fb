"""Connecting, and finding a key's account."""

import json
import os
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing, suppress
from math import inf
from typing import Self
from weakref import WeakSet

from ._addresses import plain_hex
from ._feed import lasting
from ._history import History
from ._keys import SigningKey, development_keys
from ._live import Cursor, Live
from ._network import Network
from ._node import Link, Node
from ._numbers import optional, whole
from ._operations import CAPS_EDITION
from ._reader import Reader
from ._ring import Ring, deadline_of, left, shuffled
from ._sequencers import Sequencers
from ._signer import Signer
from ._signing import Pen
from ._verifiers import Verifiers
from .errors import ClosedError, NoAccountError, NodeError, OtherChainError
from .v1 import sequencer_pb2 as s
from .v1 import verifier_pb2 as v

DEFAULT_TIMEOUT_S = 120.0


class Client(Reader):
    """Reads from a chain's verifiers and relays, and makes signers. Get one from `open`, and use it on that loop."""

    def __init__(self, verifiers: Verifiers, sequencers: Ring, relays: Sequence[str], only_cancels: bool) -> None:
        super().__init__(verifiers)
        self._link = sequencers.link
        self._sequencers = Sequencers(sequencers)
        self._relays = relays
        self._relays_history = History(verifiers.ring.history)
        self._only_cancels = only_cancels
        self._signers: WeakSet[Signer] = WeakSet()
        self._failed: set[Signer] = set()  # kept from the collector, so that leaving the block tells of them

    @classmethod
    async def open(
        cls,
        network: Network | str | os.PathLike[str],
        *,
        timeout: float = DEFAULT_TIMEOUT_S,
        only_cancels: bool = False,
    ) -> Self:
        """Connects to a network, or to that of a network.toml or its folder.

        `timeout` is how many seconds this and each later call keeps trying. With `only_cancels` it needs no verifier,
        has no catalog, and sends only cancels and revocations. A signer's `account` is then a sequencer's word.
        """
        deadline = deadline_of(timeout, DEFAULT_TIMEOUT_S)
        nodes = network if isinstance(network, Network) else Network.read(network)
        link = Link(nodes.chain_id.lower(), nodes.ssl)
        history = History()
        verifiers = Ring("verifier", shuffled(nodes.verifiers), link, history)
        sequencers = Ring("sequencer", shuffled(nodes.gateways) + shuffled(nodes.sequencers), link, History(history))

        async def by_verifier(node: Node, _: int) -> v.GetChainResponse:
            chain = await node.call("GetChain", v.GetChainRequest(), v.GetChainResponse)
            if nodes.genesis not in (None, _genesis_of(chain)):
                raise OtherChainError(f"the verifiers serve chain {chain.chain_id[:40]}, which has another genesis")
            if not chain.chain_id:
                raise NodeError("it names no chain")
            if chain.catalog_revision:
                # A restore gives the numbers of lost listings to others, so this catalog holds only in this history.
                history.take(chain.signing_id, chain.chain_id)
            return chain

        async def by_sequencer(node: Node, _: int) -> v.GetChainResponse:
            status = await node.call("Status", s.SequencerStatusRequest(), s.SequencerStatus)
            return v.GetChainResponse(
                chain_id=status.chain_id.hex(), signing_id=status.signing_id.hex(), rules_edition=status.rules_edition
            )

        try:
            ring, ask = (sequencers, by_sequencer) if only_cancels else (verifiers, by_verifier)
            chain = await ring.call(deadline, ask)
        except BaseException:
            await link.close()
            raise
        link.chain_id = link.chain_id or chain.chain_id
        chain.signing_id = chain.signing_id or chain.chain_id
        return cls(Verifiers(verifiers, chain, timeout), sequencers, nodes.relays, only_cancels)

    async def close(self) -> None:
        """Ends every call, feed and signer. What was accepted is still posted, and what was only queued may not be."""
        for signer in list(self._signers):
            signer.close()
        await self._link.close()
        await self._sequencers.close()
        await self._verifiers.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, raised: type[BaseException] | None, *_: object) -> None:
        """Closes the client. Unless the block has raised, it first waits until what is queued has been accepted."""
        try:
            if not raised:
                for signer in list(self._signers):
                    await signer._finish()
        finally:
            await self.close()

    async def signer(self, key: SigningKey, *, account: int | None = None, timeout: float | None = None) -> Signer:
        """Returns a signer for the oldest account that was opened with this key.

        For one to which the key was added, name the account: anyone can add your public key to their own.
        """
        deadline = self._verifiers.deadline(timeout)
        entry = await self._entry_of(plain_hex(key.public_key, "public_key"), optional("account", account), deadline)
        caps_fees = self.chain.rules_edition >= CAPS_EDITION and not self._only_cancels
        if caps_fees and self._reference_fee is None:
            await self.references(0, [], timeout=left(deadline))
        sequence, signing_id = await self._sequencers.next_sequence(entry.index, deadline)
        self._link.check_open()
        harmless = self._only_cancels or _genesis_of(self.chain).get("devnet")
        signer = Signer(
            self,
            self._sequencers,
            Pen(key, signing_id, entry.index),
            entry.account,
            sequence,
            forbidden=frozenset() if harmless else development_keys(),
            only_cancels=self._only_cancels,
            caps_fees=caps_fees,
            failed=self._failed,
            live=self.live,
        )
        self._signers.add(signer)
        return signer

    def live(self, *channels: str, after: Cursor | None = None) -> Live:
        """Returns a relay's feed of channels such as `trades/0` or `payments/42`. It dials once it is read."""
        live = Live(self._relays, self._verifiers, self._relays_history)
        live.subscribe(*channels, after=after)
        return live

    def cursor_at(self, height: int) -> Cursor:
        """The place after a block that one of this client's answers has named, from which a live feed can go on."""
        return Cursor(whole("height", height), self.signing_id)

    @lasting
    async def watch_provisional(
        self, *, accounts: Sequence[int] = (), markets: Sequence[str | int] = ()
    ) -> AsyncGenerator[s.ProvisionalUpdate, None]:
        """Follows the likely outcomes of transactions as they are accepted. They can change until posted.

        An update that `HasField("reset")`, as the first does, withdraws all that came before.
        """
        request = s.WatchProvisionalRequest(accounts=[whole("account", account) for account in accounts])
        feed = self._sequencers.ring.follow(lambda node: node.stream("WatchProvisional", request, s.ProvisionalUpdate))
        with suppress(ClosedError):
            request.markets.extend([await self._find_market(market, inf) for market in markets])
            async with aclosing(feed):
                async for update in feed:
                    self._sequencers.ring.history.keep()
                    yield update

    async def _entry_of(self, public_key: str, account: int | None, deadline: float) -> v.Key:
        start = 0
        oldest: v.Key | None = None
        unused: v.Key | None = None  # its own, which anyone could have opened for it, and which can have no orders
        while True:
            page = await self._entries(public_key, start, deadline)
            for entry in page.keys:
                oldest, start = oldest or entry, entry.index + 1
                has_signed = entry.next_sequence > 0 or entry.next_forced_sequence > 0
                if unused is not None:
                    if not entry.revoked and (self._only_cancels or has_signed):
                        raise NoAccountError(
                            f"key {public_key} has signed nothing in account {unused.account}, which anyone could have "
                            f"opened for it, and it works in account {entry.account} too; name the account"
                        )
                elif account is None and entry.opened_account and entry.index != oldest.index:
                    raise NoAccountError(
                        f"key {public_key} was added to account {oldest.account}, and account {entry.account} was then "
                        "opened for it. Anyone can do either, so name the account"
                    )
                elif not entry.revoked and (entry.opened_account if account is None else entry.account == account):
                    if account is not None or has_signed:
                        return entry
                    unused = entry
                elif account is None and entry.opened_account:  # a later account may be its thief's
                    raise NoAccountError(f"key {public_key} was revoked in account {entry.account}; name the account")
            if not page.more:
                break
        if unused is not None:
            return unused
        if page.freshness.stale:
            why = f"those that answer are out of date: {page.freshness.reason}"
            raise NodeError(f"no verifier can tell where key {public_key} works, since {why}", stale=True)
        if account is None:
            raise NoAccountError(f"key {public_key} has opened no account; open one, or name one that it was added to")
        raise NoAccountError(f"account {account} does not have key {public_key}, or has revoked it")

    async def _entries(self, public_key: str, start: int, deadline: float) -> v.FindKeysResponse:
        if not self._only_cancels:
            return await self.find_keys(public_key, start=start, timeout=left(deadline))
        request = s.FindSignerRequest(public_key=public_key, from_index=start)
        page = await self._sequencers.ring.call(
            deadline, lambda node, _: node.call("FindSigner", request, s.FindSignerResponse)
        )
        return v.FindKeysResponse(keys=page.keys, more=page.more)


def _genesis_of(chain: v.GetChainResponse) -> dict[str, object]:
    try:
        return dict(json.loads(chain.genesis_json))
    except (ValueError, TypeError, RecursionError) as error:
        raise NodeError(f"its genesis is malformed: {error}") from error
