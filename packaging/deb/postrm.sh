#!/bin/sh
set -e
# Even a purge leaves /var/lib/peersample and its owner: a key cannot be made again.
if [ "$1" = purge ]; then
	rm -f /etc/peersample/peersample.toml /etc/peersample/network.toml
	rm -f /etc/systemd/system/multi-user.target.wants/peersample.service /etc/systemd/system/timers.target.wants/peersample-update.timer
fi
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
