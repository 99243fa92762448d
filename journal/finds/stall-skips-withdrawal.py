"""At an interval of 5 s, a short stall around a round's time lets WhenDue yield a round seconds after its node began to refuse. --control: no stall."""
import shutil, signal, subprocess, time
from lib.case import *
enter()
subprocess.run(["go", "build", "-o", WORK/"due", shutil.copy(os.path.join(os.path.dirname(os.path.abspath(__file__)), "stall-skips-withdrawal.go.txt"), WORK/"due.go")], check=True)
daemon, lates = network(), {}
until = lambda t: time.sleep(max(t - time.time(), 0))
for who, start, end in [("reader", -.8, .1), ("reader", -.15, .1), ("daemon", -.15, .1)] * 2:
    need(wait(daemon.serves, 60), "the daemon does not serve")
    reader = Program(WORK/"due", daemon.api, "5s", "3s", "0s")
    e = reader.first(); need(e["seats"], "no first round"); due = e["t"] - e["late"] + 5
    until(due - 2.8)
    need("code" not in daemon.change("SetMinPrefixes", {"minPrefixes": 300}), "the floor was not set")
    need(wait(lambda: "peers" not in daemon.call("Sample", {"count": 20}), 1.5), "the daemon does not refuse")
    refused, p = time.time(), (reader if who == "reader" else daemon).process
    until(due + start)
    if not CONTROL: p.send_signal(signal.SIGSTOP)
    until(due + end); p.send_signal(signal.SIGCONT); time.sleep(1.5)
    lates.setdefault(f"{who} stopped {end-start:.2f} s", []).append(round(max([e["t"] - refused for e in reader.events if e["seats"] and e["t"] > refused], default=0), 2))
    reader.process.kill(); daemon.change("SetMinPrefixes", {"minPrefixes": 22})
verdict(max(map(max, lates.values())) > 1, f"a round came so long after Sample was refused: {lates}")
