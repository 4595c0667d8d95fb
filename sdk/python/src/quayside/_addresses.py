"""Account numbers and addresses as people see them, with the checks that catch a typing error."""

import re
from hashlib import sha256

from ._numbers import whole
from .errors import InputError

_LETTERS = "ACDEFHJKLMNPRTUVWXY"
_FIELD = 2**255 - 19
_D = -121665 * pow(121666, -1, _FIELD) % _FIELD
_Y_OF_ORDER_8 = 2707385501144840649318225287225658788936804267575313519463743609750303402022
_SMALL_ORDER = (0, 1, _FIELD - 1, _Y_OF_ORDER_8, _FIELD - _Y_OF_ORDER_8)


def format_account(account: int) -> str:
    """Writes an account's number with its check letter: 1234 is "1234Y"."""
    return f"{account}{_LETTERS[whole('account', account) % len(_LETTERS)]}"


def parse_account(text: str) -> int:
    """Reads an account's number. If it has its check letter, a typing error is refused."""
    match = re.fullmatch(r"([0-9]{1,40})(?:[ -]*([A-Za-z]))?", text)
    if not match or int(match[1]) >> 64:
        raise InputError(f"{text[:30]!r} is not an account's number, such as 1234Y")
    if match[2] and match[2].upper() != format_account(int(match[1]))[-1]:
        raise InputError(f"account {text!r} has a typing error: its check letter does not match; copy it again")
    return int(match[1])


def format_address(address: str) -> str:
    """Writes an address or a public key for people. Which of its letters are capitals is a checksum."""
    bits = f"{int.from_bytes(sha256(bytes.fromhex(address)).digest()):0256b}"
    return "".join(digit.upper() if bits[i] == "1" else digit for i, digit in enumerate(address.lower()))


def plain_hex(text: str, name: str = "address") -> str:
    """Reads an address or a public key as plain hex. In mixed case, a typing error is refused."""
    # No error quotes the text, since a secret may have been passed by mistake.
    if not isinstance(text, str) or not re.fullmatch("[0-9a-fA-F]{64}", text):
        raise InputError(f"{name} must be 64 hex digits")
    if text not in (text.lower(), text.upper()) and text != format_address(text):
        raise InputError(f"{name} has a typing error: its capitals are a checksum, which does not match; copy it again")
    return text.lower()


def parse_checksummed(text: str, name: str = "address") -> str:
    """Reads an address that a person may have typed. It must have its checksum."""
    address = plain_hex(text, name)
    if text != format_address(address):
        raise InputError(f"{name} has no checksum, so a typing error would go unnoticed; give it with its capitals")
    return address


parse_address = parse_checksummed


def parse_owner(text: str, name: str) -> bytes:
    """Reads a key that is to own money, and refuses one for which nobody, or anybody, can sign."""
    key = bytes.fromhex(plain_hex(text, name))
    y = int.from_bytes(key, "little") % 2**255 % _FIELD
    # x^2 = (y^2 - 1) / (d y^2 + 1), which is a square if the product of the two is. Euler's criterion tells.
    if y in _SMALL_ORDER or pow((y * y - 1) * (_D * y * y + 1), _FIELD // 2, _FIELD) != 1:
        raise InputError(f"{name} is not a public key that can own money")
    return key
