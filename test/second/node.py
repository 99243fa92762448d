"""A minimal node, written from docs/protocol.md to show that the page is enough.

Others sample it. It verifies them and reads their lists, and prints a line of JSON
for each. With --vote it also answers polls, and polls each peer that it verifies.
It draws no samples and has no quotas, so it keeps to loopback.
"""

import argparse
import asyncio
import hmac
import json
import os
import random
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from ipaddress import ip_address
from typing import Any, TypeVar

import answer
import boxes
import chains
import seal
import wire
from nacl import bindings
from nacl.signing import SigningKey
from wire import Host, Kind, Packet

MAX_KNOWN = 1000
VERIFIED_FOR = 30
COOKIE_PERIOD = 120
RESPONSES = Kind.COOKIE, Kind.ANSWER, Kind.PEERS, Kind.RETRY, *wire.VOTES
QUERIES = Kind.SHARE_QUERY, Kind.TICKET_QUERY, Kind.KEPT_QUERY

T = TypeVar("T")


def report(event: str, peer: Host, **fields: object) -> None:
    print(json.dumps({"event": event, "peer": str(peer), **fields}), flush=True)


class Node(asyncio.DatagramProtocol):
    transport: asyncio.DatagramTransport
    vote: bytes | None = None

    def __init__(self, network: str, own: Host, port: int, service_key: bytes) -> None:
        self.digest, self.own = wire.network_digest(network), own
        self.service = port, service_key
        self.key, self.secret = SigningKey.generate(), os.urandom(32)
        self.started = time.monotonic()
        # When each known host was last verified, if ever.
        self.known: dict[Host, float | None] = {}
        self.open: dict[tuple[Host, bytes], Callable[[Packet], None]] = {}

    def send(self, to: Host, packet: Packet) -> None:
        self.transport.sendto(packet.encode(self.digest), (str(to.ip), to.port))

    def cookie(self, caller: Host, age: int = 0) -> bytes:
        period = int(time.time() // COOKIE_PERIOD) - age
        message = caller.encode() + period.to_bytes(8)
        return hmac.digest(self.secret, message, "sha256")[:8]

    def learn(self, host: Host) -> None:
        if host.ip.is_loopback and host != self.own and len(self.known) < MAX_KNOWN:
            self.known.setdefault(host, None)

    def datagram_received(self, data: bytes, addr: tuple[str | Any, int]) -> None:
        source = Host(ip_address(addr[0]), addr[1])
        try:
            packet = Packet.decode(data, self.digest)
            if packet.kind not in RESPONSES:
                self.serve(source, packet)
            elif waiting := self.open.get((source, packet.nonce)):
                waiting(packet)
        except ValueError as error:
            report("fault", source, reason=str(error), packet=data.hex())

    def serve(self, caller: Host, request: Packet) -> None:
        def reply(kind: Kind, body: bytes) -> None:
            self.send(caller, Packet(kind, 0, self.cookie(caller), body))

        nonce = request.nonce
        proven = request.cookie in (self.cookie(caller), self.cookie(caller, age=1))
        if request.kind == Kind.CHALLENGE:
            self.prove(caller, request)
        elif request.kind == Kind.PULL and proven:
            since = time.monotonic() - VERIFIED_FOR
            fresh = [h for h, at in self.known.items() if at is not None and at > since]
            random.shuffle(fresh)
            reply(Kind.PEERS, nonce + wire.encode_list(fresh[:64]))
        elif request.kind in (Kind.PING, Kind.PULL):
            reply(Kind.COOKIE, nonce + caller.encode())
        elif request.kind in QUERIES and not proven:
            reply(Kind.RETRY, nonce)
        elif request.kind in QUERIES:
            self.send(caller, self.cast(request))
            report("asked", caller, asked=request.kind.name)
        announces = request.kind in (Kind.PULL, Kind.PUSH)
        if proven and announces and request.flags & wire.ANNOUNCE:
            self.learn(caller)

    def prove(self, caller: Host, challenge: Packet) -> None:
        body, cookie = challenge.body, self.cookie(caller)
        short = challenge.short
        target = boxes.cut_host(body[48:])[0] if short else Host.decode(body[16:34])
        if target != self.own:
            raise ValueError("a challenge for another host")
        flags, link = wire.SEALS, b""
        said, theirs = (flags, *self.service), body[16:32] if short else body[34:50]
        if challenge.flags & wire.CHAINED and (short or theirs[0] == 0):
            link = chains.link_for(self.key, self.digest, theirs, target, *said)
        if short:
            tagged = boxes.answer_short(self.key, self.digest, challenge, caller, *said)
            tagged = tagged[:16] + link + tagged[16 + len(link) :]
            if len(tagged) <= len(body):
                self.send(caller, Packet(Kind.ANSWER, flags, cookie, tagged, True))
                report("proved", caller, by="link" if link else "tag")
            return
        anchor = link if len(self.service[1]) <= 48 else b""
        body = answer.sign(self.key, self.digest, theirs, caller, target, *said, anchor)
        signed = Packet(Kind.ANSWER, flags, cookie, body)
        sent = boxes.take_up(self.key, self.digest, challenge, signed)
        self.send(caller, sent)
        report("proved", caller, by="signature" if sent == signed else "box")

    def cast(self, query: Packet) -> Packet:
        has_target = query.kind == Kind.SHARE_QUERY
        if has_target and Host.decode(query.body[16:34]) != self.own:
            raise ValueError("a query for another host")
        return seal.seal(self.key, self.digest, query, self.vote)

    async def ask(
        self,
        peer: Host,
        request: Packet,
        due: Kind,
        read: Callable[[Packet], T],
        nonce: bytes = b"",
    ) -> tuple[Packet, T]:
        """Return the first reply that read accepts, or raise TimeoutError."""
        nonce = nonce or os.urandom(16)
        echo = nonce
        if request.kind == Kind.CHALLENGE and not request.short:
            echo = answer.echo_of(nonce)
        request = replace(request, body=echo + request.body)
        result: asyncio.Future[tuple[Packet, T]] = asyncio.Future()
        may_retry = True

        def receive(reply: Packet) -> None:
            nonlocal request, may_retry
            if (reply.kind, reply.nonce) == (due, nonce) and not result.done():
                result.set_result((reply, read(reply)))
            elif reply.kind in (Kind.COOKIE, Kind.RETRY) and may_retry:
                request, may_retry = replace(request, cookie=reply.cookie), False
                self.send(peer, request)

        self.open[peer, nonce] = self.open[peer, echo] = receive
        try:
            for _ in range(2):
                self.send(peer, request)
                await asyncio.wait([result], timeout=1.75)
                if result.done():
                    return result.result()
            raise TimeoutError
        finally:
            del self.open[peer, nonce]
            self.open.pop((peer, echo), None)

    async def challenge(self, peer: Host, cookie: bytes) -> None:
        asked = time.monotonic()
        flags = wire.ANNOUNCE if asked < self.started + 60 else 0
        nonce = os.urandom(16)
        request = Packet(Kind.CHALLENGE, flags, cookie, peer.encode() + nonce)

        def read(reply: Packet) -> answer.Answer:
            return answer.verify(self.digest, reply, peer)

        reply, found = await self.ask(peer, request, Kind.ANSWER, read, nonce)
        if not reply.flags & wire.NOT_SERVING:
            self.known[peer] = asked
        report("answer", peer, id=found.key.hex())
        if reply.flags & wire.WANTED and found.observed == self.own:
            self.send(peer, Packet(Kind.PUSH, wire.ANNOUNCE, reply.cookie, b""))
        await self.pull(peer, reply.cookie, wire.LONG, brief=True)
        await self.follow_chain(peer)
        await self.meet_again(peer, found.service_key)
        if self.vote is not None:
            await self.poll_sealed(peer, found.key)

    async def follow_chain(self, peer: Host) -> None:
        """Start a chain, and show its first link. The peer may only sign instead."""
        link = b"\1" + os.urandom(15)
        nonce = chains.down(link, 0, peer)
        body = peer.encode() + nonce
        request = Packet(Kind.CHALLENGE, wire.CHAINED, wire.NO_COOKIE, body)

        def read(reply: Packet) -> answer.Answer:
            return answer.verify(self.digest, reply, peer)

        first, signed = await self.ask(peer, request, Kind.ANSWER, read, nonce)
        if not signed.anchor:
            return

        def check(reply: Packet) -> None:
            chains.verify(signed, first.flags, 1, reply, peer)

        body = boxes.ask_short(link, peer, signed.service_key)
        request = replace(request, body=body, short=True)
        await self.ask(peer, request, Kind.ANSWER, check, os.urandom(8) + bytes(8))
        report("linked", peer)

    async def meet_again(self, peer: Host, service_key: bytes) -> None:
        """Offer a share, and use the secret that it brings. The peer may sign instead."""
        nonce, own = os.urandom(16), os.urandom(32)
        offer = boxes.OFFER + bindings.crypto_scalarmult_base(own)
        request = Packet(
            Kind.CHALLENGE, 0, wire.NO_COOKIE, peer.encode() + nonce + offer
        )
        reply, boxed = await self.ask(peer, request, Kind.ANSWER, boxes.is_boxed, nonce)
        if not boxed:
            return
        kept = boxes.unbox(own, self.digest, reply, peer)

        def read(reply: Packet) -> bytes:
            return boxes.verify_short(kept.key, self.digest, reply, peer)

        body = boxes.ask_short(kept.ticket, peer, service_key)
        request = Packet(Kind.CHALLENGE, 0, wire.NO_COOKIE, body, short=True)
        await self.ask(peer, request, Kind.ANSWER, read, os.urandom(8) + bytes(8))
        report("kept", peer)
        if self.vote is not None:
            await self.ask_sealed(peer, Kind.KEPT_QUERY, kept, kept.ticket)

    async def poll_sealed(self, peer: Host, key: bytes) -> None:
        """Ask with a share and no cookie, and again with the ticket."""
        session, head = seal.begin(os.urandom(32), self.digest, key, peer)
        session = await self.ask_sealed(peer, Kind.SHARE_QUERY, session, head)
        await self.ask_sealed(peer, Kind.TICKET_QUERY, session, session.ticket)

    async def ask_sealed(
        self, peer: Host, kind: Kind, session: seal.Session, head: bytes
    ) -> seal.Session:
        request = Packet(kind, 0, wire.NO_COOKIE, head + b"colour?")
        nonce = os.urandom(8) + bytes(8)

        def read(reply: Packet) -> tuple[bytes | None, seal.Session]:
            return seal.unseal(
                session, replace(request, body=nonce + request.body), reply
            )

        awaited = Kind.TAGGED_REPLY if kind == Kind.KEPT_QUERY else Kind.SEALED_REPLY
        _, (vote, later) = await self.ask(peer, request, awaited, read, nonce)
        report("vote", peer, vote=None if vote is None else vote.hex(), by=kind.name)
        return later

    async def pull(
        self, peer: Host, cookie: bytes, flags: int, brief: bool = False
    ) -> None:
        def read(reply: Packet) -> tuple[list[Host], list[Host]]:
            packed, plain = wire.decode_list(reply.body[16:])
            if packed and not flags & wire.LONG:
                raise ValueError("a packed part that was not asked for")
            return packed, plain

        request = Packet(Kind.PULL, flags, cookie, b"" if brief else wire.PULL_PADDING)
        _, (packed, plain) = await self.ask(peer, request, Kind.PEERS, read)
        for host in packed + plain:
            self.learn(host)
        report(
            "list",
            peer,
            brief=brief,
            packed=[str(h) for h in packed],
            plain=[str(h) for h in plain],
        )

    async def visit(self, peer: Host) -> None:
        """Ping, challenge and pull. Each form of list gets its turn."""
        ping = Packet(Kind.PING, 0, wire.NO_COOKIE, b"")
        reply, observed = await self.ask(
            peer, ping, Kind.COOKIE, lambda p: Host.decode(p.body[16:])
        )
        flags = wire.ANNOUNCE if observed == self.own else 0
        flags |= random.choice([0, wire.LONG]) | random.choice([0, wire.CRAWL])
        await asyncio.gather(
            self.pull(peer, reply.cookie, flags),
            self.challenge(peer, reply.cookie),
        )


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network", required=True)
    parser.add_argument("--listen", required=True, type=Host.parse)
    parser.add_argument("--seed", required=True, type=Host.parse)
    parser.add_argument("--service-port", type=int, default=0)
    parser.add_argument("--service-key", type=bytes.fromhex, default=b"")
    parser.add_argument("--vote", type=bytes.fromhex)
    args = parser.parse_args()
    if not (args.listen.ip.is_loopback and args.seed.ip.is_loopback):
        parser.error("--listen and --seed must be loopback addresses")
    if not 0 <= args.service_port < 2**16 or len(args.service_key) > 64:
        parser.error("a service has a port up to 65535, and a key of up to 64 bytes")

    node = Node(args.network, args.listen, args.service_port, args.service_key)
    node.vote = args.vote
    node.transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(
        lambda: node, local_addr=(str(node.own.ip), node.own.port)
    )
    report("started", node.own, id=bytes(node.key.verify_key).hex())
    while True:
        # Independent choices would now and then leave a host out for minutes.
        hosts = list({args.seed, *node.known})
        for host in random.sample(hosts, len(hosts)):
            with suppress(TimeoutError):
                await node.visit(host)
            await asyncio.sleep(0.1)


if __name__ == "__main__":
    asyncio.run(main())
