#!/usr/bin/env python3
"""Print one round of peers from a peersample daemon: sample.py SOCKET [COUNT].

Needs Python 3.11 and nothing else.
"""

import argparse
import http.client
import json
import socket
import sys
import time
from dataclasses import dataclass

# A peer may be used for this many seconds after it was challenged.
VALIDITY = 30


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
    """A connection to the daemon. Keep it for many rounds."""

    def __init__(self, path: str) -> None:
        super().__init__("localhost")
        self.path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(5)
        self.sock.connect(self.path)

    def sample(self, count: int) -> list[Peer]:
        asked = now()
        self.request(
            "POST",
            "/peersample.v1.SamplerService/Sample",
            json.dumps({"count": count}).encode(),
            {"content-type": "application/json"},
        )
        response = self.getresponse()
        reply = json.load(response)
        if response.status != http.client.OK:
            raise SampleError(reply["message"])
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
        if any(peer.deadline <= now() for peer in peers):
            raise SampleError("the round expired before it was read")
        return peers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("socket", help="the daemon's --api address, unix:PATH")
    parser.add_argument("count", type=int, nargs="?", default=20)
    args = parser.parse_args()
    try:
        peers = Sampler(args.socket.removeprefix("unix:")).sample(args.count)
    except SampleError as error:
        sys.exit(str(error))
    except OSError as error:
        sys.exit(f"{args.socket}: {error}")
    for peer in peers:
        print(peer.address, peer.service_address or "-", peer.id)


if __name__ == "__main__":
    main()
