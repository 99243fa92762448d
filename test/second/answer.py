"""Making and verifying Answers, as "The signature" in docs/protocol.md says."""

import hashlib
from dataclasses import dataclass

from nacl import bindings
from nacl.exceptions import CryptoError
from nacl.signing import SigningKey
from wire import Host, Packet, cut, split

ORDER = 2**252 + 27742317777372353535851937790883648493
LENGTH_MARK = 0x80
ANCHOR_MARK = 193
IDENTITY = (1).to_bytes(32, "little")
add = bindings.crypto_core_ed25519_add


@dataclass(frozen=True)
class Answer:
    observed: Host
    key: bytes
    service_port: int
    service_key: bytes
    path: list[bytes]
    anchor: bytes


def short_hash(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()[:16]


def echo_of(nonce: bytes) -> bytes:
    return short_hash(b"peersample nonce 1\0" + nonce)


def leaf_of(nonce: bytes, anchor: bytes) -> bytes:
    if anchor:
        return short_hash(b"peersample anchor 1\0" + nonce + anchor)
    return short_hash(b"peersample leaf 1\0" + nonce)


def transcript(
    digest: bytes, root: bytes, target: Host, flags: int, port: int, service_key: bytes
) -> bytes:
    head = b"peersample answer 1\0" + digest + root + target.encode()
    return head + bytes([flags]) + port.to_bytes(2) + service_key


def sign(
    key: SigningKey,
    digest: bytes,
    nonce: bytes,
    caller: Host,
    target: Host,
    flags: int,
    port: int = 0,
    service_key: bytes = b"",
    anchor: bytes = b"",
) -> bytes:
    """Return the body of an Answer that is signed alone."""
    message = transcript(
        digest, leaf_of(nonce, anchor), target, flags, port, service_key
    )
    signature = key.sign(message).signature
    mark = ANCHOR_MARK if anchor else LENGTH_MARK
    rest = port.to_bytes(2) + bytes([len(service_key) + mark]) + service_key
    return nonce + caller.encode() + bytes(key.verify_key) + signature + rest + anchor


def read(digest: bytes, packet: Packet, target: Host) -> tuple[Answer, bytes]:
    """Return an Answer that is yet to be checked, and its transcript."""
    body = packet.body
    observed, key = Host.decode(body[16:34]), body[34:66]
    port = int.from_bytes(body[130:132])
    mark = LENGTH_MARK if body[132] < ANCHOR_MARK else ANCHOR_MARK
    service_key, rest = cut(body[133:], (body[132] - mark) % 256)
    anchor = rest[:16] if mark == ANCHOR_MARK else b""
    root, path = leaf_of(packet.nonce, anchor), split(rest[len(anchor) :], 16)
    for sibling in path:
        root = short_hash(min(root, sibling) + max(root, sibling))
    message = transcript(digest, root, target, packet.flags, port, service_key)
    return Answer(observed, key, port, service_key, path, anchor), message


def verify(digest: bytes, packet: Packet, target: Host) -> Answer:
    """Read an Answer, or raise ValueError unless the target has signed it."""
    found, message = read(digest, packet, target)
    if not holds(found.key, packet.body[66:130], message):
        raise ValueError("a bad signature")
    return found


def times_eight(point: bytes) -> bytes:
    for _ in range(3):
        point = add(point, point)
    return point


def holds(a: bytes, signature: bytes, message: bytes) -> bool:
    """Check the cofactored equation. libsodium's own verifier is cofactorless."""
    r, s = signature[:32], int.from_bytes(signature[32:], "little")
    k = int.from_bytes(hashlib.sha512(r + a + message).digest(), "little") % ORDER
    try:
        # A sum is encoded canonically, and adding what is no point fails.
        if add(a, IDENTITY) != a or add(r, IDENTITY) != r:
            return False
    except CryptoError:
        return False
    if s >= ORDER or times_eight(a) == IDENTITY:
        return False
    sb = ka = IDENTITY  # libsodium refuses to multiply by zero
    if s:
        sb = bindings.crypto_scalarmult_ed25519_base_noclamp(signature[32:])
    if k:
        scalar = k.to_bytes(32, "little")
        ka = bindings.crypto_scalarmult_ed25519_noclamp(scalar, times_eight(a))
    return times_eight(sb) == add(times_eight(r), ka)
