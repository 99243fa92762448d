#!/usr/bin/env python3
"""Print one round of peers from a peersample daemon: sample.py SOCKET [COUNT].

Needs Python 3.11 and nothing else.
"""

import argparse
import http.client
import json
import socket
import sys
from dataclasses import dataclass
from datetime import UTC, datetime


class SampleError(Exception):
    """The daemon gave no usable round. A refusal's text starts with its reason."""


@dataclass(frozen=True)
class Peer:
    id: str
    address: str
    service_address: str | None
    expires_at: datetime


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
                datetime.fromisoformat(p["expiresAt"]),
            )
            for p in reply["peers"]
        ]
        # Drop the whole round: what is left of one is not a fair sample.
        if any(peer.expires_at <= datetime.now(UTC) for peer in peers):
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
