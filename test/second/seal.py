"""Sealed votes, as "Polls" in docs/protocol.md says. Bad bytes raise ValueError."""

import hashlib
import hmac
from dataclasses import dataclass

from nacl import bindings
from nacl.exceptions import CryptoError
from nacl.signing import SigningKey, VerifyKey
from wire import NO_COOKIE, Host, Kind, Packet, cut

DECLINED = 0x01
# An offer's query has this kind, which is kept in its flags. One that is sent has none.
OFFER = 18


@dataclass(frozen=True)
class Session:
    key: bytes
    ticket: bytes


def agree(
    secret: bytes, public: bytes, share: bytes, digest: bytes, key: bytes, target: bytes
) -> Session:
    try:
        shared = bindings.crypto_scalarmult(secret, public)
    except CryptoError as error:
        raise ValueError("a point of low order") from error
    known = shared + share + digest + key + target
    first, second = (
        hmac.digest(b"peersample vote 1", n.to_bytes(4) + known, "sha256")
        for n in (1, 2)
    )
    return Session(first, second[:16])


def begin(
    secret: bytes, digest: bytes, key: bytes, target: Host
) -> tuple[Session, bytes]:
    """Return a caller's session, and what follows the nonce in its ShareQuery."""
    share = bindings.crypto_scalarmult_base(secret)
    public = bytes(VerifyKey(key).to_curve25519_public_key())
    session = agree(secret, public, share, digest, key, target.encode())
    return session, target.encode() + share


def bound_to(query: Packet) -> bytes:
    return bytes([query.flags or query.kind]) + query.body[:8] + query.body[16:]


def sum_of(key: bytes, message: bytes) -> bytes:
    return bindings.crypto_shorthash_siphashx24(message, key)


def ticket_of(share: bytes) -> bytes:
    return hashlib.sha256(b"peersample ticket 1\0" + share).digest()[:16]


def own(key: SigningKey, digest: bytes, label: bytes) -> bytes:
    info = label + digest + bytes(key.verify_key) + bytes(18)
    extracted = hmac.digest(bytes(32), bytes(key), "sha256")
    return hmac.digest(extracted, info + b"\1", "sha256")


def secret_of(key: SigningKey, digest: bytes, ticket: bytes) -> bytes:
    return sum_of(own(key, digest, b"peersample secrets 1\0")[:16], ticket)


def vote_of(plain: bytes, query: Packet) -> bytes:
    return len(plain).to_bytes(2) + plain + bound_to(query)


def seal(key: SigningKey, digest: bytes, query: Packet, reply: bytes | None) -> Packet:
    """Return the reply to a query. None declines it."""

    def key_of(ticket: bytes) -> bytes:
        known = (1).to_bytes(4) + own(key, digest, b"peersample tickets 1\0") + ticket
        return hashlib.sha256(known).digest()

    plain = bytes([DECLINED if reply is None else 0])
    if query.kind == Kind.SHARE_QUERY:
        secret, share = bytes(key.to_curve25519_private_key()), query.body[34:66]
        target = query.body[16:34]
        session = agree(secret, share, share, digest, bytes(key.verify_key), target)
        kept = secret_of(key, digest, ticket_of(share))
        plain += kept if query.flags == OFFER else key_of(session.ticket)
        box_key = session.key
    elif query.kind == Kind.KEPT_QUERY:
        plain += reply or b""
        tag = sum_of(secret_of(key, digest, query.body[16:32]), vote_of(plain, query))
        return Packet(Kind.TAGGED_REPLY, 0, NO_COOKIE, query.nonce + plain + tag)
    else:
        box_key = key_of(query.body[16:32])
    plain += reply or b""
    salts = own(key, digest, b"peersample salts 1\0")[:16]
    salt = bindings.crypto_shorthash_siphash24(vote_of(plain, query), salts)
    box = bindings.crypto_aead_xchacha20poly1305_ietf_encrypt(
        plain, bound_to(query), query.nonce + salt, box_key
    )
    return Packet(Kind.SEALED_REPLY, 0, NO_COOKIE, query.nonce + salt + box)


def text_of(session: Session, query: Packet, reply: Packet) -> bytes:
    if query.kind == Kind.KEPT_QUERY:
        plain, tag = reply.body[16:-16], reply.body[-16:]
        if not hmac.compare_digest(tag, sum_of(session.key, vote_of(plain, query))):
            raise ValueError("a reply with a bad tag")
        return plain
    salt, box = reply.body[16:24], reply.body[24:]
    try:
        return bindings.crypto_aead_xchacha20poly1305_ietf_decrypt(
            box, bound_to(query), query.nonce + salt, session.key
        )
    except CryptoError as error:
        raise ValueError("a reply with a bad seal") from error


def unseal(
    session: Session, query: Packet, reply: Packet
) -> tuple[bytes | None, Session]:
    """Return a vote, or None if it is declined, and the session for later queries."""
    flags, text = cut(text_of(session, query, reply), 1)
    if query.kind == Kind.SHARE_QUERY:
        key, text = cut(text, 32)
        session = Session(key, session.ticket)
    return None if flags[0] & DECLINED else text, session
