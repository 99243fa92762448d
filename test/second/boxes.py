"""Boxed and short Answers, as "Kept keys" in docs/protocol.md says."""

from dataclasses import replace

import answer
import seal
from nacl.signing import SigningKey
from wire import NO_COOKIE, Host, Kind, Packet, cut

MARK = b"\xff"
SIGNATURE = slice(66, 130)
OFFER = bytes([seal.OFFER])


def query_of(nonce: bytes, target: Host, share: bytes, transcript: bytes) -> Packet:
    body = nonce + target.encode() + share + transcript
    return Packet(Kind.SHARE_QUERY, seal.OFFER, NO_COOKIE, body)


def take_up(
    key: SigningKey, digest: bytes, challenge: Packet, signed: Packet
) -> Packet:
    """Return an Answer with a box if that is offered, or else as it is."""
    target, offer = Host.decode(challenge.body[16:34]), challenge.body[50:83]
    if not offer.startswith(OFFER):
        return signed
    transcript = answer.read(digest, signed, target)[1]
    query = query_of(signed.nonce, target, offer[1:], transcript)
    box = seal.seal(key, digest, query, b"").body[16:]
    body = bytearray(signed.body)
    body[SIGNATURE] = box.ljust(63, b"\0") + MARK
    return replace(signed, body=bytes(body))


def is_boxed(packet: Packet) -> bool:
    return packet.body[SIGNATURE].endswith(MARK)


def unbox(
    share_secret: bytes, digest: bytes, packet: Packet, target: Host
) -> seal.Session:
    """Return the secret and its ticket. Raise ValueError unless the box is good."""
    found, transcript = answer.read(digest, packet, target)
    session, head = seal.begin(share_secret, digest, found.key, target)
    query = query_of(packet.nonce, target, head[18:], transcript)
    box = packet.nonce + packet.body[SIGNATURE][:41]
    plain = seal.text_of(session, query, Packet(Kind.SEALED_REPLY, 0, NO_COOKIE, box))
    return seal.Session(plain[1:], seal.ticket_of(head[18:]))


def short_host(host: Host) -> bytes:
    raw = host.ip.packed + host.port.to_bytes(2)
    return bytes([len(raw)]) + raw


def cut_host(raw: bytes) -> tuple[Host, bytes]:
    size, raw = cut(raw, 1)
    host, rest = cut(raw, size[0])
    return Host.decode(host), rest


def ask_short(ticket: bytes, target: Host, service_key: bytes) -> bytes:
    """Return what follows the nonce of a short Challenge."""
    padding = bytes(max(0, len(service_key) - 14))
    return ticket + bytes(16) + short_host(target) + padding


def answer_short(
    key: SigningKey,
    digest: bytes,
    challenge: Packet,
    caller: Host,
    flags: int,
    port: int,
    service_key: bytes,
) -> bytes:
    """Return the body of a short Answer. The target has been checked."""
    target, nonce = cut_host(challenge.body[48:])[0], challenge.nonce
    secret = seal.secret_of(key, digest, challenge.body[16:32])
    message = answer.transcript(digest, nonce, target, flags, port, service_key)
    rest = port.to_bytes(2) + short_host(caller) + service_key
    return nonce + seal.sum_of(secret, message) + rest


def verify_short(secret: bytes, digest: bytes, packet: Packet, target: Host) -> bytes:
    """Return the service key, or raise ValueError unless the tag is right."""
    tag, port = packet.body[16:32], int.from_bytes(packet.body[32:34])
    service_key = cut_host(packet.body[34:])[1]
    message = answer.transcript(
        digest, packet.nonce, target, packet.flags, port, service_key
    )
    if tag != seal.sum_of(secret, message):
        raise ValueError("a wrong tag")
    return service_key
