# Requests without a cookie can fill a thin uplink

Open. Each draws a small packet with a cookie, whether the link has room or not. 2,000 a second fill 1 Mbit/s, and behind a queue of 1 s no vote then comes in time. [Smaller floods](../timed-uplink.md#a-second-reading) cost up to a fifth.

Retries could wait for room, as replies do. That was not built, since a Ping or a Pull draws a cookie too, so the flood would only change its kind. Shedding all cookies would hide the node from every peer that needs one, and their sources can be forged, so no quota can tell those from the flood.

`TestSteadyQueriesThatLackCookiesFillAThinLink` shows it.
