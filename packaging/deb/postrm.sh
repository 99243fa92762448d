#!/bin/sh
set -e
# Even a purge leaves /var/lib/peersample and its owner: a key cannot be made again.
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
