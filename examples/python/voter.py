#!/usr/bin/env python3
"""Agree on a colour with a peersample network, by Snowball: voter.py SOCKET COLOUR.

Needs Python 3.11 and nothing else.
"""

import base64
import http.client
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
FRAME = struct.Struct(">BI")  # before each message of a stream: its flags and length


def call(path: str, method: str, body: bytes, kind: str) -> http.client.HTTPResponse:
    daemon = http.client.HTTPConnection("localhost")
    daemon.sock = socket.socket(socket.AF_UNIX)
    daemon.sock.connect(path)
    headers = {"content-type": f"application/{kind}", "connection": "close"}
    daemon.request("POST", f"/peersample.v1.SamplerService/{method}", body, headers)
    response = daemon.getresponse()
    if response.status != http.client.OK:
        raise OSError(response.read().decode())
    return response


def set_reply(path: str, colour: bytes, expiry: str) -> None:
    request = {"reply": base64.b64encode(colour).decode(), "expiresIn": expiry}
    call(path, "SetReply", json.dumps(request).encode(), "json").read()


def polls(path: str) -> Iterator[list[bytes]]:
    """Yield the replies to each of four polls a second. A refused poll has none."""
    request = json.dumps({"poll": {"count": K}}).encode()
    body = FRAME.pack(0, len(request)) + request
    stream = call(path, "StreamPolls", body, "connect+json")
    while True:
        last, length = FRAME.unpack(stream.read(FRAME.size))
        event: Any = json.loads(stream.read(length))
        if last:
            raise OSError(event["error"]["message"])
        votes = event.get("result", {}).get("votes", [])
        yield [base64.b64decode(vote["reply"]) for vote in votes if "reply" in vote]


def decide(path: str, preference: bytes) -> bytes:
    wins: Counter[bytes] = Counter()
    latest, streak = b"", 0
    set_reply(path, preference, "10s")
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
        # Were this program to stop, the node would leave others' polls in 10 s.
        set_reply(path, preference, "10s")
    set_reply(path, latest, "600s")  # for the nodes that have yet to decide
    return latest


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    try:
        decision = decide(sys.argv[1].removeprefix("unix:"), sys.argv[2].encode())
    except (OSError, http.client.HTTPException, struct.error) as error:
        sys.exit(f"{sys.argv[1]}: {error}")
    print("decided", repr(decision.decode(errors="replace")))
