#!/usr/bin/env python3
"""Agree on a colour with a peersample network, by Snowball: voter.py SOCKET COLOUR.

Needs Python 3.11 and nothing else.
"""

import base64
import json
import socket
import struct
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from http.client import HTTPConnection
from typing import Any

K = 20  # peers in a poll
ALPHA = 15  # votes with which a colour wins a poll
BETA = 20  # wins in a row that decide
INTERVAL_MS = 250  # between polls
# A colour also needs votes from this share of the required prefixes, or from so many new draws.
SHARE, DRAWS = 0.9, 300
TURNOUT = 0.8  # of the known hosts of their prefixes, for draws to be enough
# Once it knows so many hosts, the fullest prefix loses its oldest, but keeps a few.
MAX_HOSTS, KEPT_HOSTS = 1024, 8
FRAME = struct.Struct(">BI")  # before each message: whether it is a failure, its length


class Pipe:
    """A connection for calls of one method, without HTTP around each."""

    def __init__(self, path: str, method: str) -> None:
        self.daemon = socket.socket(socket.AF_UNIX)
        self.daemon.connect(path)
        self.daemon.sendall(
            f"GET /peersample.v1.SamplerService/{method} HTTP/1.1\r\n"
            "Host: localhost\r\nConnection: upgrade\r\nUpgrade: pipe+json\r\n\r\n".encode()
        )
        self.replies = self.daemon.makefile("rb")
        status = self.replies.readline()
        if b" 101 " not in status:
            raise OSError(f"the daemon has no pipe for {method}: {status!r}")
        while self.replies.readline().strip():
            pass  # the other headers

    def send(self, request: dict[str, Any]) -> None:
        message = json.dumps(request).encode()
        self.daemon.sendall(FRAME.pack(0, len(message)) + message)

    def receive(self) -> Any:
        header = self.replies.read(FRAME.size)
        if len(header) < FRAME.size:
            raise OSError("the daemon has hung up")
        failed, length = FRAME.unpack(header)
        reply = json.loads(self.replies.read(length))
        if failed:
            raise OSError(reply["message"])
        return reply


def set_reply(pipe: Pipe, colour: bytes, expiry: str) -> None:
    pipe.send({"reply": base64.b64encode(colour).decode(), "expiresIn": expiry})
    pipe.receive()


def prefix_of(peer: dict[str, Any]) -> str:
    return str(peer["prefix"]).split()[0]  # a capped AS counts once


def host_of(peer: dict[str, Any]) -> str:
    return str(peer["address"]).rpartition(":")[0]


class Roll:
    """The hosts that have voted in each prefix, which a split may leave on both sides."""

    def __init__(self) -> None:
        self.hosts: dict[str, list[str]] = {}

    def add(self, peers: list[dict[str, Any]]) -> None:
        for peer in peers:
            others = [
                h for h in self.hosts.get(prefix_of(peer), []) if h != host_of(peer)
            ]
            self.hosts[prefix_of(peer)] = [*others, host_of(peer)]
        for _ in range(sum(map(len, self.hosts.values())) - MAX_HOSTS):
            fullest = max(self.hosts.values(), key=len)
            if len(fullest) <= KEPT_HOSTS:
                break
            del fullest[0]


class Backing:
    """Who has voted for a colour while it led. One side of a split can't give enough."""

    def __init__(self) -> None:
        self.age_ms = self.draws = 0
        self.counted: dict[str, int] = {}  # when a draw of each prefix last counted
        self.backers: set[str] = set()

    def add(self, peers: list[dict[str, Any]]) -> None:
        self.backers.update(map(host_of, peers))
        for peer in peers if self.draws < DRAWS else []:
            prefix = prefix_of(peer)
            if self.age_ms - peer.get("ageMs", 0) > self.counted.setdefault(prefix, 0):
                self.counted[prefix] = self.age_ms
                self.draws += 1
        self.age_ms += INTERVAL_MS

    def enough(self, roll: Roll, required: int) -> bool:
        """Count each prefix by the share of its known hosts that are backers."""
        shares = [
            len(self.backers.intersection(h)) / len(h) for h in roll.hosts.values()
        ]
        present, prefixes = sum(shares), sum(share > 0 for share in shares)
        drawn = self.draws >= DRAWS and present >= TURNOUT * prefixes
        return drawn or present >= SHARE * required > 0


def required_prefixes(path: str) -> int:
    """Ask for the status, which has no pipe."""
    with closing(HTTPConnection("localhost")) as daemon:
        daemon.sock = socket.socket(socket.AF_UNIX)
        daemon.sock.connect(path)
        headers = {"Content-Type": "application/json"}
        daemon.request("POST", "/peersample.v1.SamplerService/Status", "{}", headers)
        return int(json.load(daemon.getresponse()).get("requiredPrefixes", 0))


def polls(path: str) -> Iterator[list[tuple[bytes, dict[str, Any]]]]:
    """Yield the replies to each of four polls a second, and their peers. A refused one has none."""
    stream = Pipe(path, "StreamPolls")
    stream.send({"poll": {"count": K}})
    while True:
        votes = stream.receive().get("result", {}).get("votes", [])
        yield [(base64.b64decode(v["reply"]), v["peer"]) for v in votes if "reply" in v]


def decide(path: str, preference: bytes) -> bytes:
    wins: Counter[bytes] = Counter()
    latest, streak = b"", 0
    leader, backing, roll = b"", Backing(), Roll()
    own_vote = Pipe(path, "SetReply")
    set_reply(own_vote, preference, "10s")
    for replies in polls(path):
        roll.add([peer for _, peer in replies])
        # ALPHA is out of K, so a missing vote counts against every colour.
        tally = Counter(reply for reply, _ in replies)
        colour, votes = tally.most_common(1)[0] if replies else (b"", 0)
        if colour != leader or votes <= K // 2:
            leader, backing = colour, Backing()
        if votes > K // 2:
            backing.add([peer for reply, peer in replies if reply == colour])
        if votes < ALPHA:
            streak = 0
        else:
            wins[colour] += 1
            latest, streak = colour, streak + 1 if colour == latest else 1
            preference = max(preference, colour, key=wins.__getitem__)
        if streak >= BETA and backing.enough(roll, required_prefixes(path)):
            break
        # Were this program to stop, the node would stop voting in 10 s.
        set_reply(own_vote, preference, "10s")
    set_reply(own_vote, latest, "600s")  # for the nodes that have yet to decide
    return latest


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    try:
        decision = decide(sys.argv[1].removeprefix("unix:"), sys.argv[2].encode())
    except (OSError, ValueError) as error:
        sys.exit(f"{sys.argv[1]}: {error}")
    print("decided", repr(decision.decode(errors="replace")))
