"""Decodes a node's message, unless it would swell: an empty part takes two bytes to send, and hundreds to hold."""

from functools import cache
from math import inf
from typing import Any, TypeVar

from google.protobuf.message import DecodeError, Message

from .errors import NodeError

MAX_PARTS = 1 << 19

M = TypeVar("M", bound=Message)


def decode(kind: type[M], data: bytes) -> M:
    try:
        if len(data) > 2 * MAX_PARTS and _count(kind.DESCRIPTOR, data, 0, len(data), 0) > MAX_PARTS:
            raise NodeError(f"its answer has over {MAX_PARTS} parts")
        return kind.FromString(data)
    except (DecodeError, IndexError) as error:
        raise NodeError(f"its answer is malformed: {error}") from error


@cache
def _inner(descriptor: Any) -> dict[int, Any]:
    """The types of a message's parts, by their tags."""
    return {field.number << 3 | 2: field.message_type for field in descriptor.fields if field.message_type}


@cache
def _most(descriptor: Any) -> float:
    """The most parts that a message can decode to, with itself. Only one that has a list of them need be walked."""
    parts = [field for field in descriptor.fields if field.message_type]
    return 1 + sum(inf if field.is_repeated else _most(field.message_type) for field in parts)


def _count(descriptor: Any, data: bytes, at: int, end: int, count: float) -> float:
    inner = _inner(descriptor)
    while at < end and count <= MAX_PARTS:
        tag, at = _varint(data, at)
        match tag & 7:
            case 0:
                _, at = _varint(data, at)
            case 1:
                at += 8
            case 5:
                at += 4
            case 2:
                size, at = _varint(data, at)
                if tag in inner:
                    most = _most(inner[tag])
                    count = count + most if most < inf else _count(inner[tag], data, at, min(at + size, end), count + 1)
                at += size
            case _:
                raise DecodeError("it has a field of no known type")
    return count


def _varint(data: bytes, at: int) -> tuple[int, int]:
    if data[at] < 0x80:
        return data[at], at + 1
    value = 0
    for i in range(10):
        value |= (data[at + i] & 0x7F) << 7 * i
        if data[at + i] < 0x80:
            return value, at + i + 1
    raise DecodeError("it has a number of over 64 bits")
