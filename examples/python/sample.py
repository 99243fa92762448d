#!/usr/bin/env python3
"""Print one round of peers from a peersample daemon: sample.py SOCKET [COUNT].

Needs Python 3.11 and nothing else.
"""

import argparse
import http.client
import json
import socket
import struct
import sys
import time
import urllib.parse
import uuid
from dataclasses import dataclass
from typing import Any

# A peer may be used for this many seconds after it was challenged.
VALIDITY = 30
TIMEOUT = 5


def now() -> float:
    """Read a clock that is never stepped, and runs while the machine sleeps."""
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))


class SampleError(Exception):
    """The daemon gave no usable round. A refusal's text starts with its reason."""


@dataclass(frozen=True)
class Peer:
    id: str
    address: str
    service_address: str | None
    deadline: float  # Do not use the peer once now() has passed this.


class Sampler(http.client.HTTPConnection):
    """A connection to the daemon. Keep it for many rounds; it outlives restarts."""

    def __init__(self, path: str, name: str | None = None) -> None:
        super().__init__("localhost")
        self.path = path
        # A name of its own saves the daemon three draws in four. An empty one is none.
        self.name = uuid.uuid4().hex if name is None else urllib.parse.quote(name)
        # Later rounds are independent only if the daemon hears of those that went unused.
        self.missed = 0

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        # With Python's own timeout, connect would fail at once if the daemon's queue is full.
        wait = struct.pack("ll", TIMEOUT, 0)
        self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, wait)
        self.sock.connect(self.path)
        self.sock.settimeout(TIMEOUT)

    def call(self, method: str, request: dict[str, Any]) -> Any:
        try:
            self.request(
                "POST",
                f"/peersample.v1.SamplerService/{method}",
                json.dumps(request).encode(),
                {"content-type": "application/json", "Peersample-Client": self.name},
            )
            response = self.getresponse()
            reply = json.load(response)
        except BaseException:
            # A connection is useless after half a call. The next call opens another.
            self.close()
            raise
        if response.status != http.client.OK:
            raise SampleError(reply["message"])
        return reply

    def sample(self, count: int) -> list[Peer]:
        """Return a round, or raise SampleError. Either way, go on calling."""
        asked, offset = now(), time.time() - now()
        request = {"count": count, "missed": self.missed}
        self.missed += 1  # unless this call ends well
        try:
            try:
                reply = self.call("Sample", request)
            except ConnectionError:
                # The daemon has restarted, or has closed an idle connection.
                reply = self.call("Sample", request)
        except (OSError, http.client.HTTPException, ValueError) as error:
            raise SampleError(f"{self.path}: {error}") from error
        peers = [
            Peer(
                p["id"],
                p["address"],
                p.get("serviceAddress"),
                # Unlike expiresAt, this holds if the wall clock is stepped.
                asked + VALIDITY - p.get("ageMs", 0) / 1000,
            )
            for p in reply["peers"]
        ]
        # Drop the whole round: what is left of one is not a fair sample.
        # A frozen machine may show only by its date how long it stood still.
        date_was_set = time.time() - now() - offset > 0.5
        if date_was_set or any(peer.deadline <= now() for peer in peers):
            raise SampleError("the round expired before it was read")
        self.missed = 0
        return peers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("socket", help="the daemon's --api address, unix:PATH")
    parser.add_argument("count", type=int, nargs="?", default=20)
    parser.add_argument("--client", default="", help="a name for the calling script")
    args = parser.parse_args()
    sampler = Sampler(args.socket.removeprefix("unix:"), args.client)
    try:
        peers = sampler.sample(args.count)
    except SampleError as error:
        sys.exit(str(error))
    for peer in peers:
        print(peer.address, peer.service_address or "-", peer.id)


if __name__ == "__main__":
    main()
