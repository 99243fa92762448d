"""Holds the Python code to the vectors of docs/protocol.md."""

import re
import unittest
from dataclasses import replace
from pathlib import Path

import answer
import boxes
import chains
import wire
from nacl.signing import SigningKey
from wire import Host, Kind, Packet

VECTORS = (Path(__file__).parents[1] / "testdata/vectors/packets.txt").read_text()
DIGEST = wire.network_digest("example")
NONCE = b"\xaa" * 16
SECOND_NONCE = b"\xbb" * 16
CALLER = Host.parse("192.0.2.1:7946")
RESPONDER = Host.parse("198.51.100.2:7946")
THIRD = Host.parse("[2001:db8::3]:7946")


def vector(name: str) -> bytes:
    text = re.findall(rf"^{name} +(.*(?:\n +.*)*)", VECTORS, re.MULTILINE)
    digits, _, zeros = text[0].partition("+")
    return bytes.fromhex(digits) + bytes(int(zeros.split()[0]) if zeros else 0)


def packet(name: str) -> Packet:
    return Packet.decode(vector(name), DIGEST)


class Vectors(unittest.TestCase):
    def test_written_packets(self) -> None:
        cookie, key = bytes(range(1, 9)), SigningKey(bytes(32))
        hosts = CALLER, RESPONDER
        plain = answer.sign(key, DIGEST, NONCE, *hosts, wire.NOT_SERVING)
        asking = answer.echo_of(SECOND_NONCE) + RESPONDER.encode() + SECOND_NONCE
        peers = NONCE + wire.encode_list([THIRD, CALLER])
        for name, made in {
            "Ping": Packet(Kind.PING, 0, wire.NO_COOKIE, NONCE),
            "Cookie": Packet(Kind.COOKIE, 0, cookie, NONCE + CALLER.encode()),
            "Plain": Packet(Kind.ANSWER, wire.NOT_SERVING, cookie, plain),
            "Challenge": Packet(Kind.CHALLENGE, 1, wire.NO_COOKIE, asking),
            "Pull": Packet(Kind.PULL, wire.ANNOUNCE, cookie, NONCE + wire.PULL_PADDING),
            "BriefPull": Packet(Kind.PULL, wire.ANNOUNCE, cookie, NONCE),
            "Peers": Packet(Kind.PEERS, 0, cookie, peers),
        }.items():
            self.assertEqual(made.encode(DIGEST).hex(), vector(name).hex(), name)

    def test_valid_answers(self) -> None:
        found = answer.verify(DIGEST, packet("Answer"), RESPONDER)
        self.assertEqual((found.service_port, found.service_key), (9651, b"\xca\xfe"))
        for name in "Plain", "Cofactored":
            key = answer.verify(DIGEST, packet(name), RESPONDER).key
            self.assertEqual(key, found.key)

    def test_invalid_answers(self) -> None:
        good = packet("Answer")
        for bad, target in [
            (packet("WeakKey"), RESPONDER),
            (good, CALLER),
            (replace(good, body=NONCE + good.body[16:]), RESPONDER),
            (replace(good, flags=wire.WANTED), RESPONDER),
            (replace(good, body=good.body[:-16]), RESPONDER),
        ]:
            self.assertRaises(ValueError, answer.verify, DIGEST, bad, target)

    def test_kept_keys(self) -> None:
        key, cookie = SigningKey(bytes(32)), bytes(range(1, 9))
        said = wire.SEALS, 9651, b"\xca\xfe"
        body = answer.sign(key, DIGEST, SECOND_NONCE, CALLER, RESPONDER, *said)
        signed, boxed = Packet(Kind.ANSWER, wire.SEALS, cookie, body), packet("Boxed")
        self.assertEqual(boxes.take_up(key, DIGEST, packet("Offer"), signed), boxed)
        self.assertRaises(ValueError, boxes.unbox, b"\xcc" * 32, DIGEST, boxed, CALLER)
        kept = boxes.unbox(b"\xcc" * 32, DIGEST, boxed, RESPONDER)
        self.assertEqual(kept.key + kept.ticket, vector("Kept"))

        asking, short = packet("AskShort"), packet("Short")
        self.assertEqual(boxes.ask_short(kept.ticket, RESPONDER, b""), asking.body[16:])
        self.assertEqual(asking.encode(DIGEST), vector("AskShort"))
        body = boxes.answer_short(key, DIGEST, asking, CALLER, *said)
        self.assertEqual(body, short.body)
        self.assertEqual(
            boxes.verify_short(kept.key, DIGEST, short, RESPONDER), said[2]
        )
        with self.assertRaises(ValueError):
            boxes.verify_short(kept.key, DIGEST, short, CALLER)

    def test_chains(self) -> None:
        key, said = (
            SigningKey(bytes(32)),
            (wire.SEALS, 9651, b"\xca\xfe"),
        )
        theirs = [chains.down(b"\2" + b"\xdd" * 15, n, RESPONDER) for n in (0, 1)]
        anchor, link = (
            chains.link_for(key, DIGEST, t, RESPONDER, *said) for t in theirs
        )
        body = answer.sign(key, DIGEST, theirs[0], CALLER, RESPONDER, *said, anchor)
        self.assertEqual(body, packet("Anchored").body)
        self.assertEqual(theirs[1], packet("AskLink").body[16:32])
        self.assertEqual(link, packet("Link").body[16:32])
        signed = answer.verify(DIGEST, packet("Anchored"), RESPONDER)
        chains.verify(signed, said[0], 1, packet("Link"), RESPONDER)
        for flags, number in (said[0], 2), (said[0] | wire.NOT_SERVING, 1):
            with self.assertRaises(ValueError):
                chains.verify(signed, flags, number, packet("Link"), RESPONDER)

    def test_lists(self) -> None:
        plain, packed = packet("Peers").body[16:], packet("Packed").body[16:]
        self.assertEqual(wire.decode_list(plain), ([], [CALLER, THIRD]))
        self.assertEqual(wire.decode_list(packed), ([CALLER, RESPONDER], []))
        for short in plain[:-1], packed[:-1]:
            self.assertRaises(ValueError, wire.decode_list, short)
