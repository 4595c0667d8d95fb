"""References and their aliases. Every client must make the same bytes of them: see docs/programmers/signing.md."""

import re
import unicodedata
from hashlib import sha256

from .errors import InputError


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


def aliases_of(reference: str) -> list[int]:
    """Returns one to three hashes of what retyping leaves of a reference."""
    capitals = unicodedata.normalize("NFKD", reference).lower().upper()
    parts = [part for part in re.findall(r"\d+|\w", capitals) if part.isdecimal() or part.isalpha()]
    apart = [
        ("-" if part.isdecimal() and before.isdecimal() else "") + part.lstrip("0")
        for before, part in zip(["", *parts], parts, strict=False)
    ]
    spellings = ["".join(apart), "".join(parts)]
    if re.fullmatch("[0-9][0-9.,' ]*", capitals):
        short = capitals.rstrip("0") if re.search(r"[.,]\d*\Z", capitals) else capitals
        spellings.append(re.sub(r"\D", "", short).lstrip("0"))
    return [int.from_bytes(sha256(text.encode()).digest()[:8], "little") for text in dict.fromkeys(spellings)]
