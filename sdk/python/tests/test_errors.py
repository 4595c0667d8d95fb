import pickle

import pytest

import quayside as q
from quayside.v1.sequencer_pb2 import Refusal
from quayside.v1.verifier_pb2 import Transaction

REFUSED = q.RefusalError(Refusal(code=Refusal.OVERLOADED, retry_after_ms=5))


@pytest.mark.parametrize(
    "error",
    [
        q.InputError("wrong"),
        q.RestoredError("new", "old"),
        q.NotFoundError("nothing", "not_found", stale=True),
        q.RelayError("too_old", "it is gone", "trades/0"),
        q.NotTakenError(REFUSED),
        q.UnknownFateError("ab", 1, 2, q.RestoredError("new", "old")),
        q.OutcomeError(Transaction(id="ab", operations=[{"outcome": "expired"}]), 0),
        q.NoQuoteError("too dear", 7),
        q.UnsoldError(3, "nobody came"),
        q.OpenSaleError(3, 90, "time ran out"),
    ],
    ids=lambda error: type(error).__name__,
)
def test_an_error_reaches_a_pool_of_processes_whole(error):  # CL93
    copy = pickle.loads(pickle.dumps(error))
    assert (repr(copy), vars(copy), repr(copy.__cause__)) == (repr(error), vars(error), repr(error.__cause__))
