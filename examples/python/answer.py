#!/usr/bin/env python3
"""Answer each query of a peersample network with its SHA-256: answer.py SOCKET.

It waits for a daemon that is away, and ends once somebody sets a reply in its place.

Needs Python 3.11, and voter.py beside it.
"""

import base64
import hashlib
import sys
from collections.abc import Callable

from voter import Pipe, wait_after


def answer_queries(path: str, answer: Callable[[bytes], bytes]) -> None:
    """Reply to every query. Anyone may ask, and may ask anything."""
    answers: list[dict[str, str]] = []
    with Pipe(path, "TakeQueries") as pipe:
        with Pipe(path, "SetReply") as replies:
            cleared = replies.change({"clear": True})  # in case a reply stands
        # With the term, any later reply ends this loop, however briefly it stands.
        request = {"term": cleared["term"]} if "term" in cleared else {}
        while True:
            # Each call carries the answers to the last queries, and waits for more.
            pipe.send(request | {"answers": answers})
            answers = []
            for query in pipe.receive()["queries"]:
                reply = answer(base64.b64decode(query["query"]))
                answers.append(
                    {"id": query["id"], "reply": base64.b64encode(reply).decode()}
                )


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    try:
        path = sys.argv[1].removeprefix("unix:")
        while True:
            try:
                answer_queries(path, lambda query: hashlib.sha256(query).digest())
            except OSError as error:
                wait_after(error)
    except (OSError, ValueError) as error:
        sys.exit(f"{sys.argv[1]}: {error}")
