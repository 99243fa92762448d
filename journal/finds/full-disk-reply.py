"""A voter that once called ClearReply, and has no answerer, sets replies on a full disk. --control: it never cleared. DAEMON names another release."""
import os, time
from lib.case import *
enter()
(WORK/"n9").mkdir(); sh(f"mount -t tmpfs -o size=256k,mode=700 none {WORK}/n9")
d = Daemon(9, 9); d.stop(); d.command[0] = os.environ.get("DAEMON", d.command[0]); d.start()
need(wait(lambda: "code" not in d.call("Status"), 30), "no start")
reply = lambda: d.change("SetReply", {"reply": "eA=="})
need("code" not in reply(), "first reply")
if not CONTROL: need("code" not in d.change("SetReply", {"clear": True}), "clear")
subprocess.run(f"cat /dev/zero > {WORK}/n9/fill 2>/dev/null", shell=True)
got = [reply() for _ in range(20) if not time.sleep(.25)]
d.stop(); d.start(); need(wait(lambda: "code" not in d.call("Status"), 30), "no restart"); got.append(reply())
failed = [g for g in got if "code" in g]
verdict(failed, f"{len(failed)} of {len(got)} replies failed: {failed[-1:]}")
