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
    """Reply to every query, until a reply is set. Anyone may ask, and may ask anything."""
    # With the term, any later reply ends this, however briefly it stands. It outlasts
    # a lost connection, since another clear would undo a reply that was set meanwhile.
    term: dict[str, str] = {}
    while True:
        try:
            if not term:
                with Pipe(path, "SetReply") as pipe:
                    cleared = pipe.change({"clear": True})  # in case a reply stands
                term = {"term": cleared["term"]} if "term" in cleared else {}
            with Pipe(path, "TakeQueries") as pipe:
                take_queries(pipe, term, answer)
        except OSError as error:
            wait_after(error)
        except ValueError as error:
            if 'unknown field "term"' not in str(error):
                raise
            term = {}  # the daemon has been rolled back to before 0.9.2


def take_queries(
    pipe: Pipe, term: dict[str, str], answer: Callable[[bytes], bytes]
) -> None:
    answers: list[dict[str, str]] = []
    while True:
        # Each call carries the answers to the last queries, and waits for more.
        pipe.send(term | {"answers": answers})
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
