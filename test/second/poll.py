"""Making and verifying Replies, as "Polls" in docs/protocol.md says."""

from answer import holds
from nacl.signing import SigningKey
from wire import NO_COOKIE, Kind, Packet

DECLINED = 0x01


def transcript(digest: bytes, query: bytes, flags: int, reply: bytes) -> bytes:
    """The query is the whole body of a Query: its nonce, its target and its text."""
    nonce_and_target, text = query[:34], query[34:]
    asked = nonce_and_target + len(text).to_bytes(2) + text
    return b"peersample reply 1\0" + digest + asked + bytes([flags]) + reply


def sign(key: SigningKey, digest: bytes, query: bytes, reply: bytes | None) -> Packet:
    """Return the Reply to a query. None declines it."""
    flags, text = (DECLINED, b"") if reply is None else (0, reply)
    signature = key.sign(transcript(digest, query, flags, text)).signature
    return Packet(Kind.REPLY, flags, NO_COOKIE, query[:16] + signature + text)


def verify(key: bytes, digest: bytes, query: bytes, packet: Packet) -> bytes | None:
    """Return a vote, or None if it is declined. Raise ValueError for a forgery."""
    signature, text = packet.body[16:80], packet.body[80:]
    if not holds(key, signature, transcript(digest, query, packet.flags, text)):
        raise ValueError("a reply with a bad signature")
    return None if packet.flags & DECLINED else text
