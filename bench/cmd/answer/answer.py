#!/usr/bin/env python3
"""Answer each query of a daemon, in JSON over one kept connection: answer.py SOCKET."""

import base64
import http.client
import json
import socket
import sys

METHOD = "/peersample.v1.SamplerService/TakeQueries"

daemon = http.client.HTTPConnection("localhost")
daemon.sock = socket.socket(socket.AF_UNIX)
daemon.sock.connect(sys.argv[1])
reply = base64.b64encode(bytes(200)).decode()
answers: list[dict[str, str]] = []
while True:
    body = json.dumps({"answers": answers}).encode()
    daemon.request("POST", METHOD, body, {"content-type": "application/json"})
    queries = json.load(daemon.getresponse()).get("queries", [])
    answers = [{"id": query["id"], "reply": reply} for query in queries]
