#!/usr/bin/env python3
"""Vote on a colour with a peersample network, by Snowball: voter.py SOCKET COLOUR.

It prints each new colour that a streak of polls backs, and polls on until it is stopped.
None is final: in a split, each side can have a streak for its own.
It waits for a daemon that is away.

Needs Python 3.11 and nothing else.
"""

import base64
import json
import socket
import struct
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any, Self

K = 20  # peers in a poll
ALPHA = 15  # votes with which a colour wins a poll
BETA = 20  # wins in a row that make a streak
STALE = 1.7  # seconds after its start that a poll is stale: its timeout, and one more
SILENCE = 10  # seconds after which a daemon that says nothing is taken to be away
FRAME = struct.Struct(">BI")  # before each message: whether it is a failure, its length


def now() -> float:
    """Read a clock that is never set, and runs while the machine sleeps."""
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))


class Pipe:
    """A connection for calls of one method, without HTTP around each.

    OSError says that the daemon is away, and ValueError that it has rejected a call.
    """

    def __init__(self, path: str, method: str) -> None:
        self.revision = "0"
        self.daemon = socket.socket(socket.AF_UNIX)
        self.daemon.settimeout(SILENCE)
        self.daemon.connect(path)
        self.daemon.sendall(
            f"GET /peersample.v1.SamplerService/{method} HTTP/1.1\r\n"
            "Host: localhost\r\nConnection: upgrade\r\nUpgrade: pipe+json\r\n\r\n".encode()
        )
        self.replies = self.daemon.makefile("rb")
        status = self.replies.readline()
        if b" 101 " not in status:
            raise OSError(f"the daemon has opened no pipe for {method}: {status!r}")
        while self.replies.readline().strip():
            pass  # the other headers

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.replies.close()
        self.daemon.close()

    def send(self, request: dict[str, Any]) -> None:
        message = json.dumps(request).encode()
        self.daemon.sendall(FRAME.pack(0, len(message)) + message)

    def read(self, length: int) -> bytes:
        data = self.replies.read(length)
        if len(data) < length:
            raise OSError("the daemon has hung up")
        return data

    def receive(self) -> Any:
        failed, length = FRAME.unpack(self.read(FRAME.size))
        reply = json.loads(self.read(length))
        if failed and "stale" not in reply:
            passes = reply["code"] in ("unavailable", "resource_exhausted")
            raise (OSError if passes else ValueError)(reply["message"])
        return reply

    def stream(self, request: dict[str, Any], limit: float) -> Iterator[Any]:
        """Yield a stream's messages, and hang up at the first that is over limit seconds old."""
        with self:
            start, offset = now(), time.time() - now()
            self.send(request)
            while True:
                message = self.receive()
                elapsed = message["elapsedMs"] / 1000
                start = min(start, now() - elapsed)  # another host's clock may run fast
                # A frozen machine may show only by its date how long it stood still.
                date_was_set = abs(time.time() - now() - offset) > 0.5
                if date_was_set or now() - (start + elapsed) > limit:
                    return
                yield message

    def change(self, request: dict[str, Any]) -> Any:
        """Name the daemon's present revision, so that no earlier call can undo this one."""
        while True:
            self.send(request | {"ifRevision": self.revision})
            reply = self.receive()
            if "revision" in reply:
                self.revision = reply["revision"]
                return reply
            self.revision = reply["stale"]["revision"]


def set_reply(pipe: Pipe, colour: bytes) -> None:
    """Vote for 10 s, so that the node stops voting if this program stops."""
    pipe.change({"reply": base64.b64encode(colour).decode(), "expiresIn": "10s"})


def wait_after(error: OSError) -> None:
    """Pause before the next try to reach the daemon, unless none can succeed."""
    if isinstance(error, PermissionError):
        raise error
    print("waiting for the daemon:", error, file=sys.stderr)
    time.sleep(1)


def polls(path: str, own_vote: Callable[[], bytes]) -> Iterator[Counter[bytes]]:
    """Yield the tally of each of four polls a second, and renew the node's vote after each.

    The tally is empty for a refused poll, and while the daemon is away.
    """
    while True:
        try:
            with Pipe(path, "SetReply") as replies:
                set_reply(replies, own_vote())
                schedule = {"poll": {"count": K}}
                for message in Pipe(path, "StreamPolls").stream(schedule, STALE):
                    votes = message.get("result", {}).get("votes", [])
                    yield Counter(
                        base64.b64decode(v["reply"]) for v in votes if "reply" in v
                    )
                    set_reply(replies, own_vote())
        except OSError as error:
            wait_after(error)
            yield Counter()


def preferences(path: str, preference: bytes) -> Iterator[bytes]:
    """Yield each new colour that a streak backs."""
    wins: Counter[bytes] = Counter()
    latest, streak, reported = b"", 0, None

    def own_vote() -> bytes:
        return preference

    for tally in polls(path, own_vote):
        # ALPHA is out of K, so a missing vote counts against every colour.
        colour, votes = tally.most_common(1)[0] if tally else (b"", 0)
        if votes < ALPHA:
            streak = 0
        else:
            wins[colour] += 1
            latest, streak = colour, streak + 1 if colour == latest else 1
            if wins[colour] > wins[preference] or streak >= BETA:
                preference = colour
        if streak >= BETA and preference != reported:
            reported = preference
            yield preference


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    try:
        path = sys.argv[1].removeprefix("unix:")
        for colour in preferences(path, sys.argv[2].encode()):
            print("prefers", repr(colour.decode(errors="replace")), flush=True)
    except (OSError, ValueError) as error:
        sys.exit(f"{sys.argv[1]}: {error}")
    except KeyboardInterrupt:
        pass
