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
from typing import Any

K = 20  # peers in a poll
ALPHA = 15  # votes with which a colour wins a poll
BETA = 20  # wins in a row that decide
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


def polls(path: str) -> Iterator[list[bytes]]:
    """Yield the replies to each of four polls a second. A refused poll has none."""
    stream = Pipe(path, "StreamPolls")
    stream.send({"poll": {"count": K}})
    while True:
        votes = stream.receive().get("result", {}).get("votes", [])
        yield [base64.b64decode(vote["reply"]) for vote in votes if "reply" in vote]


def decide(path: str, preference: bytes) -> bytes:
    wins: Counter[bytes] = Counter()
    latest, streak = b"", 0
    own_vote = Pipe(path, "SetReply")
    set_reply(own_vote, preference, "10s")
    for replies in polls(path):
        # ALPHA is out of K, so a missing vote counts against every colour.
        colour, votes = Counter(replies).most_common(1)[0] if replies else (b"", 0)
        if votes < ALPHA:
            streak = 0
        else:
            wins[colour] += 1
            latest, streak = colour, streak + 1 if colour == latest else 1
            preference = max(preference, colour, key=wins.__getitem__)
        if streak == BETA:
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
