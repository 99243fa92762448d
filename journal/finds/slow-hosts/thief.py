#!/usr/bin/env python3
"""thief.py LEFT FROM TO: between two Unix times, leaves only that share of its core, evenly."""
import os, sys, time
left, start, end = map(float, sys.argv[1:])
time.sleep(max(start - time.time(), 0))
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
owed, last = 0.0, time.time()
while (now := time.time()) < end:
    owed, last = min(owed + (now - last) * (1 - left), 0.01), now
    while owed > 0:
        began = time.process_time()
        sum(range(10000))
        owed -= time.process_time() - began
    time.sleep(0.001)
