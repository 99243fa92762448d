"""Eight of 30 daemons are killed. For how long does the census of the others leave the truth out?

Run it from a checkout, with the folder of the finds about clients in PYTHONPATH.
"""
import time

from lib.case import Daemon, enter, need, now, verdict, wait

enter()
daemons = [Daemon(n, 20) for n in range(1, 31)]
need(wait(lambda: all(d.serves() for d in daemons), 120), "the daemons do not serve")
time.sleep(60)
for daemon in daemons[22:]:
    daemon.stop()
killed, last = now(), [0.0] * 10
while now() < killed + 20:
    for i, daemon in enumerate(daemons[:10]):
        census = daemon.call("Census")
        if census["livePrefixes"] - census.get("liveError", 0) > 21:
            last[i] = now() - killed
    time.sleep(0.2)
last.sort()
verdict(last[5] > 4, f"ten censuses were too high for {last[0]:.1f} to {last[-1]:.1f} s, and a median of {last[5]:.1f}")
