"""References and their aliases. Every client must make the same bytes of them: see docs/programmers/signing.md."""

import re
import unicodedata
from base64 import urlsafe_b64decode, urlsafe_b64encode
from contextlib import suppress
from hashlib import sha256

from .errors import InputError

_QUALIFIED = re.compile(r"(?:#([\w-]{21}[AQgw])|(.+) )@(\d+)(?:/\d)?", re.ASCII | re.DOTALL)
_DIGEST = re.compile("sha256:([0-9a-f]{32})")
_LATE_CAPITALS = str.maketrans("\u019b\u0264\ua7d3\ua7d5", "\ua7dc\ua7cb\ua7d2\ua7d4")  # of Unicode 16 and 17


def reference_of(text: str) -> str:
    """Returns a reference as statements show it: the text if it is up to 36 ASCII characters, or else a digest."""
    if not isinstance(text, str) or not text:
        raise InputError(f"a reference must be a str that is not empty, not {text!r}")
    if re.fullmatch("[ -~]{1,36}|sha256:[0-9a-f]{32}", text):
        return text
    try:
        return "sha256:" + sha256(text.encode()).hexdigest()[:32]
    except UnicodeError:
        raise InputError(f"reference {text!r} is not Unicode text; was it read in the wrong encoding?") from None


def tidy_reference(reference: str) -> str:
    """Returns a reference without odd or doubled spaces and invisible marks, in NFC, as commands post it."""
    if not reference.isascii():
        reference = unicodedata.normalize("NFC", "".join(c for c in reference if unicodedata.category(c) != "Cf"))
    return re.sub(r"[^\S\x1c-\x1f]+", " ", reference).strip(" ")  # only Python counts those four as spaces


def invoice_of(reference: str, payee: int) -> str:
    """Returns the invoice that a payment's reference stands for: to account 42, "1001 @42" and "1001 @42/2" are "1001".

    A number that leaves no room for the payee's comes back as a digest, as from `reference_of`.
    """
    while (match := _QUALIFIED.fullmatch(reference)) and match[3] == str(payee):
        if match[1]:
            return "sha256:" + urlsafe_b64decode(match[1] + "==").hex()
        reference = match[2]
    return reference


def short_reference(reference: str, payee: int) -> str:
    """Returns what is posted for a reference that ends in its payee's number: of "März @42", only "März" is hashed."""
    match = _QUALIFIED.fullmatch(reference) if reference_of(reference) != reference else None
    if not match or not match[2] or match[3] != str(payee):
        return reference
    digest = urlsafe_b64encode(sha256(match[2].encode()).digest()[:16]).decode().rstrip("=")
    return "#" + digest + reference[match.end(2) + 1 :]


def aliases_of(reference: str) -> list[int]:
    """Returns one to three hashes of what retyping leaves of a reference."""
    for character in reference:
        if unicodedata.category(character) == "Cn":  # a later Unicode could make other aliases of it
            known = f"this Python's Unicode {unicodedata.unidata_version}"
            raise InputError(f"the reference has U+{ord(character):04X}, which {known} lacks; leave that out")
    capitals = unicodedata.normalize("NFKD", reference).lower().upper()
    parts = [part for part in re.findall(r"\d+|\w", capitals) if part.isdecimal() or part.isalpha()]
    apart = [
        ("-" if part.isdecimal() and before.isdecimal() else "") + part.lstrip("0")
        for before, part in zip(["", *parts], parts, strict=False)
    ]
    spellings = ["".join(some).translate(_LATE_CAPITALS) for some in (apart, parts)]
    if re.fullmatch("[0-9][0-9.,' ]*", capitals):
        short = capitals.rstrip("0") if re.search(r"[.,]\d*\Z", capitals) else capitals
        spellings.append(re.sub(r"\D", "", short).lstrip("0"))
    return [int.from_bytes(sha256(text.encode()).digest()[:8], "little") for text in dict.fromkeys(spellings)]


def hint_of(reference: str, payee: int, *, with_aliases: bool) -> bytes:
    """Returns what stands in for a text that a hash hides from the rules, or nothing if the payment needs no hint."""
    invoice = invoice_of(reference, payee)
    digest = _DIGEST.fullmatch(invoice)
    if with_aliases:  # release 0.3.0 hashed it whole
        digest = digest or _DIGEST.fullmatch(reference_of(f"{invoice} @{payee}"))
    if digest:
        return bytes.fromhex(digest[1])[:8]
    if not with_aliases and reference_of(reference) != reference:
        with suppress(InputError):  # a character that this Python lacks must not stop a plain transfer
            return aliases_of(invoice)[0].to_bytes(8, "little")
    return b""
