"""Hash chains, as "Chains" in docs/protocol.md says."""

import answer
import boxes
import seal
from nacl.signing import SigningKey
from wire import Host, Packet

LINKS = 8


def down(link: bytes, number: int, target: Host) -> bytes:
    while link[0] > number:
        hashed = answer.short_hash(b"peersample link 1\0" + target.encode() + link)
        link = bytes([link[0] - 1]) + hashed[1:]
    return link


def link_for(
    key: SigningKey,
    digest: bytes,
    theirs: bytes,
    target: Host,
    flags: int,
    port: int,
    service_key: bytes,
) -> bytes:
    """Return the responder's link for the challenger's."""
    if theirs[0] > LINKS:
        raise ValueError("no chain is so long")
    nonce = down(theirs, 0, target)
    said = answer.transcript(digest, nonce, target, flags & 0x0F, port, service_key)
    last = bytes([LINKS]) + seal.secret_of(key, digest, said)[1:]
    return down(last, theirs[0], target)


def verify(
    signed: answer.Answer, flags: int, number: int, packet: Packet, target: Host
) -> None:
    """Raise ValueError unless a short Answer has that link of a signed one's chain."""
    link, port = packet.body[16:32], int.from_bytes(packet.body[32:34])
    said = packet.flags & 0x0F, port, boxes.cut_host(packet.body[34:])[1]
    if said != (flags & 0x0F, signed.service_port, signed.service_key):
        raise ValueError("another statement")
    if link[0] != number or down(link, 0, target) != signed.anchor:
        raise ValueError("a wrong link")
