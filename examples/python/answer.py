#!/usr/bin/env python3
"""Answer each query of a peersample network with its SHA-256: answer.py SOCKET.

Needs Python 3.11, and voter.py beside it.
"""

import base64
import hashlib
import sys
from collections.abc import Callable

from voter import Pipe


def answer_queries(path: str, answer: Callable[[bytes], bytes]) -> None:
    """Reply to every query. Anyone may ask, and may ask anything."""
    Pipe(path, "SetReply").change({"clear": True})  # in case a reply stands
    pipe = Pipe(path, "TakeQueries")
    answers: list[dict[str, str]] = []
    while True:
        # Each call carries the answers to the last queries, and waits for more.
        pipe.send({"answers": answers})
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
        answer_queries(path, lambda query: hashlib.sha256(query).digest())
    except (OSError, ValueError) as error:
        sys.exit(f"{sys.argv[1]}: {error}")
