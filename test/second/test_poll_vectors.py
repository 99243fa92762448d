"""Holds the Python code to the vectors for "Polls" in docs/protocol.md."""

import re
import unittest
from dataclasses import replace
from pathlib import Path

import seal
import wire
from nacl.signing import SigningKey
from test_vectors import vector as handshake_vector
from wire import Host, Kind, Packet

VECTORS = (Path(__file__).parents[1] / "testdata/vectors/polls.txt").read_text()
DIGEST = wire.network_digest("example")
KEY = SigningKey(bytes(32))
COOKIE = bytes(range(1, 9))
QUERY = b"\xaa" * 16 + Host.parse("198.51.100.2:7946").encode() + b"colour?"


def vector(name: str) -> bytes:
    return bytes.fromhex(
        re.findall(rf"^{name} +(.*(?:\n +.*)*)", VECTORS, re.MULTILINE)[0]
    )


class Vectors(unittest.TestCase):
    def test_retry(self) -> None:
        retry = Packet(Kind.RETRY, 0, COOKIE, b"\xaa" * 8 + bytes(8))
        self.assertEqual(retry.encode(DIGEST), vector("Retry"))

    def test_a_vote_under_a_kept_key(self) -> None:
        secret, ticket = wire.cut(handshake_vector("Kept"), 16)
        query = Packet.decode(vector("KeptQuery"), DIGEST)
        reply = Packet.decode(vector("KeptReply"), DIGEST)
        self.assertEqual(query.body[16:32], ticket)
        self.assertEqual(seal.seal(KEY, DIGEST, query, b"blue"), reply)
        session = seal.Session(secret, ticket)
        self.assertEqual(seal.unseal(session, query, reply)[0], b"blue")

    def test_sealed_votes(self) -> None:
        key, peer = bytes(KEY.verify_key), Host.parse("198.51.100.2:7946")
        session, head = seal.begin(b"\xcc" * 32, DIGEST, key, peer)
        self.assertEqual(session.key + session.ticket, vector("Agreed"))
        for kind, asked, name, vote in [
            (Kind.SHARE_QUERY, "ShareQuery", "FirstReply", b"blue"),
            (Kind.TICKET_QUERY, "TicketQuery", "LaterReply", b"blue"),
            (Kind.TICKET_QUERY, "TicketQuery", "NoReply", None),
        ]:
            query = Packet(kind, 0, COOKIE, b"\xaa" * 8 + bytes(8) + head + b"colour?")
            self.assertEqual(query.encode(DIGEST), vector(asked))
            self.assertEqual(query, Packet.decode(vector(asked), DIGEST))
            reply = Packet.decode(vector(name), DIGEST)
            self.assertEqual(seal.seal(KEY, DIGEST, query, vote), reply)
            other = replace(query, body=query.body + b"!")
            self.assertRaises(ValueError, seal.unseal, session, other, reply)
            got, session = seal.unseal(session, query, reply)
            self.assertEqual((got, session.key), (vote, vector("TicketKey")))
            head = session.ticket

    def test_a_share_of_low_order(self) -> None:
        query = Packet(Kind.SHARE_QUERY, 0, COOKIE, QUERY[:34] + bytes(32))
        self.assertRaises(ValueError, seal.seal, KEY, DIGEST, query, b"blue")
