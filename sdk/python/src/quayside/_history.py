"""The signing id names a history of the chain. It is the chain's id until a restore loses blocks."""

import re

from .errors import NodeError, RestoredError


class History:
    """Keeps the callers of one role's nodes to one signing id.

    Until they have relied on an answer it moves to any later id, since the first node may have missed a restore.
    It starts from the id that its `seed` keeps, and never moves the seed: so a sequencer's word cannot stop a read.
    """

    def __init__(self, seed: "History | None" = None) -> None:
        self.id = ""
        self.restored: RestoredError | None = None
        """A restore that it has met, or that a history which it seeds has."""
        self._kept = False
        self._seed = seed

    def keep(self) -> None:
        """Says that a caller now relies on an answer."""
        self._kept = bool(self.id)

    def take(self, told: str, chain_id: str) -> str:
        """Keeps the id that a node has told. One of an earlier release tells none."""
        self.meet(told or chain_id, chain_id, move=True)
        self.keep()
        return self.id

    def meet(self, told: str, chain_id: str, *, move: bool) -> None:
        """Raises if an answer under this id must not be used."""
        if not re.fullmatch("[0-9a-f]{40}", told) or told[:8] != chain_id[:8]:
            raise NodeError(f"{told[:48]!r} is no signing id of chain {chain_id}")
        if not self._kept and self._seed and self._seed._kept:
            self.id, self._kept = self._seed.id, True
        if self.id and told != self.id:
            if _restore(told, chain_id) <= _restore(self.id, chain_id):
                raise NodeError(f"its signing id is {told}, so it has not yet seen the restore that began {self.id}")
            if self._kept:
                self.restored = RestoredError(told, self.id)
                if self._seed:
                    self._seed.restored = self.restored
                raise self.restored
        if move:
            self.id = told


def _restore(signing_id: str, chain_id: str) -> int:
    return -1 if signing_id == chain_id else int(signing_id[8:20], 16)
