"""Numbers as the API takes them. Types are not enforced at run time, so each is checked."""

from datetime import UTC, datetime, timedelta
from operator import index

from .errors import InputError

Time = datetime | int
"""A time with a zone, or milliseconds since 1970."""


def whole(name: str, value: int, bits: int = 64) -> int:
    if type(value) is not int:
        if isinstance(value, bool) or not hasattr(value, "__index__"):
            raise InputError(f"{name} must be an int, not the {type(value).__name__} {value!r}")
        value = index(value)
    if value >> bits:
        raise InputError(f"{name} must be from 0 to {2**bits - 1}, not {value}")
    return value


def optional(name: str, value: int | None) -> int | None:
    return None if value is None else whole(name, value)


def varint(name: str, value: int, bits: int = 64) -> bytes:
    rest = whole(name, value, bits)
    groups = []
    while rest >= 0x80:
        groups.append(rest & 0x7F | 0x80)
        rest >>= 7
    groups.append(rest)
    return bytes(groups)


def milliseconds(name: str, time: Time | None) -> int | None:
    if isinstance(time, datetime):
        if time.utcoffset() is None:
            raise InputError(f"{name} has no time zone; give it one, such as tzinfo=UTC")
        time = (time - datetime.fromtimestamp(0, UTC)) // timedelta(milliseconds=1)
    return None if time is None else whole(name, time, 63)
