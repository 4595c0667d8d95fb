"""Ed25519 keys, and their files."""

import os
import re
import struct
from base64 import b64decode, b64encode
from functools import cache
from hashlib import sha256
from pathlib import Path
from typing import Protocol, Self

from nacl.bindings import crypto_sign, crypto_sign_seed_keypair

from .errors import InputError

_PKCS8_HEAD = bytes.fromhex("302e020100300506032b657004220420")
_RFC_8032_SEED = bytes.fromhex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60")
_POSIX = os.name == "posix"  # Windows has no permission bits, and cannot sync a folder


class SigningKey(Protocol):
    """What a signer needs of a key. Implement it to keep the secret elsewhere."""

    @property
    def public_key(self) -> str:
        """In hex. It is also the key's ledger address."""

    def sign(self, message: bytes, /) -> bytes:
        """Returns the 64-byte signature of RFC 8032. It must be quick, and may be called on any thread."""


class PrivateKey:
    """A key in memory. No error or repr quotes its secret."""

    def __init__(self, seed: bytes) -> None:
        if not isinstance(seed, bytes) or len(seed) != 32:
            raise InputError("a key's seed must be 32 bytes")
        public, self._secret = crypto_sign_seed_keypair(seed)
        self.public_key = public.hex()

    def sign(self, message: bytes, /) -> bytes:
        return crypto_sign(message, self._secret)[:64]

    @classmethod
    def from_pem(cls, text: str) -> Self:
        """Reads the text of a key file."""
        block = re.search("-----BEGINPRIVATEKEY-----([A-Za-z0-9+/]{64})-----ENDPRIVATEKEY-----", "".join(text.split()))
        der = b64decode(block[1]) if block else b""
        if not der.startswith(_PKCS8_HEAD):
            raise InputError("this is not a key file: it has no PEM block of an unencrypted Ed25519 private key")
        return cls(der.removeprefix(_PKCS8_HEAD))


def read_key_file(path: str | os.PathLike[str]) -> PrivateKey:
    """Loads a key file, as `quayside key new` writes them. It refuses one that other users can open."""
    mode = Path(path).stat().st_mode & 0o777
    if _POSIX and mode & 0o077:
        raise InputError(f"key file {path} is open to other users (mode {mode:o}); run chmod 600 on it")
    try:
        return PrivateKey.from_pem(Path(path).read_text("latin-1"))
    except InputError as error:
        raise InputError(f"{path}: {error}") from None


def create_key_file(path: str | os.PathLike[str]) -> PrivateKey:
    """Makes a key and saves it, for its owner alone. It never replaces a file, since that could lose money."""
    seed = os.urandom(32)
    pem = b"-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n" % b64encode(_PKCS8_HEAD + seed)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.write(pem)
            file.flush()
            os.fsync(descriptor)
    except OSError:
        Path(path).unlink()
        raise
    if _POSIX:
        folder = os.open(Path(path).parent, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)
    return PrivateKey(seed)


@cache
def development_keys() -> frozenset[str]:
    """The public keys whose secrets Quayside's repository gives away, as internal/user/devkeys lists them."""
    seeds = [_RFC_8032_SEED]
    for n in range(256):
        seeds.append(bytes([n]) * 32)
        seeds += [sha256(b"quayside/workload/key" + struct.pack("<QQ", n, account)).digest() for account in range(4)]
    return frozenset(PrivateKey(seed).public_key for seed in seeds)
