# A stated uplink rate, and no slow trials
