"""Gives each of a key's sequence numbers to one transaction, whichever threads ask.

It takes no lock, since a signal handler that sends a cancel may have interrupted the thread that would hold it.
A sender signs under the first free number, and then claims it. The loser of a race drops its bytes and signs again.
"""

from collections.abc import Callable, Iterator

from ._sent import Flight


class _Slot:
    __slots__ = ("claims", "sequence")

    def __init__(self, sequence: int) -> None:
        self.sequence = sequence
        self.claims: list[tuple[Flight | None, _Slot]] = []
        """The first counts, and leads to the next slot. Appending is atomic."""


class Numbering:
    def __init__(self, sequence: int) -> None:
        self._head = self._recent = _Slot(sequence)

    def add(self, sign: Callable[[int], Flight]) -> Flight:
        while True:
            slot = self._free()
            flight = sign(slot.sequence)
            slot.claims.append((flight, _Slot(slot.sequence + 1)))
            if slot.claims[0][0] is flight:
                return flight

    def skip_to(self, sequence: int) -> None:
        slot = self._free()
        while slot.sequence < sequence:
            slot.claims.append((None, _Slot(sequence)))
            slot = self._free()

    def take(self) -> Iterator[Flight]:
        """Yields, in order, what has been added since the last call. Only the event loop may call it."""
        end = self._free()
        while self._head is not end:
            flight, self._head = self._head.claims[0]
            if flight:
                yield flight

    def _free(self) -> _Slot:
        slot = self._recent
        while slot.claims:
            slot = slot.claims[0][1]
        self._recent = slot
        return slot
