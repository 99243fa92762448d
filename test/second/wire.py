"""The packets and lists of docs/protocol.md. Bad bytes raise ValueError."""

import hashlib
import struct
from dataclasses import dataclass
from enum import IntEnum
from ipaddress import IPv4Address, IPv6Address, ip_address
from typing import NamedTuple

LONG = 0x01
CHAINED = 0x02
NOT_SERVING = 0x02
ANNOUNCE = 0x08
SEALS = 0x08
WANTED = 0x10
CRAWL = 0x80

NO_COOKIE = bytes(8)
# What follows the nonce of a Pull that is not brief.
PULL_PADDING = bytes(1167)
HEADER = struct.Struct(">BB6sB8s")
MAPPED = bytes(10) + b"\xff\xff"


class Kind(IntEnum):
    PING = 1
    COOKIE = 2
    CHALLENGE = 3
    ANSWER = 4
    PULL = 5
    PEERS = 6
    PUSH = 7
    RETRY = 10
    SHARE_QUERY = 14
    TICKET_QUERY = 15
    SEALED_REPLY = 16
    KEPT_QUERY = 17
    TAGGED_REPLY = 19


VOTES = Kind.SEALED_REPLY, Kind.TAGGED_REPLY


# The least and the greatest size of each kind.
SIZES = {
    Kind.PING: (51, 51),
    Kind.COOKIE: (51, 51),
    Kind.CHALLENGE: (214, 214),
    Kind.ANSWER: (150, 214),
    Kind.PULL: (51, 1200),
    Kind.PEERS: (34, 1200),
    Kind.PUSH: (35, 35),
    Kind.RETRY: (33, 33),
    Kind.SHARE_QUERY: (68, 1092),
    Kind.TICKET_QUERY: (34, 1058),
    Kind.SEALED_REPLY: (35, 1091),
    Kind.KEPT_QUERY: (34, 1058),
    Kind.TAGGED_REPLY: (27, 1051),
}
SHORT_SIZES = {Kind.CHALLENGE: range(64, 127), Kind.ANSWER: range(50, 127)}


class Host(NamedTuple):
    ip: IPv4Address | IPv6Address
    port: int

    @staticmethod
    def parse(text: str) -> "Host":
        ip, _, port = text.rpartition(":")
        return Host(ip_address(ip.strip("[]")), int(port))

    @staticmethod
    def decode(raw: bytes) -> "Host":
        """Read 18 bytes, or the 6 of a list's IPv4 address."""
        ip = raw[:-2].removeprefix(MAPPED)
        return Host(ip_address(ip), int.from_bytes(raw[-2:]))

    def encode(self) -> bytes:
        lead = MAPPED if self.ip.version == 4 else b""
        return lead + self.ip.packed + self.port.to_bytes(2)

    def __str__(self) -> str:
        ip = self.ip if self.ip.version == 4 else f"[{self.ip}]"
        return f"{ip}:{self.port}"


def network_digest(name: str) -> bytes:
    return hashlib.sha256(b"peersample network\0" + name.encode()).digest()


@dataclass(frozen=True)
class Packet:
    """The body of a sealed kind or a short form has its nonce filled up with zeros."""

    kind: Kind
    flags: int
    cookie: bytes
    body: bytes
    short: bool = False

    @property
    def nonce(self) -> bytes:
        return self.body[:16]

    def encode(self, digest: bytes) -> bytes:
        if self.kind >= Kind.SHARE_QUERY:
            cookie = b"" if self.kind in VOTES else self.cookie
            return bytes([1, self.kind]) + cookie + self.body[:8] + self.body[16:]
        header = HEADER.pack(1, self.kind, digest[:6], self.flags, self.cookie)
        if self.short:
            return header + self.body[:8] + self.body[16:]
        return (header + self.body).ljust(SIZES[self.kind][0], b"\0")

    @staticmethod
    def decode(raw: bytes, digest: bytes) -> "Packet":
        if len(raw) < HEADER.size:
            raise ValueError("no header")
        version, number, network, flags, cookie = HEADER.unpack_from(raw)
        kind = Kind(number)
        if version != 1 or (kind < Kind.SHARE_QUERY and network != digest[:6]):
            raise ValueError("another version or network")
        if len(raw) in SHORT_SIZES.get(kind, ()):
            nonce, rest = cut(raw[HEADER.size :], 8)
            return Packet(kind, flags, cookie, nonce + bytes(8) + rest, short=True)
        least, greatest = SIZES[kind]
        if not least <= len(raw) <= greatest:
            raise ValueError(f"a {kind.name} of {len(raw)} bytes")
        if kind == Kind.PULL and len(raw) < 1200 and (len(raw) > 51 or flags & CRAWL):
            raise ValueError(f"a PULL of {len(raw)} bytes")
        if kind >= Kind.SHARE_QUERY:
            has_cookie = kind not in VOTES
            cookie, rest = cut(raw[2:], 8) if has_cookie else (NO_COOKIE, raw[2:])
            return Packet(kind, 0, cookie, rest[:8] + bytes(8) + rest[8:])
        return Packet(kind, flags, cookie, raw[HEADER.size :])


def split(raw: bytes, size: int) -> list[bytes]:
    if len(raw) % size:
        raise ValueError(f"{len(raw)} bytes are not whole items of {size}")
    return [raw[i : i + size] for i in range(0, len(raw), size)]


def cut(raw: bytes, size: int) -> tuple[bytes, bytes]:
    if len(raw) < size:
        raise ValueError(f"{len(raw)} bytes where {size} are due")
    return raw[:size], raw[size:]


def decode_list(raw: bytes) -> tuple[list[Host], list[Host]]:
    """Return the hosts of the packed part, and those of the plain part."""
    packed = []
    if raw.startswith(b"\xff"):
        head, raw = cut(raw, 5)
        port, n = head[1:3], int.from_bytes(head[3:])
        tails, raw = cut(raw, 3 * n)
        bitmap, raw = cut(raw, (n + 256 + 7) // 8)
        bits, first = int.from_bytes(bitmap, "little"), 0
        for tail in split(tails, 3):
            while first <= 255 and not bits & 1:
                bits, first = bits >> 1, first + 1
            if first > 255:
                break
            bits >>= 1
            packed.append(Host.decode(bytes([first]) + tail + port))
    count, raw = cut(raw, 1)
    short, raw = cut(raw, 6 * count[0])
    return packed, [Host.decode(h) for h in split(short, 6) + split(raw, 18)]


def encode_list(hosts: list[Host]) -> bytes:
    """Write a plain list. Any 64 hosts fit in a packet."""
    short = [h.encode()[12:] for h in hosts if h.ip.version == 4]
    whole = [h.encode() for h in hosts if h.ip.version == 6]
    return bytes([len(short)]) + b"".join(short + whole)
